package client

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// exportPause is the wait before the brokers are asked again.
const exportPause = 100 * time.Millisecond

// export is one call of Export.
type export struct {
	*Client
	known    *identity.Cluster
	latest   Changes  // the fullest that any broker has shown
	versions []uint64 // by broker: where its changes end, or 0 until it has said
	asking   []bool   // by broker
	settled  bool     // it waits no longer for more than f+1
	timers   []loop.Timer
	done     func(Changes, error) // nil once ended
}

// Export gets the proofs of all changes of keys and addresses after known. If there are any, that takes no quorum.
//
// One proof shows that a change is final, but a liar has it before the change is in force, when
// the old key may still be needed to vote. So f+1 brokers must show the last one. That there is
// none takes the word of n-f, since f+1 may be liars and one that has a key which was replaced.
func (c *Client) Export(known *identity.Cluster, deadline time.Duration, done func(Changes, error)) (cancel func()) {
	c.Connect()
	e := &export{
		Client: c, known: known, latest: Changes{Cluster: known}, done: done,
		versions: make([]uint64, known.Seats()), asking: make([]bool, known.Seats()),
	}
	e.timers = []loop.Timer{
		loop.Every(c.Loop, exportPause, e.ask),
		c.Loop.After(min(askingPatience, deadline/2), func() {
			e.settled = true
			e.judge()
		}),
		c.Loop.After(deadline, func() {
			e.end(fmt.Errorf("%w: it takes %d brokers that have every change of keys and addresses in force, and %d said so in time%s",
				ErrRefused, e.needed(), e.witnesses(), c.brokersDown()))
		}),
	}
	c.Loop.Post(e.ask)
	return e.stop
}

// ask turns to each broker that has yet to show the latest change.
func (e *export) ask() {
	if err := e.Unwelcome(); err != nil {
		e.end(fmt.Errorf("%w: %w", ErrRefused, err))
		return
	}
	for id := range e.known.Seats() {
		if e.asking[id] || e.versions[id] == e.latest.Cluster.Version() {
			continue
		}
		e.asking[id] = true
		e.askForChanges(e.channelTo(id), id, e.known, func(shown Changes, err error) {
			e.asking[id] = false
			// A liar can leave out a change that the later ones do not depend on.
			if cmp.Or(cmp.Compare(shown.Cluster.Version(), e.latest.Cluster.Version()), len(shown.Proofs)-len(e.latest.Proofs)) > 0 {
				e.latest = shown
			}
			if err == nil {
				e.versions[id] = shown.Cluster.Version()
			}
			e.judge()
		})
	}
}

// channelTo does not ask who answers for a broker whose key is replaced. That one cannot show the new key
// until it has this export, and may be among the only f+1 that have the change.
func (e *export) channelTo(id wire.Seat) transport.Channel {
	if bytes.Equal(e.known.Broker(id).GetBrokerKey(), e.Trust.Cluster().Broker(id).GetBrokerKey()) {
		return channel.Request
	}
	return channel.Members
}

func (e *export) witnesses() int {
	return quorum.Count(e.versions, func(v uint64) bool { return v == e.latest.Cluster.Version() })
}

// needed is the fewest witnesses that will do.
func (e *export) needed() int {
	if len(e.latest.Proofs) == 0 {
		return e.known.Quorum()
	}
	return e.known.Witnesses()
}

// judge waits a while for n-f brokers, since any f+1 may be liars and one that is behind.
func (e *export) judge() {
	if n := e.witnesses(); n >= e.known.Quorum() || e.settled && n >= e.needed() {
		e.end(nil)
	}
}

func (e *export) end(err error) {
	if done := e.done; done != nil {
		e.stop()
		done(e.latest, err)
	}
}

func (e *export) stop() {
	e.done = nil
	for _, t := range e.timers {
		t.Stop()
	}
}
