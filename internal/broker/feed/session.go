package feed

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A voucher names a worker id, and counts for whatever session has that id. So a worker is sent
// nothing, and has no seal to ask a voucher for, until this broker has executed its join. An id is
// given out once, and its session ends with its group, with a change of copies and with a recovery.

// session returns the live session that the consumer has a right to, or nil.
func (c *consumer) session() *group.Worker {
	w, live := c.feed.block.Workers.Get(wire.WorkerID(c.hello.GetWorker()))
	if !live || !w.Is(c.conn.Peer()) || w.Group != c.hello.Group || !slices.Equal(w.Topics, c.topics) {
		return nil
	}
	return w
}

// awaitsJoin reports whether the consumer is a worker whose session this broker has yet to see.
func (c *consumer) awaitsJoin() bool { return c.hello.Group != "" && c.joined == nil }

// followSession acts on the latest block's sessions.
func (c *consumer) followSession() {
	if c.hello.GetGroup() == "" {
		return
	}
	if c.joined == nil {
		if c.joined = c.session(); c.joined == nil {
			return
		}
		if c.skipsBytes && !c.maySkipBytes() {
			c.dropAll()
			c.conn.Close()
			return
		}
		c.wakeAll()
	}
	if grants := c.grantsHere(); !slices.Equal(grants, c.owned) {
		c.logStalls(grants)
		c.own(grants)
		c.reviewWant()
	}
}

// own has the subscriptions to those lanes earn, and no others.
func (c *consumer) own(grants []*wire.Grant) {
	for _, g := range c.owned {
		if s := c.subscriptions[g.Strand()]; s != nil && !s.ownedIn(grants) {
			s.setOwner(false)
		}
	}
	for _, g := range grants {
		c.subscriptions[g.Strand()].setOwner(true)
	}
	c.owned = grants
}

// maySkipBytes is false where a voucher must mean that this broker sent the events.
func (c *consumer) maySkipBytes() bool {
	if c.joined != nil {
		return c.joined.Copies == wire.Copies_COPIES_DIGEST
	}
	return c.hello.Group == "" || c.feed.cfg.Trust.Cluster().Group(c.hello.Group).GetCopies() == wire.Copies_COPIES_DIGEST
}
