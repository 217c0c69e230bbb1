package transport

import (
	"math/bits"
	"sync"
)

// loan is a buffer for one frame at a time. A new one would have to be cleared, and brought into the processor's cache.
type loan struct{ bytes []byte }

// loans has a pool for each power of two.
var loans [33]sync.Pool

// buffer returns memory for a frame. The loan is nil unless frames are lent.
func (l Limits) buffer(size int) ([]byte, *loan) {
	if !l.Lent {
		return make([]byte, size), nil
	}
	power := bits.Len(uint(size))
	lent, ok := loans[power].Get().(*loan)
	if !ok {
		lent = &loan{make([]byte, 1<<power)}
	}
	return lent.bytes[:size:size], lent
}

func (l *loan) repay() {
	if l != nil {
		loans[bits.TrailingZeros(uint(len(l.bytes)))].Put(l)
	}
}
