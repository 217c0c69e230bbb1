package worker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
)

// Opening a batch can take longer than one lease lasts, and the lease is checked after that.
func TestACallSeesTheLeasesThatCameAfterItBegan(t *testing.T) {
	c := start(t, 4, 50*time.Millisecond)
	m := c.settle(1)[0]
	m.handle = func(worker.Call) (time.Duration, error) { return time.Hour, nil }
	c.RunFor(time.Second)
	call := m.calls[len(m.calls)-1]
	first := call.Lease()
	c.Await("that lease ends", time.Minute, func() bool { return !first.Holds(m.Client.Loop) })
	if !call.Lease().Holds(m.Client.Loop) {
		t.Error("the call has no lease, though its worker has been heard all along")
	}
}
