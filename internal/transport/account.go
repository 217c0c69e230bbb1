package transport

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	minReadBudget = 32 << 20
	// maxSteps is how many frames of one account may wait for the loop.
	maxSteps = 256
	// maxMemberQueue bounds the unwritten bytes of one account. Past it, the
	// connections that hold more than their share are closed.
	maxMemberQueue = 512 << 20
)

// account is what one member's callers on one channel use together, so that more
// connections gain a member no more memory, and no more of the loop. A dialled
// connection has one to itself.
type account struct {
	conns  atomic.Int64
	queued atomic.Int64
	// reading covers each frame from its allocation until its step has run.
	reading *semaphore.Weighted
	budget  int
}

func newAccount(in Limits) *account {
	budget := max(minReadBudget, 4*(in.Head+in.Body))
	return &account{reading: semaphore.NewWeighted(int64(budget)), budget: budget}
}

func (a *account) cost(frameSize int) int64 { return int64(frameSize + a.budget/maxSteps) }

// overdrawn reports whether a connection with so many bytes queued must go.
func (a *account) overdrawn(queued int) bool {
	return a.queued.Load() > maxMemberQueue && int64(queued)*a.conns.Load() >= maxMemberQueue
}
