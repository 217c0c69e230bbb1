package kafka

// HasDated reports whether the gateway knows a height by which all that it has served of a topic was stored.
func (g *Gateway) HasDated(topic string) bool {
	return g.catalog.last(topic).given.reached().by.height.Load() != 0
}
