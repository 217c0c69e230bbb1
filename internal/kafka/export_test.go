package kafka

// HasDated reports whether the gateway knows a height by which all that it has served of a topic was stored.
func (g *Gateway) HasDated(topic string) bool { return g.DateOf(topic) != 0 }

// DateOf returns that height, or 0.
func (g *Gateway) DateOf(topic string) uint64 {
	return g.catalog.last(topic).given.reached().by.height.Load()
}

// Connections counts those whose end the gateway has yet to see.
func (g *Gateway) Connections() int {
	g.acknowledged.mu.Lock()
	defer g.acknowledged.mu.Unlock()
	return len(g.acknowledged.open)
}
