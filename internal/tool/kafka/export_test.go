package kafka

import "math"

// HasDated reports whether the gateway knows a height by which all that it has served of a topic was stored.
func (g *Gateway) HasDated(topic string) bool {
	return g.catalog.last(topic).given.reached().by.height.Load() != 0
}

// Connections counts those whose end the gateway has yet to see.
func (g *Gateway) Connections() int {
	g.acknowledged.mu.Lock()
	defer g.acknowledged.mu.Unlock()
	return len(g.acknowledged.open)
}

// BlockTimes returns the latest of a block whose records the gateway has served of a topic, and has acknowledged.
func (g *Gateway) BlockTimes(topic string) (served, acknowledged int64) {
	for _, r := range g.acknowledged.before(math.MaxUint64) {
		acknowledged = max(acknowledged, r.time)
	}
	return g.catalog.last(topic).given.reached().time, acknowledged
}
