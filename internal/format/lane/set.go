package lane

import "slices"

// Set is some of a topic's lanes, and all that later splits make of them. It has a byte for each lane of some count that the topic has had.
type Set []byte

// Has reports whether a lane is in the set.
func (s Set) Has(number int) bool { return len(s) > 0 && s[number%len(s)] != 0 }

// With puts some of so many lanes in, or takes them out. No numbers stand for all.
func (s Set) With(lanes int, numbers []int, in bool) Set {
	next := make(Set, lanes)
	for number := range next {
		if named := len(numbers) == 0 || slices.Contains(numbers, number); named && in || !named && s.Has(number) {
			next[number] = 1
		}
	}
	if !slices.Contains(next, 1) {
		return nil
	}
	return next
}

// Numbers lists the lanes that the set was made with.
func (s Set) Numbers() (numbers []int) {
	for number := range s {
		if s.Has(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
