package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// A replay is for at least so many lanes and events. Fewer gain nothing by being read together.
	replayLanes, replayEvents = 16, 1024
	// What a replay has read and not sent is about replaySpan of its member's share, in about replaySteps steps.
	replaySpan, replaySteps          = 500 * time.Millisecond, 4
	leastReplayBytes, maxReplayBytes = 1 << 20, replaySteps * spoollink.MaxReplayStep
	// stuckAfter is how long a lane that takes nothing may hold up the others, and one that lies elsewhere waits for them.
	// A replay that has ended is not followed by another for that long.
	stuckAfter = 2 * time.Second
	// A member pays for a passage that it gives up, since the voter has read the rows of the whole chapter.
	givenUpCharge = 16 << 20
)

// replay reads many of a consumer's lanes together, in the order of their bundles, so that each bundle is read once.
// It keeps their events in memory until they are sent, and goes no faster than that.
type replay struct {
	consumer *consumer
	slot     int
	lanes    []*subscription // of the latest passage, in order
	fetching []*replayStep   // oldest first
	held     int             // the bytes of all steps with an unsent run
	calling  bool
	passing  bool // a passage is open
	ended    bool // it opens no other
}

// replayStep counts as a whole until all is sent, since its runs share their memory.
type replayStep struct {
	replay  *replay
	lanes   []*subscription
	runs    []lane.Run // one for each lane, once they are fetched
	bytes   int
	unsent  int // runs
	fetched bool
}

// readAhead is what a replay has for one subscription.
type readAhead struct {
	runs    []shelved // consecutive, from its next event on
	steps   []*replayStep
	to      uint64    // the end of those, and of the runs that are being fetched
	until   uint64    // the end of what the replay is to bring, or 0
	leftAt  time.Time // since when passages have left it out, if the last did
	movedAt time.Time // when it was last sent one, or had none
}

// wantsReplay reports whether the lane has yet to reach its end or is far from it, and is not in the archive.
func (s *subscription) wantsReplay() bool {
	end := s.consumer.feed.block.Lanes.End(s.lane)
	return !s.trimmed() && (s.next < end && !s.wasLevel || s.next+farEvents < end)
}

// mayReplay is false for the workers of a voted group, which have the spools.
func (c *consumer) mayReplay() bool {
	f, group := c.feed, c.hello.Group
	taken := func(r *replay) bool { return r != nil && r.consumer.account == c.account }
	return len(c.cold)+c.reading+1 >= replayLanes && f.cfg.Replays != nil && (group == "" || identity.OwnerOf(group) != "") &&
		!c.account.participant && !slices.ContainsFunc(f.replays[:], taken) && !f.cfg.Loop.Now().Before(c.replayAfter)
}

// joinsReplay is for a subscription that would read by itself. It may start one.
func (s *subscription) joinsReplay() bool {
	c, f := s.consumer, s.consumer.feed
	if slot := slices.Index(f.replays[:], nil); slot >= 0 && c.mayReplay() && s.wantsReplay() {
		c.replay = &replay{consumer: c, slot: slot}
		f.replays[slot] = c.replay
		c.replay.open()
	}
	return s.awaitsReplay()
}

func (s *subscription) awaitsReplay() bool {
	r, a := s.consumer.replay, &s.ahead
	return r != nil && (s.next < a.to || s.next < a.until && !r.ended && (a.leftAt.IsZero() || s.consumer.feed.cfg.Loop.Now().Sub(a.leftAt) < stuckAfter))
}

// open begins a passage for the lanes that want one.
func (r *replay) open() {
	c, f := r.consumer, r.consumer.feed
	var wants []spoollink.Want
	var events uint64
	before := r.lanes
	r.lanes = nil
	for _, s := range slices.SortedFunc(maps.Values(c.subscriptions), func(a, b *subscription) int { return a.lane.Compare(b.lane) }) {
		a, from := &s.ahead, max(s.next, s.ahead.to)
		// One that has neither credit nor events in hand has been stuck.
		if a.until = 0; s.wantsReplay() && (s.needs == 0 || s.next < a.to) {
			a.until = f.block.Lanes.End(s.lane)
		}
		if from < a.until {
			wants, r.lanes = append(wants, spoollink.Want{Lane: s.lane, Range: lane.Range{From: from, To: a.until}}), append(r.lanes, s)
			events += a.until - from
		}
	}
	r.wake(before)
	if len(wants) < replayLanes || events < replayEvents {
		r.end()
		return
	}
	c.cold = slices.DeleteFunc(c.cold, func(s *subscription) bool {
		if s.awaitsReplay() {
			s.rest()
		}
		return s.state == resting
	})
	c.account.spend(laneCharge * len(wants))
	r.call(wants)
}

func (r *replay) window() int {
	return min(max(int(float64(r.consumer.share())*replaySpan.Seconds()), leastReplayBytes), maxReplayBytes)
}

func (r *replay) call(wants []spoollink.Want) {
	f := r.consumer.feed
	r.calling = true
	f.cfg.Replays.Replay(f.cfg.Loop, &spoollink.ReplayCall{Slot: r.slot, MaxBytes: r.window() / replaySteps, Wants: wants}, func(step spoollink.ReplayStep) {
		r.calling, r.passing = false, len(step.Stretches) > 0
		if len(wants) > 0 {
			r.noteLeft(step.Left)
		}
		// A passage that no lane has a use for would go on as fast as the voter can.
		if used := !r.ended && r.fetch(step.Stretches); !used && (r.passing || len(wants) > 0) {
			r.end()
		}
		r.advance()
	})
}

