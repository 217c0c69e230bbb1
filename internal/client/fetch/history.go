package fetch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

// History is how much of the log a consumer has seen, so that it can tell when a recovery gave
// some of that up. A consumer that makes one Fetcher after another gives the same to each.
type History struct {
	// Lost, if set, is told of that once, even while no lane is open.
	Lost func(error)

	// seen has the era that the consumer takes events in, and the height that f+1 sources have executed there.
	seen  client.Basis
	lanes map[lane.ID]reach
	err   error
}

// reach is how far a lane was verified, and a position that those events are not above.
// It has no running hash if the consumer has only been told of the lane's end.
type reach struct {
	lane.Head
	at identity.Position
}

// HistoryFrom is that of a consumer which has fetched nothing yet, but has learnt what to fetch.
func HistoryFrom(basis client.Basis) *History {
	h := &History{seen: basis, lanes: map[lane.ID]reach{}}
	ends, at := basis.Ends, basis.Position
	if basis.Rough.QueryAnswer != nil {
		if at = basis.Rough.Bound; ends == nil { // a lane that had not reached its start by the cut has new events below that
			ends = basis.Rough.Lanes.GetTopic().GetStarts()
		}
	}
	for number, end := range ends {
		if end > 0 {
			h.lanes[lane.ID{Topic: basis.Topic, Number: uint32(number)}] = reach{lane.Head{End: end}, at}
		}
	}
	return h
}

// inHistory is false for a source of another era than the consumer's.
func (s *source) inHistory() bool { return s.status.GetEra() == s.fetcher.cfg.History.seen.Era.Serial }

// noteHeights follows each frame.
func (f *Fetcher) noteHeights() {
	seen := &f.cfg.History.seen
	for _, s := range f.sources {
		reached := func(other *source) bool { return other.height >= s.height && other.inHistory() }
		if s.height > seen.Height && quorum.Count(f.sources, reached) >= f.witnesses() {
			seen.Height = s.height
		}
	}
}

// noteVerified follows each release of a cursor's events.
func (h *History) noteVerified(c *cursor) {
	if topics := c.fetcher.topics; !topics.Has(h.seen.Topic) {
		h.seen.Topic, h.lanes = topics[0], map[lane.ID]reach{}
	}
	r := h.lanes[c.id]
	if r.hashed() && c.end() <= r.End {
		return
	}
	r = reach{c.verifier.Verified(), identity.Position{Era: h.seen.Era, Height: c.ready[len(c.ready)-1].Origin.Height}}
	if r.at.Height == 0 { // no hash covers the height of an event from before the fifth rules
		for _, t := range c.tracks { // but one of these is honest, and has executed it
			r.at.Height = max(r.at.Height, t.source.height)
		}
	}
	if c.ready[len(c.ready)-1].Lost() {
		r.Chain = incomparable
	}
	h.lanes[c.id] = r
}

// followEra goes on in the client's era, if that has all that the consumer has seen. It follows each status.
func (f *Fetcher) followEra() {
	h, c := f.cfg.History, f.cfg.Client
	era := c.Era()
	serving := quorum.Count(f.sources, func(s *source) bool { return s.status != nil && s.status.Era == era.Serial }) >= f.witnesses()
	if slices.ContainsFunc(f.sources, func(s *source) bool { return s.status.GetEra() > era.Serial }) {
		c.Connect() // it then asks for the certificate
	}
	switch how := c.Lacks(h.seen, true); {
	case how != "":
		f.loseHistory(how)
	case era.ID == h.seen.Era.ID || f.stopAsking != nil || h.err != nil:
	case h.uncompared(c) == "":
		h.seen.Position = identity.Position{Era: era, Height: min(h.seen.Height, era.Last)}
		f.Order.forgetAll()
		for _, s := range slices.Clone(f.active) {
			f.deactivate(s, refused)
		}
		f.fill()
	case serving: // meanwhile the consumer stays in its old era, and so waits
		f.stopAsking = h.compare(c, func(how string) {
			f.stopAsking = nil
			if how == "" && era.ID == c.Era().ID {
				how = h.uncompared(c)
			}
			if how != "" {
				f.loseHistory(how)
			}
			f.followEra()
		})
	}
}

// Check gives done ErrHistoryLost if the client's era lacks what the consumer has seen.
// If the brokers do not say in time it gives nil, and the next Fetcher asks again.
func (h *History) Check(c *client.Client, done func(error)) (cancel func()) {
	how := c.Lacks(h.seen, true)
	if how == "" && h.uncompared(c) != "" {
		return h.compare(c, func(how string) { done(historyLost(how)) })
	}
	return c.Loop.After(0, func() { done(historyLost(how)) }).Stop
}

// LastCheck is Check for a consumer that will make no more Fetchers, and so must not leave a doubt open.
func (h *History) LastCheck(c *client.Client, done func(error)) (cancel func()) {
	return h.Check(c, func(err error) { done(cmp.Or(h.err, err, h.Verdict(c))) })
}

// Verdict is LastCheck with no time to ask the brokers, so that whatever is in doubt counts as lost.
func (h *History) Verdict(c *client.Client) error {
	return cmp.Or(h.err, historyLost(cmp.Or(c.Lacks(h.seen, true), h.uncompared(c))))
}

// historyLost returns nil if nothing was lost.
func historyLost(how string) error {
	if how == "" {
		return nil
	}
	return fmt.Errorf("%w: %s. Compare the last events that it handled with the log before you start it again", client.ErrHistoryLost, how)
}

// doubtHistory is for a rollback of all brokers, which no certificate tells of. No more than f brokers lie.
func (f *Fetcher) doubtHistory() {
	if caught := f.caught(); caught >= f.witnesses() {
		f.loseHistory(fmt.Sprintf("%d brokers now contradict events that it had verified", caught))
	}
}

// caught counts the sources that are proven liars.
func (f *Fetcher) caught() int {
	return quorum.Count(f.sources, func(s *source) bool { return f.cfg.Client.Caught(s.id) })
}

func (f *Fetcher) loseHistory(how string) {
	h := f.cfg.History
	if h.err != nil {
		return
	}
	h.err = historyLost(how)
	if h.Lost != nil {
		f.loop.Post(func() { h.Lost(h.err) })
	}
	for _, c := range f.cursors {
		c.abandon()
	}
}

// abandon drops even the verified events that were not yet taken, since they may be among the lost.
func (c *cursor) abandon() {
	c.ready, c.readyCost = nil, 0
	c.fail(c.fetcher.cfg.History.err)
}
