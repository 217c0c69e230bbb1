// Package sources keeps what a fetcher has learnt of its brokers and of its own link: how late each broker has been,
// and how long a wait may last before it counts. It knows no lane or connection. It takes events and times, and answers.
package sources

import (
	"math/bits"
	"time"
)

const (
	// MaxArrears is what a source runs up by being late for half of the time.
	MaxArrears = time.Second
	// SlowArrears is the same for a twentieth of the time.
	SlowArrears = MaxArrears / 10
	// OnePause is how long a sound broker or link stops now and then. A source whose new
	// event or voucher is overdue for longer is silent.
	OnePause = 300 * time.Millisecond
	// worstArrears bounds what silences run up, so that the longest is forgiven in four minutes.
	worstArrears = 32 * time.Second
)

// Record is what a fetcher remembers of one source.
type Record struct {
	// Arrears is the time for which it has lately been late.
	Arrears time.Duration
	// Silent says that it has been, since it was last added or fit.
	Silent bool
	// RoundTrip is the least that a voucher has taken. It is zero before the first.
	RoundTrip time.Duration

	countedTo time.Time // lateness before this is in Arrears
	lateIn    uint8     // a bit for each of the last surveys before which it was late with something new
}

// Unfit reports whether the source should be used only when no other will do.
func (r *Record) Unfit() bool { return r.Arrears > MaxArrears }

// Slow reports whether the source keeps being late. One pause spans two surveys at most.
func (r *Record) Slow() bool { return r.Arrears > SlowArrears && bits.OnesCount8(r.lateIn) > 2 }

// Fault ranks the source as one that is always late.
func (r *Record) Fault() { r.Arrears = max(r.Arrears, 2*MaxArrears) }

// Forgive is called at each survey. Serving on time clears a record in seconds, and idling in minutes.
func (r *Record) Forgive(serving bool) {
	part := r.Arrears / 64
	if serving {
		part = r.Arrears / 4
	}
	r.Arrears = (r.Arrears - part).Truncate(time.Millisecond)
	r.Silent, r.lateIn = r.Silent && r.Unfit(), r.lateIn<<1
}

// Owed counts a wait for the source, if it was longer than allowed. Waits that overlap count once.
func (r *Record) Owed(since, until time.Time, allowed time.Duration) {
	if wait := until.Sub(since); wait > allowed && until.After(r.countedTo) {
		r.Arrears, r.countedTo = r.Arrears+min(wait, until.Sub(r.countedTo)), until
	}
}

// OwedNews is Owed for a new event or a voucher.
func (r *Record) OwedNews(since, until time.Time, allowed, patience time.Duration) {
	r.Owed(since, until, allowed)
	if until.Sub(since) > allowed {
		r.lateIn |= 1
	}
	// Each silence counts double, so that a source that paused once ranks above one that withholds.
	if until.Sub(since) > patience+OnePause {
		if !r.Silent {
			r.Silent, r.Arrears = true, min(2*r.Arrears, worstArrears)
		}
		r.Fault()
	}
}