// noteLeft takes the lanes that a new passage leaves out, in order.
func (r *replay) noteLeft(left []lane.ID) {
	for _, s := range r.lanes {
		if _, found := slices.BinarySearchFunc(left, s.lane, lane.ID.Compare); !found {
			s.ahead.leftAt = time.Time{}
		} else if s.ahead.leftAt.IsZero() {
			s.ahead.leftAt = r.consumer.feed.cfg.Loop.Now()
		}
	}
}

// fetch reports whether any stretch follows on what its lane has.
func (r *replay) fetch(stretches []payloads.Stretch) bool {
	f, step := r.consumer.feed, &replayStep{replay: r}
	stretches = slices.DeleteFunc(stretches, func(one payloads.Stretch) bool {
		s := r.consumer.subscriptions[r.consumer.topics.StrandOf(one.Lane)]
		if s == nil || s.ahead.until == 0 || one.Before.End > max(s.next, s.ahead.to) || one.Range().To <= max(s.next, s.ahead.to) {
			return true
		}
		s.ahead.to, step.lanes = one.Range().To, append(step.lanes, s)
		for i := range one.Rows {
			step.bytes += int(one.Rows[i].Length) + rowBytes
		}
		return false
	})
	if len(stretches) == 0 {
		return false
	}
	r.fetching, r.held = append(r.fetching, step), r.held+step.bytes
	payloads.Fetch(f.cfg.Loop, f.cfg.Stores, stretches, func(runs []lane.Run) {
		for i := range runs {
			if runs[i].Range() != stretches[i].Range() {
				runs[i].Entries = nil
			}
		}
		for step.runs, step.fetched = runs, true; len(r.fetching) > 0 && r.fetching[0].fetched; {
			var first *replayStep
			first, r.fetching = shift(r.fetching)
			first.deal()
		}
		if len(r.consumer.due) > 0 {
			r.consumer.flush()
		}
		r.advance()
	})
	return true
}

// rowBytes is about what an event takes in memory beyond its bytes.
const rowBytes = 128

// deal gives each lane its run. One that gets none reads by itself, which finds what is wrong.
func (step *replayStep) deal() {
	c := step.replay.consumer
	step.unsent = 1
	for i, s := range step.lanes {
		a, run := &s.ahead, shelve(&step.runs[i])
		end := s.next
		if len(a.runs) > 0 {
			end = a.runs[len(a.runs)-1].to
		} else {
			a.movedAt = c.feed.cfg.Loop.Now()
		}
		if s.dropped || run.from == run.to || run.from > end || run.to > a.to {
			c.account.chargeUnsent(run.Entries)
			s.leaveReplay()
		} else if run.to > end {
			a.runs, a.steps, step.unsent = append(a.runs, run), append(a.steps, step), step.unsent+1
			c.feed.late.replayed.add(run.Run)
		}
		if !s.dropped {
			s.wake()
		}
	}
	step.lanes = nil
	step.noteSent()
}

func (step *replayStep) noteSent() {
	if step.unsent--; step.unsent == 0 {
		step.replay.held -= step.bytes
	}
}

// trimAhead lets go of the runs that the subscription has passed.
func (s *subscription) trimAhead() {
	a := &s.ahead
	for len(a.runs) > 0 && a.runs[0].to <= s.next {
		var step *replayStep
		_, a.runs = shift(a.runs)
		step, a.steps = shift(a.steps)
		step.noteSent()
	}
}

// leaveReplay has the subscription read by itself, until a later passage takes it in.
func (s *subscription) leaveReplay() {
	s.trimAhead()
	for i, run := range s.ahead.runs {
		s.consumer.account.chargeUnsent(run.Entries[max(s.next, run.from)-run.from:])
		s.ahead.steps[i].noteSent()
	}
	s.ahead = readAhead{}
}

// advance asks for the next step if there is room, or frees the slot once an ended replay has sent all.
func (r *replay) advance() {
	c, f := r.consumer, r.consumer.feed
	switch {
	case r.calling || c.replay != r:
	case r.ended && r.held == 0:
		if r.passing {
			c.account.spend(givenUpCharge)
			f.cfg.Replays.Replay(f.cfg.Loop, &spoollink.ReplayCall{Slot: r.slot}, nil)
		}
		for _, s := range c.subscriptions {
			s.ahead = readAhead{}
		}
		c.replay, f.replays[r.slot] = nil, nil
	case r.ended || r.held >= r.window():
	case r.passing:
		r.call(nil)
	default:
		r.open()
	}
}

// end sends the lanes back to their own reads, once they have what is in hand.
func (r *replay) end() {
	r.ended, r.consumer.replayAfter = true, r.consumer.feed.cfg.Loop.Now().Add(stuckAfter)
	r.wake(r.lanes)
}

// wake is for those of some lanes that no longer wait for the replay.
func (r *replay) wake(lanes []*subscription) {
	for _, s := range lanes {
		if !s.dropped && !s.awaitsReplay() && s.wake() {
			r.consumer.flushSoon()
		}
	}
}

// surveyReplays drops the lanes that take nothing, unless that is for want of their member's share.
func (f *Feed) surveyReplays() {
	for _, r := range f.replays {
		if r == nil {
			continue
		}
		for _, s := range r.consumer.subscriptions {
			if len(s.ahead.runs) > 0 && s.state != parked && f.cfg.Loop.Now().Sub(s.ahead.movedAt) > stuckAfter {
				s.leaveReplay()
			}
		}
		r.wake(r.lanes)
		r.advance()
	}
}

// endReplays follows a change of history.
func (f *Feed) endReplays() {
	for _, r := range f.replays {
		if r != nil {
			for _, s := range r.consumer.subscriptions {
				s.leaveReplay()
			}
			r.end()
		}
	}
}
