package relay

import (
	"cmp"
	"math"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/protocol/credit"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

// Steady producers are told when the cluster's beat falls. One bundle takes a batch of each as soon as the last has come,
// and is marked, so that brokers know when to report. See package tempo.

// jitter is how far apart punctual batches can come, since timers alone are up to a millisecond late.
const jitter = 2500 * time.Microsecond

// transit is how long after a beat punctual batches can come from the same site. A producer learns of the beat half a round trip late.
const transit = 2 * jitter

// maxInStep is the longest time between turns that fall on beats.
const maxInStep = 4 * tempo.Longest

// steadyFor is for how many of its turns a producer that has sent nothing is still waited for.
const steadyFor = 3

// beat is the relay's side of the cluster's beat.
type beat struct {
	tempo.Beat
	common bool // its clock is the brokers', so they have a use for marks
	// Each producer has a turn at one beat in so many, and so many of those beats are used.
	turns, used int
	seated      int // producers, ever
	steady      int // producers, at the last tick

	weight float64                  // of steady batches since then
	rate   measure.Average[float64] // of that, a second

	// The batches of this beat are being gathered if open is set, and so many producers have yet to send theirs.
	current time.Duration
	open    bool
	missing int
}

// step is how one producer keeps to the beat.
type step struct {
	seat        int // which gives its turn
	application *application
	heard       time.Time // when it last sent a batch that was meant to
	standing    tempo.Standing
	counted     time.Duration // the last beat for which it is not missing
}

// every is the time between one producer's turns.
func (b *beat) every() time.Duration { return b.Length * time.Duration(b.turns) }

// everyFor is every for one producer. Another application's crowd does not space it out.
func (b *beat) everyFor(s *step) time.Duration {
	return b.Length * time.Duration(math.Ceil(float64(b.turns)*s.application.part))
}

// until returns how soon a producer's next turn is. Turns are spread evenly over the beats. It is zero if they are so
// far apart that the wait for a block hardly counts, since each change of such a pace would move them all.
func (b *beat) until(s *step, now time.Time) time.Duration {
	every := b.everyFor(s)
	if every > maxInStep {
		return 0
	}
	own := tempo.Beat{Length: every, Zero: b.At(b.Length * time.Duration(s.seat%b.used*b.turns/b.used))}
	return own.At(own.Last(now) + own.Length).Sub(now)
}

// due returns when the batches of the current beat are late.
func (b *beat) due() time.Time {
	return b.At(b.current).Add(max(b.RelayWaits(), min(transit, b.Length*5/8)))
}

// awaits reports whether the current beat's bundle should wait for a producer.
func (b *beat) awaits(s *step) bool {
	at := b.At(b.current)
	return s.counted != b.current && s.standing.Good() && at.Sub(s.heard) < steadyFor*b.everyFor(s) && b.until(s, at.Add(-1)) == 1
}

// turnBeat begins to gather a beat's batches, if it is time to. One that is a little early counts.
func (r *Relay) turnBeat(now time.Time) {
	b := &r.beat
	current := b.Last(now.Add(b.Length / 8))
	if current == b.current {
		return
	}
	b.current, b.open, b.missing = current, false, 0
	for _, m := range r.members.All() {
		b.missing += quorum.Count(m.producers, func(p *producerConn) bool { return b.awaits(&p.step) })
	}
	b.open = b.missing > 0
}

// noteSteady takes a batch that is meant to keep to the beat.
func (r *Relay) noteSteady(s *step, arrived time.Time, weight float64) {
	b := &r.beat
	r.turnBeat(r.loop.Now())
	if b.awaits(s) {
		b.missing--
	}
	if s.counted != b.current {
		s.standing.Note(!arrived.After(b.due()))
	}
	s.counted, s.heard, b.weight = b.current, arrived, b.weight+weight
}

// wait returns how long a small bundle is held, given when the last one went and the gap for those that are off the beat.
func (b *beat) wait(now, lastSmall time.Time, gap time.Duration) time.Duration {
	since := now.Sub(lastSmall)
	switch next := b.At(b.current + b.Length).Sub(now); {
	case b.open && b.missing > 0:
		return max(b.due().Sub(now), credit.MinGap-since)
	case b.open:
		return credit.MinGap - since
	case b.steady == 0:
		return gap - since
	case next < credit.MinGap: // or the beat's bundle would have to wait for its gap
		return next
	default:
		return min(max(gap, b.Length/4)-since, next)
	}
}

// mark returns the head of a bundle after which nothing waits. That ends the beat, if its batches have come or are late.
func (b *beat) mark(now time.Time) []byte {
	if !b.open || b.missing > 0 && now.Before(b.due()) {
		return nil
	}
	if b.open = false; !b.common {
		return nil
	}
	return wire.Encode(&wire.ToIntake{Beat: int64(b.current), Producers: uint32((b.steady + b.used - 1) / b.used)})
}

// hearClock takes a broker's reading of the common clock. A status can be late but never early, so a later zero is believed only by degrees.
func (b *broker) hearClock(clock time.Duration, arrived time.Time) {
	zero := arrived.Add(-clock)
	if late := zero.Sub(b.zero); late > 0 && late < time.Second {
		zero = b.zero.Add(min(late, jitter) / 16)
	}
	b.zero = zero
}

// ownBeat is about the length that the beat would have if all members' relays were like this one. A lone producer has nobody to wait for.
func (r *Relay) ownBeat(producers int, weight float64) time.Duration {
	members := float64(r.Client.Trust.Cluster().Roster().Size())
	return tempo.Length(tempo.Load{Producers: members * float64(max(producers-1, 0)), Relays: 1, Weight: members * weight})
}

// followBeat takes the length that most brokers give, and the pace that the budget of signatures calls for. It goes by the median of their clocks.
func (r *Relay) followBeat(length, budget time.Duration) {
	b, now := &r.beat, r.loop.Now()
	var clocks []time.Duration
	for _, broker := range r.brokers {
		if broker.word().GetClock() != 0 {
			clocks = append(clocks, now.Sub(broker.zero))
		}
	}
	if b.common = len(clocks) > 2*r.Client.Trust.Cluster().Faulty(); b.common {
		b.Zero = now.Add(-quorum.Median(clocks))
	}
	steady := func(p *producerConn) bool { return now.Sub(p.step.heard) < 2*b.every() }
	b.steady = 0
	for _, m := range r.members.All() {
		b.steady += quorum.Count(m.producers, steady)
	}
	b.rate.Add(b.weight/tickEvery.Seconds(), 4)
	// A member cannot lengthen the cluster's beat, so one with far more producers than the rest gives them turns. Guests do not
	// count, and nor do a sibling's producers, or they would lose by it what they came for.
	hosted := quorum.Count(r.host.producers, steady)
	own := r.ownBeat(min(hosted, cmp.Or(r.others.even, hosted)), b.rate.Mean)
	b.weight, b.Length = 0, tempo.Bounded(length)
	// A crowd is spread out, or it would be one burst. A cluster that queues needs fewer bundles too, so that leaves beats empty.
	b.used = int(max(own/b.Length, (min(budget, credit.SlowestPace)+b.Length-1)/b.Length, 1))
	if b.turns = b.used; r.paces.Batches > budget {
		b.turns = max(b.used, int(r.paces.Batches.Round(b.Length)/b.Length))
		r.paces.Batches = min(r.paces.Batches, b.every())
	}
}
