// Package gc tunes the garbage collector for programs that pass payloads on.
package gc

import "runtime"

// Floor is for a program's main function to call. A relay or client keeps a few
// megabytes and allocates hundreds a second, so by default it would collect many times
// a second. The reserve counts as kept, and takes no memory since it is never touched.
func Floor() {
	reserve = make([]byte, floor)
	runtime.MemProfileRate = sampleEvery
}

// At such rates, the heap profile's usual samples take a hundredth of the time.
const floor, sampleEvery = 128 << 20, 4 << 20

var reserve []byte //nolint:unused // keeping it is its use
