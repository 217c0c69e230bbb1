package worker

import (
	"math"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// Lane is one epoch of a lane, as its owner holds it. A group of several topics grants one for each topic, and takes them back together.
type Lane struct {
	Worker wire.WorkerID
	Topic  wire.TopicID
	Number uint32
	Epoch  uint64
	From   uint64 // the first offset of the epoch
	// OnAccepted, if the user sets it, is called whenever Committed may have risen.
	OnAccepted func()

	session *session
	strand  wire.Strand // what the group and the fetcher call it
	braid   *braid
	wanted  wire.Cause
	lost    bool
	births  []uint64 // as in its grant
	until   *uint64  // likewise
	final   bool     // likewise
	beyond  uint64   // the height of the event at until, once that has been fetched

	taken, done, committed uint64
	reached                uint64 // the most that was taken before a Rewind
	reported               reported
	rejections             []Rejection // at or above committed
	entries                int         // about how many of those a commit would list apart
	trouble, troubleKnown  string
	uncommitted            measure.Cohort // the events from committed up to done

	released    bool   // by the user
	releasing   bool   // a commit that releases it is on its way, or was accepted
	releaseSent bool   // one has been submitted, so the group may have acted on it
	releasedAt  uint64 // the lowest offset of any such

	waits  waits
	pulled pulled
	laneResults
}

// TopicName is the same for the whole epoch, though the topic may leave the configuration before that ends.
func (l *Lane) TopicName() string { return l.session.topicNames[l.place()] }

// Take returns the next verified events. It returns none while the lease has lapsed,
// and the user is woken when that ends.
func (l *Lane) Take() (first uint64, events []fetch.Event) {
	if first, events = l.take(); len(events) > 0 {
		l.session.fetcher.Handling(l.strand, l.taken)
	}
	return first, events
}

// take is Take for a user that tells the fetcher itself when it begins on the events.
func (l *Lane) take() (first uint64, events []fetch.Event) {
	owed := l.Owes()
	if l.released && !owed || !l.Leased() || l.Left(l.taken) == 0 {
		return l.taken, nil
	}
	if _, events = l.session.fetcher.Take(l.strand); len(events) == 0 {
		return l.taken, nil
	}
	if left := l.Left(l.taken); left < uint64(len(events)) {
		l.beyond = max(events[left].Origin.Height, 1) // a lost one has none, and the events after it are dropped here
	}
	first, events = l.taken, events[:min(uint64(len(events)), l.Left(l.taken))]
	if l.taken += uint64(len(events)); owed && !l.Owes() {
		l.Hurry()
		l.discardUnwanted()
	}
	return first, events
}

// Left returns how many events the grant covers from an offset on. Any goroutine may call it.
func (l *Lane) Left(offset uint64) uint64 {
	if l.until == nil {
		return math.MaxUint64
	}
	return *l.until - min(offset, *l.until)
}

// Ready returns the cost of what Take would return, and the lane's share of memory.
func (l *Lane) Ready() (cost, share uint64) { return l.session.fetcher.Ready(l.strand) }

// Rewind starts the lane again at Next, and reports whether it could. It cannot until all
// before that is committed, since the sources' receipts go with the old subscriptions.
func (l *Lane) Rewind() bool {
	if l.advanced() {
		l.Hurry()
		return false
	}
	l.reached, l.taken = l.finishable(), l.done
	l.session.fetcher.Open(l.strand, l.Epoch, l.done)
	return true
}

// Owes reports whether events were finished that have not been taken since a Rewind.
// The user must take them again, even after Release, before they can be committed.
func (l *Lane) Owes() bool { return l.taken < l.done }

func (l *Lane) finishable() uint64 { return max(l.taken, l.reached) }

// Leased reports whether work on the lane's events may start now.
func (l *Lane) Leased() bool { return !l.lost && l.session.pulse.leased() }

// Lease returns the session's present one. Any goroutine may call it.
func (l *Lane) Lease() Lease { return *l.session.pulse.lease.Load() }

// Wanted reports whether the user should finish the work in hand and call Release.
func (l *Lane) Wanted() bool { return l.wanted != wire.Cause_CAUSE_NONE }

// Next is the first offset that the user has not finished with.
func (l *Lane) Next() uint64 { return l.done }

// Committed is the offset that the group is known to have accepted.
func (l *Lane) Committed() uint64 { return l.committed }

// Finish has every event below offset committed soon. It never moves back, or past
// what was taken.
func (l *Lane) Finish(offset uint64) {
	if offset = min(offset, l.finishable()); offset > l.done && !l.released {
		l.uncommitted.Join(measure.Cohort{Since: l.session.pulse.now(), Events: int(offset - l.done)})
		l.done, l.trouble = offset, ""
		l.braid.finished(l)
		l.hurryAtBirth()
		if l.Owes() && !l.lost {
			l.session.fetcher.Finished(l.strand, offset)
		}
		// On a machine that is short of processors, the timer waits behind the events.
		if !l.lost && l.session.pulse.now().After(l.session.overdue) {
			l.session.timer.Stop()
			l.session.tickLater()
			l.Hurry()
		}
	}
}

// Hurry has what is finished committed without waiting for the next period.
func (l *Lane) Hurry() {
	l.session.hurried = true
	l.session.flushSoon()
}

// hurryAtBirth commits at once what a child of a split waits for, or the last that the grant covers.
func (l *Lane) hurryAtBirth() {
	if slices.ContainsFunc(l.births, func(birth uint64) bool { return l.committed < birth && birth <= l.done }) || l.advanced() && l.Left(l.done) == 0 {
		l.Hurry()
	}
}

// Reject finishes the event at Next, and has it listed as rejected.
func (l *Lane) Reject(reason string) {
	if l.done < l.finishable() && !l.released {
		l.rejections = append(l.rejections, Rejection{l.done, clip(reason)})
		l.countEntry(len(l.rejections) - 1)
		if l.Finish(l.done + 1); l.pressing() {
			l.Hurry()
		}
	}
}

// SetTrouble shows, to all who describe the group, why the lane is stuck at Next.
func (l *Lane) SetTrouble(trouble string) { l.trouble = clip(trouble) }

// Release hands the lane back at once in all its topics, with a last commit of all that is finished.
func (l *Lane) Release() {
	if !l.released && !l.lost {
		for _, strand := range l.braid.strands {
			strand.released = true
			strand.discardUnwanted()
		}
		l.session.flushSoon()
	}
}

// discardUnwanted stops and forgets the events that a released lane will never give, since they take loans
// and bandwidth that a commit needs. They do not count as taken, and such a lane neither takes nor finishes again.
func (l *Lane) discardUnwanted() {
	if !l.released || l.Owes() {
		return
	}
	l.session.fetcher.EndAt(l.strand, l.done)
	if cost, _ := l.Ready(); cost > 0 {
		l.session.fetcher.Take(l.strand)
	}
}

func (l *Lane) advanced() bool { return l.done != l.committed }

// entry is the lane's part of a commit, with as many rejections as one may carry.
func (l *Lane) entry() *wire.LaneCommit {
	c := &wire.LaneCommit{Lane: uint32(l.strand), Epoch: l.Epoch, Offset: l.done, Release: l.released}
	if !l.released { // the group forgets it when the lane moves
		c.Trouble = l.trouble
	}
	// Events with one reason share an entry, since a writer can make unreadable ones far faster than commits could list them.
	for _, r := range l.rejections {
		n := len(c.Rejections)
		if n > 0 && c.Rejections[n-1].Reason == r.Reason && c.Rejections[n-1].Add(r.Offset) {
			continue
		}
		if n == group.MaxRejections {
			cut(c, r.Offset)
			break
		}
		c.Rejections = append(c.Rejections, &wire.Rejection{Offset: r.Offset, Reason: r.Reason})
	}
	if c.Offset > l.taken {
		cut(c, l.taken)
	}
	return c
}

// cut leaves all from an offset on, and any release, to a later commit.
func cut(c *wire.LaneCommit, offset uint64) {
	c.Offset, c.Release = offset, false
	for i, r := range c.Rejections {
		c.Rejections[i] = r.Within(0, offset)
	}
	c.Rejections = slices.DeleteFunc(c.Rejections, func(r *wire.Rejection) bool { return r == nil })
}

func (l *Lane) accepted(c *wire.LaneCommit) {
	if c.Offset < l.committed {
		return
	}
	l.session.holder.Client.Loop.Measures().Observe(measure.Commit, l.uncommitted.TakeAllBut(l.done-c.Offset), l.session.pulse.now())
	l.committed, l.troubleKnown = c.Offset, c.Trouble
	l.forgetResults(c.Offset)
	l.braid.forgetSteps()
	l.rejections = slices.DeleteFunc(l.rejections, func(r Rejection) bool { return r.Offset < c.Offset })
	mayBeWaiting := l.entries > 0 // even if the session has had room since
	if l.recountEntries(); l.pressing() || l.released && len(c.Rejections) == group.MaxRejections {
		l.Hurry()
	}
	if !l.lost {
		l.session.fetcher.Committed(l.strand, c.Offset)
	}
	if l.OnAccepted != nil {
		l.OnAccepted()
	}
	if mayBeWaiting {
		l.session.holder.Client.Loop.Post(l.unclog) // once the whole result is taken in
	}
}

// clip makes any text fit in a commit.
func clip(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), group.MaxReasonBytes)], "?")
}

