package worker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ErrNotTaken refuses a pledge for now.
var ErrNotTaken = errors.New("the worker has yet to receive all the events that would be committed")

// Advance is one lane's part in a pledge.
type Advance struct {
	Lane       *Lane
	From, To   uint64
	Rejections []Rejection // between those
}

// Pledge is a commit for a user that appends its results itself, and cannot say which lane each came of. Its events count as
// finished only once it is accepted, so no other commit can take them without their results.
type Pledge struct {
	// Signed goes in the trailer of the batch.
	Signed []byte

	session *session
	commit  *commit
	over    bool
}

// StartPledge gets vouchers for some lanes of one holder, and signs their commit for a batch of so many results in a producer's session, which
// must have the worker's key. Unless it returns an error, it calls done once, and the caller must call Conclude, whether before that or after.
func StartPledge(advances []Advance, producer wire.SessionID, results int, done func(error)) (*Pledge, error) {
	p := &Pledge{session: advances[0].Lane.session, commit: &commit{}}
	c := p.commit
	for _, a := range advances {
		switch l := a.Lane; {
		case l.lost || l.released || l.session != p.session:
			return nil, fmt.Errorf("lane %d has been handed over: %w", l.Number, client.ErrFenced)
		case l.pledged || l.committed != a.From || l.advanced():
			return nil, fmt.Errorf("lane %d has had another commit: %w", l.Number, client.ErrConflict)
		case l.taken < a.To:
			return nil, ErrNotTaken
		}
		entry := &wire.LaneCommit{Lane: a.Lane.strand, Epoch: a.Lane.Epoch, Offset: a.To}
		for _, r := range a.Rejections {
			listRejection(entry, Rejection{r.Offset, clip(r.Reason)})
		}
		c.lanes, c.entries = append(c.lanes, a.Lane), append(c.entries, entry)
	}
	if c.sort(); len(c.lanes) > group.MaxCommitLanes || countRejections(c.entries) > group.MaxRejections {
		return nil, fmt.Errorf("%w: one commit may have %d lanes, and %d runs of events that cannot be read", client.ErrLimit, group.MaxCommitLanes, group.MaxRejections)
	}
	for _, l := range c.lanes {
		l.pledged = true
	}
	p.session.fetcher.Vouch(c.spans(), func(v fetch.Vouched) { done(p.sign(v, producer, results)) })
	return p, nil
}

func (p *Pledge) sign(v fetch.Vouched, producer wire.SessionID, results int) (err error) {
	s, c := p.session, p.commit
	if p.over || slices.ContainsFunc(c.lanes, func(l *Lane) bool { return l.lost }) {
		return fmt.Errorf("a lane has been handed over: %w", client.ErrFenced)
	} else if len(v.Short) > 0 {
		return errors.New("no f+1 brokers can vouch for all the events at once, so commit fewer")
	}
	emission, _ := c.emission()
	emission.Joint, emission.Results[0] = true, uint32(results)
	if results > 0 && c.lanes[0].braid.several() {
		emission.Runs = wire.PackIDs(0, uint64(results))
	}
	p.Signed, err = s.holder.signFor(producer, s.request(c, v.Vouchers), emission)
	return err
}

// Conclude takes whether the batch was appended. If that is unknown, the lanes' offsets are too, and the caller must leave the group.
func (p *Pledge) Conclude(accepted bool) {
	h := p.session.holder
	p.over = true
	h.arrived(p.commit)
	for i, l := range p.commit.lanes {
		if l.pledged = false; accepted {
			from, entry := l.committed, p.commit.entries[i]
			l.done = max(l.done, entry.Offset)
			l.accepted(entry)
			l.report(from, entry.Offset)
		}
		if !l.lost && l.released { // a release that named the former offset is refused
			p.session.flushSoon()
		} else if !l.lost && !accepted {
			h.user.Wake(l) // it may be waiting to rewind
		}
	}
	h.stopIfLeft()
}
