package worker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// idleUser takes nothing by itself.
type idleUser struct {
	held map[uint32]*worker.Lane
	lost map[uint32]wire.Cause
}

func (u idleUser) Wake(l *worker.Lane)                   { u.held[l.Number] = l }
func (u idleUser) Drop(l *worker.Lane, cause wire.Cause) { u.lost[l.Number] = cause }

// Lanes whose events were never taken have every loan, and a broker dies. If it was a source,
// the release of all lanes needs a loan, so that another can send the finished event and vouch.
func TestReleasedLanesKeepNoLoanThatTheirCommitNeeds(t *testing.T) {
	t.Parallel()
	const lanes, large = 512, 80
	for dead := range 4 {
		t.Run(fmt.Sprint("broker ", dead), func(t *testing.T) {
			t.Parallel()
			c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes }).Cheap(), 1)
			core, _ := c.Client(1, identity.Worker)
			u := idleUser{map[uint32]*worker.Lane{}, map[uint32]wire.Cause{}}
			worker.Hold(worker.Config{Client: core, Group: identitytest.Group}, u)
			c.Await("it has every lane", 10*time.Second, func() bool { return len(u.held) == lanes })
			c.RunFor(time.Second)
			for number := uint32(large / 2); number < large; number++ {
				u.held[number].Take() // these borrow as lanes that are awaited, and the rest to read ahead
			}
			appendCopies(t, c, 0, 1, 1, 140<<10)
			c.RunFor(time.Second)
			if _, events := u.held[0].Take(); len(events) != 1 {
				t.Fatal("the first lane has no event")
			}
			appendCopies(t, c, 1, large, 1, 140<<10)
			c.RunFor(time.Second)

			c.Nodes[dead].Kill()
			u.held[0].Finish(1)
			for number := range uint32(lanes) {
				u.held[number].Release()
			}
			c.Await("every lane is given up", time.Minute, func() bool {
				for number := range uint32(large) {
					l := u.held[number]
					if _, events := l.Take(); len(events) > 0 {
						t.Fatalf("lane %d showed an event after its release", number)
					}
					l.Finish(1)
				}
				return len(u.lost) == lanes
			})
			for number := range uint32(lanes) {
				var want uint64
				if number == 0 {
					want = 1
				}
				if l := u.held[number]; l.Next() != want || l.Committed() != want || u.lost[number] != wire.Cause_CAUSE_RELEASE {
					t.Fatalf("lane %d ended by %v, finished up to %d and committed up to %d", number, u.lost[number], l.Next(), l.Committed())
				}
			}
		})
	}
}
