package control

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxSteps bounds the remembered steps that may be forgotten. The smallest go first.
const maxSteps = 32

// Steps lists the blocks at which block time stepped, by rising height. Between two of
// them it never falls. It is immutable.
type Steps []*wire.TimeStep

// Steps returns those up to the last applied block.
func (s *State) Steps() Steps { return s.steps }

// RealSteps leaves out the step that stands for a jump under the first rules. That one
// makes look-ups pass over the blocks that the jump misdated.
func (s *State) RealSteps() Steps {
	if len(s.steps) > 0 && len(s.history) > 0 && identity.RulesOf(s.history[0].GetBefore()) == identity.FirstRules && s.steps[0].GetHeight() == s.history[0].GetHeight() {
		return s.steps[1:]
	}
	return s.steps
}

func (steps Steps) with(step *wire.TimeStep, rules identity.Rules) Steps {
	steps = append(slices.Clone(steps), step)
	// To forget a step forward only makes a look-up start early, but to forget a step back makes
	// it skip events. Those can all be kept, since each takes the clocks of f+1 honest brokers.
	spare := slices.DeleteFunc(slices.Clone(steps), func(s *wire.TimeStep) bool {
		return rules >= identity.FourthRules && s.GetTo() < s.GetFrom()
	})
	if len(spare) <= maxSteps {
		return steps
	}
	size := func(s *wire.TimeStep) int64 { return max(s.GetTo()-s.GetFrom(), s.GetFrom()-s.GetTo()) }
	smallest := slices.MinFunc(spare, func(a, b *wire.TimeStep) int { return cmp.Compare(size(a), size(b)) })
	return slices.DeleteFunc(steps, func(s *wire.TimeStep) bool { return s == smallest })
}

// Since returns a test of whether a block is at or after a moment. Once it holds, it holds
// for every later block, whatever clocks did.
//
// The moment is where block time first ran through it. A step that passed over it may have
// been a wrong clock's. If block time never ran through it, it is the step from nearest below.
func (steps Steps) Since(moment int64) func(height uint64, time int64) bool {
	from, until := steps.around(moment)
	return func(height uint64, time int64) bool { return height >= until || height >= from && time >= moment }
}

// around returns the heights of the steps before and after a moment.
func (steps Steps) around(moment int64) (from, until uint64) {
	began, nearest := int64(math.MinInt64), (*wire.TimeStep)(nil)
	for _, step := range steps {
		if began <= moment && moment <= step.GetFrom() {
			return from, step.GetHeight()
		}
		if step.GetFrom() < moment && step.GetFrom() > nearest.GetFrom() {
			nearest = step
		}
		from, began = step.GetHeight(), step.GetTo()
	}
	if began <= moment {
		return from, math.MaxUint64
	}
	return nearest.GetHeight(), nearest.GetHeight()
}
