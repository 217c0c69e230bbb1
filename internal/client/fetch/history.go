package fetch

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// History is how much of the log a consumer has seen, so that it can tell when a recovery gave
// some of that up. A consumer that makes one Fetcher after another gives the same to each.
type History struct {
	// Lost, if set, is told of that once, even while no lane is open.
	Lost func(error)

	// from is what the consumer's topic and offsets rest on.
	from   client.Basis
	term   uint64 // of the last recovery that f+1 sources have named
	height uint64 // that f+1 sources have executed since
	time   int64  // of the latest event that it has verified, which no source can understate
	topic  wire.TopicID
	group  string // or empty for a reader
	lanes  map[uint32]reach
	err    error
}

// HistoryFrom is that of a consumer which has fetched nothing yet, but has learnt what to fetch.
func HistoryFrom(basis client.Basis) *History {
	h := &History{from: basis, term: basis.Term, topic: basis.Topic, lanes: map[uint32]reach{}}
	for number, end := range basis.Ends {
		if end > 0 {
			h.lanes[uint32(number)] = reach{Head: lane.Head{End: end}, height: basis.Height}
		}
	}
	return h
}

func (s *source) recoveries() control.Recoveries { return s.status.GetRecoveries() }

// inHistory is false for a source that has yet to pass a recovery, or names one that too few bear out.
func (s *source) inHistory() bool { return s.recoveries().Term() == s.fetcher.cfg.History.term }

// noteHeights follows each frame.
func (f *Fetcher) noteHeights() {
	h := f.cfg.History
	for _, s := range f.sources {
		reached := func(other *source) bool { return other.height >= s.height && other.inHistory() }
		if s.height > h.height && quorum.Count(f.sources, reached) >= f.witnesses() {
			h.height = s.height
		}
	}
}

// followRecoveries goes on to a later history that f+1 sources name, if that has all that the consumer has seen.
func (f *Fetcher) followRecoveries(named control.Recoveries) {
	h := f.cfg.History
	agrees := func(s *source) bool { return s.recoveries().Equal(named) }
	if named.Term() <= h.term || quorum.Count(f.sources, agrees) < f.witnesses() {
		return
	}
	if how := h.lostBy(named); how != "" {
		f.loseHistory(how)
		return
	}
	if first, _ := named.After(h.term); len(h.doubted(first)) > 0 {
		f.askBeforeFollowing(named)
		return
	}
	h.term = named.Term()
	for _, s := range slices.Clone(f.active) {
		if !s.inHistory() {
			f.deactivate(s, refused)
		}
	}
	f.fill()
}

// askBeforeFollowing leaves the consumer in its old history, and so waiting, until the brokers have answered.
func (f *Fetcher) askBeforeFollowing(later control.Recoveries) {
	if f.stopAsking != nil || f.cfg.History.err != nil {
		return
	}
	f.stopAsking = f.cfg.History.settleDoubts(f.cfg.Client, later, func(how string) {
		if f.stopAsking = nil; how != "" {
			f.loseHistory(how)
			return
		}
		for _, s := range f.sources {
			f.followRecoveries(s.recoveries())
		}
	})
}

// lostBy says what a later history lacks, or is empty.
func (h *History) lostBy(later control.Recoveries) string {
	seen := client.Basis{Term: h.term, Version: h.from.Version, Height: max(h.height, h.from.Height)}
	if how := seen.LostBy(later); how != "" {
		return how
	}
	if first, _ := later.After(h.term); first != nil && first.GetKeptUntil() < h.time {
		return fmt.Sprintf("it had verified an event from after block %d, which the cluster went on from", first.GetHeight()-1)
	}
	return ""
}

// Check gives done ErrHistoryLost if the history that the client knows of lacks what the consumer has seen.
// If the brokers do not say in time it gives nil, and the next Fetcher asks again.
func (h *History) Check(c *client.Client, done func(error)) (cancel func()) {
	later := c.Recoveries()
	how := h.lostBy(later)
	if first, _ := later.After(h.term); how == "" && len(h.doubted(first)) > 0 {
		return h.settleDoubts(c, later, func(how string) { done(historyLost(how)) })
	}
	return c.Loop.After(0, func() { done(historyLost(how)) }).Stop
}

// LastCheck is Check for a consumer that will make no more Fetchers, and so must not leave a doubt open.
func (h *History) LastCheck(c *client.Client, done func(error)) (cancel func()) {
	return h.Check(c, func(err error) { done(cmp.Or(h.err, err, h.Verdict(c))) })
}

// Verdict is LastCheck with no time to ask the brokers, so that whatever is in doubt counts as lost.
func (h *History) Verdict(c *client.Client) error {
	later := c.Recoveries()
	how := h.lostBy(later)
	if first, _ := later.After(h.term); how == "" && len(h.doubted(first)) > 0 {
		how = fmt.Sprintf("the cluster went on from block %d, and the brokers did not say whether its last events were kept", first.GetHeight()-1)
	}
	return cmp.Or(h.err, historyLost(how))
}

// historyLost returns nil if nothing was lost.
func historyLost(how string) error {
	if how == "" {
		return nil
	}
	return fmt.Errorf("%w: %s. Compare the last events that it handled with the log before you start it again", client.ErrHistoryLost, how)
}

// doubtHistory is for a loss that no status told of, as under the first two versions of the rules. No more than f brokers lie.
func (f *Fetcher) doubtHistory() {
	if caught := quorum.Count(f.sources, func(s *source) bool { return f.cfg.Client.Caught(s.id) }); caught >= f.witnesses() {
		f.loseHistory(fmt.Sprintf("%d brokers now contradict events that it had verified", caught))
	}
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
