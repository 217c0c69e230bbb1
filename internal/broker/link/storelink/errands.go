package storelink

import (
	"maps"
	"slices"

	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// Questions are those that one end of a control connection has put to the other. The zero answer ends them all.
type Questions[T any] struct {
	last uint64
	open map[uint64]func(T)
}

// Put returns the number that the answer must carry.
func (q *Questions[T]) Put(done func(T)) (number uint64) {
	if q.open == nil {
		q.open = map[uint64]func(T){}
	}
	q.last++
	q.open[q.last] = done
	return q.last
}

// Answer ignores a number that is not open.
func (q *Questions[T]) Answer(number uint64, answer T) {
	if done := q.open[number]; done != nil {
		delete(q.open, number)
		done(answer)
	}
}

// Fail gives every open question the zero answer.
func (q *Questions[T]) Fail() {
	var none T
	for _, number := range slices.Sorted(maps.Keys(q.open)) {
		q.Answer(number, none)
	}
}

// Filing is how stores find a bundle, or the bundle itself if the voter's folder has it.
type Filing struct {
	Name   *payloads.Name
	Bundle []byte
}
