// Package capacity judges how much of a member's work each of its stores can carry. Streams, workers and kept lanes
// all follow that one judgement. It has no loop or clock. See journal/decisions/crowded-stores.md.
package capacity

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// Step is how often stores are judged.
const Step = 300 * time.Millisecond

// Strain is how late a store is with its work. From 1 on, that holds up its member.
type Strain float64

const (
	// A store is cut at worse times the strain of the middle one, and grows at no more than alike times that, or at ease.
	// In between it keeps its share, so that one which has what it can carry is left alone.
	worse, alike, ease Strain = 2.5, 1.5, 0.7
	// A strain that has fallen to this part of itself in each step, on average since its peak, needs no further cut.
	falling = 0.9
	// One cut leaves at least this part of a share, and a share under leastShare is none.
	deepestCut, leastShare = 0.5, 1.0 / 16
	// A slow store looks as good as any while it has no work. So its wait before it grows, and the
	// time that growing takes, double with each relapse.
	minRest, maxRest = 2 * time.Second, 32 * time.Second
	// Moving a worker costs it a source, and parts its lanes from their spool. So homes follow only after so many strained steps.
	lastingSteps = 6
	// A store with a queue carries all that it can. At fuller times the lateness of the middle one, it is cut, but to no less than
	// roomy times its part of the most that any has carried. That record fades to peakKept of itself in each step.
	fuller          Strain = 1.25
	roomy, peakKept        = 0.9, 0.99
	// A link that was full once will be again, so its first rest is longer.
	linkRest = 8 * time.Second
)

// Store is the judgement of one store. The zero value has a full share.
type Store struct {
	// These must be set before each step. Strain is by its own timers and disk, and Wait by its siblings, who see its link too.
	Strain, Wait Strain
	Carried      float64 // bytes a second, in and out

	peak            float64 // of those, lately
	cut, lastingCut float64
	before          Strain
	strained        bool
	steps           int           // in which it was strained and got no better, since it last grew
	rest, calm      time.Duration // that it must be well for, and has been
}

// Share is the part of a well store's work that it should have.
func (s *Store) Share() float64 { return 1 - s.cut }

// LastingShare leaves out cuts for a strain that soon passed.
func (s *Store) LastingShare() float64 { return 1 - s.lastingCut }

// Strained reports whether it was far later than its siblings at the last step.
func (s *Store) Strained() bool { return s.strained }

// Lateness is the worse of its strain and its wait.
func (s *Store) Lateness() Strain { return max(s.Strain, s.Wait) }

// Crowded reports whether half of a member's stores have queues, so that none can take on what another leaves.
// Of two, each can only be timed by the other, and one's queue may show at both.
func Crowded(stores []*Store) bool {
	return len(stores) > 2 && quorum.Count(stores, func(s *Store) bool { return s.Wait >= 1 }) >= max(2, len(stores)/2)
}

// middles returns the two middle values, which are the same for an odd number of stores.
func middles(stores []*Store, of func(*Store) Strain) (lower, upper Strain) {
	values := make([]Strain, len(stores))
	for i, s := range stores {
		values[i] = of(s)
	}
	slices.Sort(values)
	return values[(len(stores)-1)/2], values[len(stores)/2]
}

// Judge takes one step for the stores of a member that are in service.
func Judge(stores []*Store) {
	if len(stores) == 0 {
		return
	}
	// An idle store makes any busy one look slow. Without this bound, work would herd onto ever fewer.
	spare, best := max(float64(len(stores))/3, 1), 1.0
	for _, s := range stores {
		s.peak = max(s.Carried, peakKept*s.peak)
		spare, best = spare-s.cut, max(best, s.peak)
	}
	strain, _ := middles(stores, func(s *Store) Strain { return s.Strain })
	lower, upper := middles(stores, (*Store).Lateness)
	most, crowded := 0.0, Crowded(stores)
	for _, s := range stores {
		limit, late := max(1, worse*strain), s.Lateness()
		switch s.strained = s.Strain >= limit && !crowded; {
		case s.strained:
			spare -= s.shrink(float64(s.Strain/limit), max(spare, 0))
		// The fullest of equal links has all the queue, and a deep cut would only pass that on to the next. One step may be a pause.
		case (s.Wait >= 1 || crowded) && min(late, s.before) >= max(1, fuller*lower):
			s.rest = max(s.rest, linkRest/2)
			spare -= s.shrink(float64(late/max(1, fuller*lower)), max(min(spare, s.Share()-roomy*s.Carried/best), 0))
		case upper >= max(1, worse*late): // half of its siblings need it
			s.grow(minRest)
		case late <= max(ease, alike*lower):
			s.recover()
		}
		s.before, most = max(late, falling*s.before), max(most, s.Share())
	}
	for _, s := range stores {
		if most > 0 {
			s.cut = 1 - s.Share()/most // so some store always has a full share
		} else {
			s.cut = 0
		}
		if s.steps >= lastingSteps || s.cut < s.lastingCut {
			s.lastingCut = s.cut
		}
	}
}

// shrink cuts deeper the further the strain is over its limit, and returns by how much.
// A strain is a mean, and stays up for several steps after its cause. So any least cut would be made several times over.
func (s *Store) shrink(over, spare float64) float64 {
	if s.calm = 0; s.Lateness() < falling*s.before {
		return 0
	}
	if s.steps++; s.steps == 1 {
		s.rest = loop.Backoff(s.rest, minRest, maxRest)
	}
	left := s.Share() * max(1/math.Sqrt(over), deepestCut)
	if left < leastShare {
		left = 0
	}
	by := min(s.Share()-left, spare)
	s.cut += by
	return by
}

func (s *Store) recover() {
	if s.calm += Step; s.calm > s.rest {
		s.grow(s.rest)
	}
	if s.calm > 3*maxRest {
		s.rest = 0
	}
}

// grow gives back half a share in so much time.
func (s *Store) grow(half time.Duration) {
	s.steps, s.cut = 0, max(s.cut-float64(Step)/float64(2*max(half, minRest)), 0)
}
