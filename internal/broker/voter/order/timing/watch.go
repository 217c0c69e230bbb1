package timing

import (
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// baseTimeout is what a leader gets on top of what the links and disks explain.
	baseTimeout = 150 * time.Millisecond
	// probePeriod is the least time between two looks at what is due.
	probePeriod = 2 * TickPeriod

	// Each complaint of a broker's own stretches its limits by half, up to maxStrain
	// times. One stretch is taken back for each strainDecay without a complaint.
	maxStrain   = 6
	strainDecay = 2 * time.Second

	// A leader is slow in a window if the mean wait is over twice what is explained,
	// plus the least gap between blocks. It gets a complaint once slow windows lead by slowWindows.
	slowWindow  = 400 * time.Millisecond
	slowWindows = 4
)

// Watch times the leader on one sample of what is due after another. The leader is
// sent each sample's evidence when its timer starts, so nobody can make it look late
// by telling only the followers.
type Watch struct {
	due     *control.Due // nil between samples
	since   time.Duration
	shared  bool   // its evidence has gone to all
	passed  bool   // a block was decided without it
	awaited uint64 // the height that peers had reached when its time ran out
	moved   int    // the bytes of its evidence, and of the blocks decided since

	// Any member can make large blocks seem likely, so the time for them is only lent. What a wait took beyond
	// its own blocks' bytes must be explained by the next block, which may have been on the leader's link already.
	last      int // the bytes of the last block
	excess    time.Duration
	overdrawn bool

	bulk     bulk
	patience patience
	strain   int
	strained time.Duration

	windowStart time.Duration
	waited      float64 // in this window: each wait times the time that it stands for
	slow        int
}

// Complaint is why a follower complains of its leader. The empty one is none.
type Complaint string

const (
	overdrawn  Complaint = "it took longer than the size of its blocks explains"
	outOfReach Complaint = "it is out of reach"
	unordered  Complaint = "it left something unordered"
	tooSlow    Complaint = "it is slower than the links and disks explain"
	satOut     Complaint = "its term is stalled, and a broker that has restarted cannot vote in it"
)

// Position is where a broker stands, as it judges the leader.
type Position struct {
	// Height is the one in hand, and PeersHeight one that an honest peer has reached.
	Height, PeersHeight uint64
	Leads, Behind       bool
	// Dropped says that the leader's link has closed. Silence is how long the leader has owed a word.
	Dropped bool
	Silence time.Duration
	// Gap is the least between blocks.
	Gap time.Duration
}

// Restart gives a new leader a clean slate.
func (w *Watch) Restart(now time.Duration) {
	w.due, w.since, w.excess, w.overdrawn = nil, now-probePeriod, 0, false
	w.windowStart, w.waited, w.slow = now, 0, 0
}

// Hold keeps the sample, and does not let its time run.
func (w *Watch) Hold(now time.Duration) {
	if w.due != nil {
		w.since = now
	}
	w.windowStart, w.waited, w.slow, w.excess, w.overdrawn = now, 0, 0, 0, false
}

func (w *Watch) stretch(d time.Duration) time.Duration {
	for range w.strain {
		d += d / 2
	}
	return d
}

// Timeout is how long something may be due before this broker complains.
func (w *Watch) Timeout(d Delays) time.Duration { return w.patient(d, w.MeasuredTimeout(d)) }

// MeasuredTimeout is Timeout without the patience that failed terms have earned.
func (w *Watch) MeasuredTimeout(d Delays) time.Duration { return w.smallTimeout(d) + w.bulkDelay(d) }

// smallTimeout is MeasuredTimeout without the time that large blocks may take.
func (w *Watch) smallTimeout(d Delays) time.Duration { return w.stretch(baseTimeout + d.worst()*3/2) }

func (w *Watch) patient(d Delays, limit time.Duration) time.Duration {
	return w.patience.extend(limit, d.Cluster.Faulty())
}

// usualWait bounds the mean wait under a leader that is not slow.
func usualWait(d Delays, gap time.Duration) time.Duration { return 2*d.Typical() + gap }

// Tick lets strain decay.
func (w *Watch) Tick(now time.Duration) {
	if w.strain > 0 && now-w.strained >= strainDecay {
		w.strain, w.strained = w.strain-1, now
	}
}

// WantsSample reports whether it is time to look at what is due.
func (w *Watch) WantsSample(now time.Duration) bool {
	return w.due == nil && now-w.since >= probePeriod
}

// Begin times a sample, whose evidence has been sent to the leader.
func (w *Watch) Begin(now time.Duration, due *control.Due, evidenceBytes int) {
	w.due, w.since, w.moved = due, now, evidenceBytes
	w.shared, w.passed, w.awaited = false, false, 0
}

