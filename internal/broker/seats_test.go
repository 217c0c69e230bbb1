package broker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Most seats are closed, one is empty, no id is its seat, and neither the producer's member nor the reader's has one.
func startSparse(t *testing.T) *loaded {
	const closed = identitytest.Closed
	return startLoadedWith(t, 40, func(c *wire.Cluster) {
		c.Settings = keepAll()
		identitytest.Seated(closed, 35, closed, closed, wire.NoMember, 2, closed, 39, closed)(c)
	})
}

func TestEventsFlowAmongSparseSeats(t *testing.T) {
	l := startSparse(t)
	l.appendMany(5, 100)
	l.Nodes[1].Kill() // the first leader
	if l.append(100, time.Second) {
		t.Fatal("two brokers of four acknowledged an event")
	}
	l.Restart(1)
	l.Await("it votes again", 10*time.Second, l.AllVoting)
	l.appendMany(5, 100)

	core, _ := l.Client(38, identity.Reader)
	reader, delivered := fetch.NewReader(core, 1, []fetch.Span{{To: 11}}), 0
	var take func([]fetch.Batch, error)
	take = func(batches []fetch.Batch, err error) {
		for _, b := range batches {
			delivered += len(b.Events)
		}
		if err == nil && delivered < 11 {
			reader.Next(take)
		}
	}
	reader.Next(take)
	l.Await("all are delivered", 5*time.Second, func() bool { return delivered == 11 })
}

func TestOnlyMembersWithASeatChangeTheConfiguration(t *testing.T) {
	l := startSparse(t)
	next := control.Unchanged(l.Keys.Cluster)
	next.Settings.MaxWorkers++
	admin, _ := l.Client(0, identity.Admin)
	var refusal error
	admin.Submit(&wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next}}}, time.Second, func(_ *wire.Result, err error) { refusal = err })
	l.Await("the proposal is refused", time.Second, func() bool { return errors.Is(refusal, client.ErrDenied) })

	l.Carry(next, 35, 2, 39)
	var version uint64
	admin.Describe(time.Second, func(info *wire.ClusterInfo, _ error) { version = info.GetCluster().GetVersion() })
	l.Await("the change is in force", time.Second, func() bool { return version == 2 })
}
