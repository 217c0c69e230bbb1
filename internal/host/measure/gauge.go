package measure

import "github.com/tallyway/tallylog/internal/format/wire"

// Gauge is one output of a controller. It is declared beside that controller, and goes with it.
type Gauge struct {
	// Name is that of the metric, less the product's prefix.
	Name, Help string
}

// Whole stands in place of a member, for a gauge that has one value.
const Whole = -1

// Reading is a gauge's latest value.
type Reading struct {
	*Gauge
	Member int
	Value  float64
}

type gaugeKey struct {
	*Gauge
	member int
}

// Show sets a gauge that has one value.
func (s *Set) Show(g *Gauge, value float64) { s.show(g, Whole, value) }

// ShowFor sets a gauge's value for one member.
func (s *Set) ShowFor(g *Gauge, member wire.MemberID, value float64) { s.show(g, int(member), value) }

func (s *Set) show(g *Gauge, member int, value float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	put(&s.gauges, gaugeKey{g, member}, value)
}

// Adjust adds to a gauge that is a sum over several controllers.
func (s *Set) Adjust(g *Gauge, by float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	put(&s.gauges, gaugeKey{g, Whole}, s.gauges[gaugeKey{g, Whole}]+by)
}

// Value returns the reading of a gauge that has one value, or zero if it was never set.
func (s Snapshot) Value(g *Gauge) float64 {
	for _, r := range s.Gauges {
		if r.Gauge == g {
			return r.Value
		}
	}
	return 0
}

// Flag is a condition as a gauge's value.
func Flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}