// Due returns the sample that is being timed, or nil.
func (w *Watch) Due() *control.Due { return w.due }

// PassedOver reports whether a block has been decided without the sample.
func (w *Watch) PassedOver() bool { return w.due != nil && w.passed }

// NoteBlock takes the size of each decided block.
func (w *Watch) NoteBlock(now time.Duration, bytes int) {
	w.bulk.note(now, bytes)
	w.moved, w.last = w.moved+bytes, bytes
}

// Moved follows each change of the control state, and ends the sample once that has met it. It takes the brokers that vote.
func (w *Watch) Moved(d Delays, at Position, state *control.State, voting []wire.Seat) {
	w.passed = true
	// A leader takes no samples, and so cannot tell that patience is not needed.
	needed := at.Leads
	w.overdrawn, w.excess = w.overdrawn || w.excess > d.Carrying(w.last), 0
	if w.due != nil {
		wait := max(d.Now-w.since-d.Carrying(w.moved), 0)
		needed = needed || wait > usualWait(d, at.Gap)
		if w.bulkDelay(d) > 0 && !at.Behind {
			w.excess = wait - w.patient(d, w.smallTimeout(d))
		}
		if w.due.Met(state) {
			w.due = nil
			w.waited += float64(wait) * float64(max(wait, probePeriod))
		}
	}
	for _, id := range voting {
		w.patience.pardon(d.Now, id)
	}
	w.patience.decided(d.Now, needed, d.Cluster.Faulty())
}

// Failed earns patience for a term that has ended, and remembers which brokers were not voting.
func (w *Watch) Failed(now time.Duration, away []wire.Seat) { w.patience.fail(now, away) }

// Reseat forgets the broker that had a seat.
func (w *Watch) Reseat(id wire.Seat) { w.patience.absences[id] = absence{} }

// JudgeBulk complains, once, of time that was lent for large blocks which never came.
func (w *Watch) JudgeBulk() Complaint {
	if !w.overdrawn {
		return ""
	}
	w.overdrawn = false
	return overdrawn
}

// JudgeSample also says, once, that the sample's evidence should go to all.
func (w *Watch) JudgeSample(d Delays, at Position) (share bool, c Complaint) {
	if w.due == nil {
		return false, ""
	}
	wait, timeout := d.Now-w.since, w.Timeout(d)
	share = !w.shared && wait >= timeout/2
	w.shared = w.shared || share
	// A live leader answers pings whatever else it waits for, so silence gets less time than lateness.
	absent := at.Dropped || at.Silence >= w.patient(d, w.stretch(baseTimeout+d.worst()/2)+w.bulkDelay(d))
	if w.awaited == 0 && wait >= timeout {
		w.awaited = at.PeersHeight
	}
	switch {
	// The block may be on its way. Later ones do not excuse it, or liars could keep this broker a step behind for ever.
	case at.Behind && (w.awaited == 0 || at.Height < w.awaited):
	case absent && wait > d.Typical():
		c = outOfReach
	case wait >= timeout:
		c = unordered
	}
	return share, c
}

// JudgeSitOut takes a broker that may be sitting the term out. Patience is for votes that are slow, and that one's will never come.
func (w *Watch) JudgeSitOut(d Delays, at Position, id wire.Seat) Complaint {
	if w.due == nil || at.Behind || d.Now-w.since < w.MeasuredTimeout(d) || !w.patience.waive(d.Now, id, at.Height) {
		return ""
	}
	return satOut
}

// JudgeWindow weighs the mean wait, once a window has ended. A strict term allows three of the usual eight round trips.
func (w *Watch) JudgeWindow(d Delays, gap time.Duration, strict bool) Complaint {
	if d.Now-w.windowStart < slowWindow {
		return ""
	}
	mean, allowed := time.Duration(w.waited/float64(d.Now-w.windowStart)), usualWait(d, gap)
	if w.windowStart, w.waited = d.Now, 0; strict {
		allowed -= 5 * d.Distance()
	}
	if mean <= w.patient(d, w.stretch(allowed)) {
		w.slow = max(w.slow-1, 0)
	} else if w.slow++; w.slow >= slowWindows {
		return tooSlow
	}
	return ""
}

// Complained takes a complaint that was made, and backs off if the cause may have been a limit that was too tight.
func (w *Watch) Complained(now time.Duration, c Complaint) {
	if c != outOfReach {
		w.strain, w.strained = min(w.strain+1, maxStrain), now
	}
}
