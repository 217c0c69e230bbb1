package measure

// Average is an exponentially weighted moving average, which starts from zero.
type Average[T ~int64 | ~float64] struct{ Mean T }

// Add takes a sample into an average that spans about so many of them.
func (a *Average[T]) Add(sample T, span int) { a.Mean += (sample - a.Mean) / T(span) }
