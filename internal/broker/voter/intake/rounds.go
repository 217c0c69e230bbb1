package intake

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

// maxMarks bounds a stream's marked bundles that are remembered until they are synced.
const maxMarks = 8

// steadyTicks is the span of the averages that the length of the beat follows.
const steadyTicks = 8

// mark says that a stream's bundles below end complete a beat.
type mark struct {
	beat time.Duration
	end  uint64
}

// marks is how a stream keeps to the beat.
type marks struct {
	unsynced []mark
	synced   time.Duration // the last beat that is
	onTime   time.Duration // the last that was in time for its report, or would have been had that waited
	standing tempo.Standing
	// Its relay last said that so many producers keep to the beat.
	producers uint32
	marked    time.Time
}

// rounds holds a beat's bundles back from reports until all are synced, so that one block orders them. It waits only for streams
// in good standing, and only for a part of the beat after the first honest member's came.
type rounds struct {
	cfg     *Config
	streams *streams
	alarm   *loop.Alarm
	beat    time.Duration // the last that was reported on
	again   bool          // it may be reported on once more, when its late bundles are in
	held    time.Time     // since when something has been held back, or zero
	// The last beat's bundles, and the next's, are late after these times. Each is zero until enough members' have come.
	lastDue, nextDue time.Time

	producers, relays, weight measure.Average[float64]
	load                      atomic.Pointer[tempo.Load]
}

func newRounds(cfg *Config, ss *streams) *rounds {
	rs := &rounds{cfg: cfg, streams: ss}
	rs.alarm = loop.NewAlarm(cfg.Loop, rs.review)
	rs.load.Store(&tempo.Load{})
	return rs
}

// note takes the head of a relay's bundle.
func (m *marks) note(head *wire.ToIntake, number uint64, beat tempo.Beat, now time.Time) {
	if head.Beat == 0 {
		return
	}
	// A relay may have another length for a moment, and a hostile one may name any beat.
	named := min(beat.Last(beat.At(time.Duration(head.Beat))), beat.Last(now.Add(beat.Length/4)))
	m.unsynced = append(m.unsynced[max(len(m.unsynced)+1-maxMarks, 0):], mark{named, number + 1})
	m.producers, m.marked = head.Producers, now
}

func (m *marks) noteOnTime(beat time.Duration) {
	if m.onTime != beat {
		m.onTime = beat
		m.standing.Note(true)
	}
}

// advance reports whether another of the stream's beats is synced.
func (s *stream) advance() (advanced bool) {
	m := &s.marks
	for len(m.unsynced) > 0 && m.unsynced[0].end <= s.Next+uint64(len(s.synced().GetHashes())/proof.Size) {
		m.synced, m.unsynced, advanced = m.unsynced[0].beat, m.unsynced[1:], true
	}
	return advanced
}

// review reports what is synced, unless the rest of a beat is about to be.
func (rs *rounds) review() {
	beat, free := rs.cfg.Beat()
	now := rs.cfg.Loop.Now()
	if rs.alarm.Stop(); free {
		rs.streams.hold()
		return
	}
	if beat.At(rs.beat).After(now.Add(beat.Length)) { // the common clock was set back
		rs.forget()
	}
	t := rs.tally(now, beat.Length)
	if rs.nextDue.IsZero() && len(t.atNext) >= t.enough {
		rs.nextDue = now.Add(beat.BrokerWaits())
	}
	if rs.lastDue.IsZero() && len(t.atLast) >= t.enough {
		rs.lastDue = now.Add(beat.BrokerWaits())
	}
	if t.missing > 0 && (t.next != 0 || !now.Before(beat.At(rs.beat+beat.Length))) {
		if rs.held.IsZero() {
			rs.held = now
		}
		due := rs.held.Add(beat.Length * 2 / 3) // for when the honest have stopped sending
		if !rs.nextDue.IsZero() {
			due = rs.nextDue
		}
		if now.Before(due) {
			rs.alarm.Within(due.Sub(now))
			return
		}
	}
	switch rs.held = (time.Time{}); {
	case t.next != 0:
		rs.close(t.next)
	case rs.again && t.straggled && !t.straggling:
		rs.again = false
		rs.streams.holdFor(rs.beat)
	default:
		rs.streams.hold()
	}
}

