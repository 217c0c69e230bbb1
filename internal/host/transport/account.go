package transport

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// maxMemberQueue bounds the unwritten bytes of one account. Past it, the
// connections that hold more than their share are closed.
const maxMemberQueue = 512 << 20

// account is what the callers of one Account use together, so that more
// connections gain a member no more memory, and no more of the loop. A dialled
// connection has one to itself.
type account struct {
	conns     atomic.Int64
	queued    atomic.Int64
	maxQueued int64
	// reading covers each frame from its allocation until its step has run.
	reading *semaphore.Weighted
	// A connection keeps a large buffer for as long as it is held, or its peer is slow. Those that get none make more system calls.
	readBuffers, writeBuffers *semaphore.Weighted
}

// So many of an account's connections may have a large buffer at once.
const maxReadBuffers, maxWriteBuffers = 8, 32

func newAccount(in Limits) *account {
	return &account{
		maxQueued:   maxMemberQueue,
		reading:     semaphore.NewWeighted(int64(in.ReadBudget())),
		readBuffers: semaphore.NewWeighted(maxReadBuffers), writeBuffers: semaphore.NewWeighted(maxWriteBuffers),
	}
}

// newSmallAccount is a participant's. It may have as much queued as one connection.
func newSmallAccount(ch Channel) *account {
	return &account{
		maxQueued: int64(ch.Down.Queue), reading: semaphore.NewWeighted(int64(ch.Up.ParticipantsBudget())),
		readBuffers: semaphore.NewWeighted(1), writeBuffers: semaphore.NewWeighted(1),
	}
}

// overdrawn reports whether a connection with so many bytes queued must go.
func (a *account) overdrawn(queued int) bool {
	return a.queued.Load() > a.maxQueued && int64(queued)*a.conns.Load() >= a.maxQueued
}
