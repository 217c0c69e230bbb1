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
	conns  atomic.Int64
	queued atomic.Int64
	// reading covers each frame from its allocation until its step has run.
	reading *semaphore.Weighted
}

func newAccount(in Limits) *account {
	return &account{reading: semaphore.NewWeighted(int64(in.ReadBudget()))}
}

// overdrawn reports whether a connection with so many bytes queued must go.
func (a *account) overdrawn(queued int) bool {
	return a.queued.Load() > maxMemberQueue && int64(queued)*a.conns.Load() >= maxMemberQueue
}