// A commit lists only so many rejections, and a handler can make them far faster than the timer
// commits. So a full commit's worth goes at once, and the lane's calls wait while two are pending.
// That bounds their memory, and the trips that a release takes. All of a member's requests share
// one part of each block, so the lanes of a session are bounded together as well.
//
// A lane waits only while it has uncommitted rejections of its own. Their commit needs no
// further call and wakes the lane, so no lane depends on another's commit to go on.

const (
	maxLaneEntries    = 2 * group.MaxRejections
	maxSessionEntries = 4 * group.MaxRejections
)

// countEntry is for the rejection at an index, once all before it are counted.
func (l *Lane) countEntry(i int) {
	if i == 0 || l.rejections[i].Reason != l.rejections[i-1].Reason {
		l.addEntries(1)
	}
}

func (l *Lane) recountEntries() {
	l.addEntries(-l.entries)
	for i := range l.rejections {
		l.countEntry(i)
	}
}

func (l *Lane) addEntries(n int) {
	if l.entries += n; !l.lost {
		l.session.entries += n
	}
}

// pressing reports whether the lane's rejections are not to wait for the timer.
func (l *Lane) pressing() bool { return l.entries >= group.MaxRejections || l.crowded() }

func (l *Lane) crowded() bool { return l.entries > 0 && l.session.entries >= maxSessionEntries }

// clogged reports whether the lane's calls must wait. One that is wanted back has
// only the rest of a batch to handle, and its release waits for that.
func (l *Lane) clogged() bool {
	return l.entries >= maxLaneEntries || (l.crowded() || l.session.backedUp) && !l.Wanted()
}

func (l *Lane) unclog() {
	if !l.lost {
		l.session.holder.user.Wake(l)
	}
}
