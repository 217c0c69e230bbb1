package consumer

import "slices"

// Holds reports whether the link has fetched each of these lanes before, under the grant that a consumer has of it now.
func (l *Link) Holds(topic string, lanes []int) bool {
	c := l.reader
	if c == nil || c.Topic != topic {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(lanes, func(lane int) bool {
		g := c.grants[lane]
		return g == nil || g.holder.Load() != l
	})
}