// tally is where the streams stand.
type tally struct {
	// These members have a stream whose last beat is synced, or whose next is.
	atLast, atNext []wire.MemberID
	// enough of them include an honest one. With few that send, it is as many as no f can hold up.
	enough  int
	next    time.Duration // the beat to report on, or zero if no stream has a new one
	missing int           // streams that are waited for
	// A bundle of the last beat has just been synced, or has yet to be.
	straggled, straggling bool
}

func (rs *rounds) tally(now time.Time, length time.Duration) (t tally) {
	var sending []wire.MemberID
	var awaitedAt, anyAt time.Duration
	for _, s := range rs.streams.rising {
		m := &s.marks
		if s.advance() && m.synced == rs.beat {
			if t.straggled = true; rs.lastDue.IsZero() || now.Before(rs.lastDue) {
				m.noteOnTime(rs.beat)
			}
		}
		t.straggling = t.straggling || len(m.unsynced) > 0 && m.unsynced[0].beat == rs.beat
		if now.Sub(m.marked) < 3*length {
			sending = with(sending, s.Member)
		}
		awaited := m.standing.Good() && m.producers > 0 && now.Sub(m.marked) < 3*length
		switch {
		case m.synced > rs.beat:
			t.atNext, anyAt = with(t.atNext, s.Member), max(anyAt, m.synced)
			if awaited && (awaitedAt == 0 || m.synced < awaitedAt) {
				awaitedAt = m.synced
			}
		case awaited:
			t.missing++
		}
		if m.synced >= rs.beat {
			t.atLast = with(t.atLast, s.Member)
		}
	}
	faulty := rs.cfg.Trust.Cluster().Faulty()
	if t.enough, t.next = max(min(faulty+1, len(sending)-faulty), 1), awaitedAt; t.next == 0 {
		t.next = anyAt
	}
	return t
}

func with(members []wire.MemberID, member wire.MemberID) []wire.MemberID {
	if slices.Contains(members, member) {
		return members
	}
	return append(members, member)
}

func (rs *rounds) close(beat time.Duration) {
	for _, s := range rs.streams.rising {
		m := &s.marks
		if m.onTime != rs.beat {
			m.standing.Note(false)
		}
		if m.synced >= beat {
			m.noteOnTime(beat)
		}
	}
	rs.beat, rs.again, rs.lastDue, rs.nextDue = beat, true, rs.nextDue, time.Time{}
	rs.streams.holdFor(beat)
}

func (rs *rounds) forget() {
	for _, s := range rs.streams.rising {
		s.marks = marks{}
	}
	rs.beat, rs.lastDue, rs.nextDue = 0, time.Time{}, time.Time{}
}

// steady returns how many producers and relays keep to the beat. The f members with the most count as the next.
func (rs *rounds) steady() (producers, relays float64) {
	var members wire.PerMember[struct{ producers, relays float64 }]
	for _, s := range rs.streams.rising {
		if rs.cfg.Loop.Now().Sub(s.marks.marked) < idleAfter && s.marks.producers > 0 {
			members.Of(s.Member).producers += float64(s.marks.producers)
			members.Of(s.Member).relays++
		}
	}
	var ofProducers, ofRelays []float64
	for _, m := range members.All() {
		ofProducers, ofRelays = append(ofProducers, m.producers), append(ofRelays, m.relays)
	}
	faulty := rs.cfg.Trust.Cluster().Faulty()
	return tempo.Modest(faulty, ofProducers), tempo.Modest(faulty, ofRelays)
}

// weigh follows each tick, and takes the Weight of what has come since the last.
func (rs *rounds) weigh(weight float64) {
	producers, relays := rs.steady()
	rs.producers.Add(producers, steadyTicks)
	rs.relays.Add(relays, steadyTicks)
	rs.weight.Add(weight/tickEvery.Seconds(), steadyTicks)
	rs.load.Store(&tempo.Load{Producers: rs.producers.Mean, Relays: rs.relays.Mean, Weight: rs.weight.Mean})
}

// Load is what the streams bring, for the length of the beat.
func (in *Intake) Load() tempo.Load { return *in.rounds.load.Load() }
