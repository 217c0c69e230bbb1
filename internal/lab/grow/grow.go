// Package grow indexes slices whose length is not known ahead.
package grow

// At returns the i-th element, first growing the slice with zeros to have one.
func At[T any, I int | uint32 | uint64](s *[]T, i I) *T {
	if missing := int(i) + 1 - len(*s); missing > 0 {
		*s = append(*s, make([]T, missing)...)
	}
	return &(*s)[i]
}
