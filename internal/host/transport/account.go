package transport

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// account is what the callers of one Account use together on one channel, so that more
// connections gain a member no more large buffers, and no more of the loop. A dialled
// connection has one to itself.
type account struct {
	conns atomic.Int64
	// reading covers each frame from its allocation until its step has run.
	reading *semaphore.Weighted
	// A connection keeps a large buffer for as long as it is held, or its peer is slow. Those that get none make more system calls.
	readBuffers, writeBuffers *semaphore.Weighted
}

// So many of an account's connections may have a large buffer at once.
const maxReadBuffers, maxWriteBuffers = 8, 32

func newAccount(in Limits) *account {
	return &account{
		reading:     semaphore.NewWeighted(int64(in.ReadBudget())),
		readBuffers: semaphore.NewWeighted(maxReadBuffers), writeBuffers: semaphore.NewWeighted(maxWriteBuffers),
	}
}

// newSmallAccount is a participant's.
func newSmallAccount(ch Channel) *account {
	return &account{
		reading:     semaphore.NewWeighted(int64(ch.Up.ParticipantsBudget())),
		readBuffers: semaphore.NewWeighted(1), writeBuffers: semaphore.NewWeighted(1),
	}
}
