package check

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/grow"
)

// recentCalls is how many of a tenure's last calls have their ends marked. The
// next owner resumes from one of those ends.
const recentCalls = 128

// repeatedSpan is how much longer, by time of sending, an earlier owner may have gone on past its last commit.
const repeatedSpan = 3 * time.Second

// Owner names one worker's hold on a lane. A reader has no Group and no Epoch.
type Owner struct {
	Group  string
	Lane   uint32
	Epoch  uint64
	Worker string
	// BacklogOf is set for a reader that began, after the run, at that group's committed offset.
	BacklogOf string
}

// Tenure is the consecutive events that one owner was given.
type Tenure struct {
	Owner
	From, To uint64 // offsets; To is exclusive
	// FirstCall and LastCall are when its first and last handler calls began.
	FirstCall, LastCall time.Duration
	// FirstSent is when the event at From was sent.
	FirstSent time.Duration
	Sum       uint32 // of the fingerprints from From to To
	// Marks and Recent give the sum so far at block boundaries, after events that
	// an earlier owner may have had too, and at the ends of the last calls.
	Marks, Recent []Mark
	Broken        []Violation
	// Taken is for the caller to set if the owner was told that it had been too slow or silent.
	Taken bool
	// GaveUpAt is for the caller to set beside Taken if the owner was told nothing, but stopped when its leave ran out of time.
	GaveUpAt time.Duration
	// HandedOver is for the caller to set if the owner gave the lane up in good order, for any cause.
	HandedOver bool
	// Shed is for the caller to set if the lane left because of its owner's load.
	Shed bool
	// Delays has the longest that an event took to reach a call, for each second from that of FirstCall.
	Delays []time.Duration
	// Dates are set if the group has several topics.
	Dates *Dates
	// Repeats are stretches that this owner was given again.
	Repeats []*Tenure

	block uint64
	calls int
}

// Mark is a tenure's sum up to, and not including, an offset.
type Mark struct {
	Offset uint64
	Sum    uint32
}

// Event is one event as a consumer got it.
type Event struct {
	Offset  uint64
	Content Content
	Sent    time.Duration // or any earlier time
}

// Tenure starts noting what an owner is given. Call it once for each owner.
func (h *History) Tenure(o Owner) *Tenure {
	t := &Tenure{Owner: o, block: h.Block}
	h.Tenures = append(h.Tenures, t)
	return t
}

// Deliver notes one handler call. It does not keep events.
func (t *Tenure) Deliver(now time.Duration, events []Event) {
	if len(events) == 0 {
		return
	}
	if t.calls == 0 {
		t.From, t.To = events[0].Offset, events[0].Offset
		t.FirstCall, t.FirstSent = now, events[0].Sent
	}
	t.LastCall = now
	delay := grow.At(&t.Delays, max(t.second(now), 0))
	*delay = max(*delay, now-events[0].Sent)
	if first := events[0].Offset; first >= t.From && first < t.To {
		again := min(t.To-first, uint64(len(events)))
		t.repeat(now, events[:again])
		events = events[again:]
	}
	for _, e := range events {
		t.add(e)
	}
	*grow.At(&t.Recent, t.calls%recentCalls) = Mark{t.To, t.Sum}
	t.calls++
}

func (t *Tenure) second(at time.Duration) int { return int(at/time.Second - t.FirstCall/time.Second) }

func (t *Tenure) add(e Event) {
	if e.Offset != t.To {
		t.Broken = note(t.Broken, OneOrder, "%s: lane %d: got offset %d where %d was next", t.Worker, t.Lane, e.Offset, t.To)
		return
	}
	t.Sum += fingerprint(t.Lane, e.Offset, e.Content)
	t.To++
	inherited := (t.Group != "" || t.BacklogOf != "") && e.Sent < min(t.FirstCall, t.FirstSent+repeatedSpan) && t.To-t.From <= t.block
	if inherited || t.To%t.block == 0 {
		t.Marks = append(t.Marks, Mark{t.To, t.Sum})
	}
}

// repeat notes events that this owner has had before, as after a handler's error.
func (t *Tenure) repeat(now time.Duration, events []Event) {
	if n := len(t.Repeats); n == 0 || t.Repeats[n-1].To != events[0].Offset {
		t.Repeats = append(t.Repeats, &Tenure{Owner: t.Owner, block: t.block})
	}
	t.Repeats[len(t.Repeats)-1].Deliver(now, events)
}

// points returns every offset at which the sum is known.
func (t *Tenure) points() []Mark {
	return slices.Concat(t.Marks, t.Recent, []Mark{{t.To, t.Sum}})
}
