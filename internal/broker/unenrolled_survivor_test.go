package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Broker 3 meets no peer before two of them lose their disks. Its log then looks like a second one, so it is
// marked. It has never voted, and so broker 2 was in every quorum.
func TestARecoveryLosesNothingThoughOneSurvivorWasNeverEnrolled(t *testing.T) {
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			t.Parallel()
			keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Groups, c.Settings = nil, keepAll() }, identitytest.Stores(stores))
			l := &loaded{t: t, Cluster: brokertest.Start(t, keys.Cheap(), 1, func(c *brokertest.Cluster) {
				c.Partition(c.Nodes[3].Machine)
				c.After(100*time.Millisecond, func() { c.Nodes[3].Kill() })
			})}
			core, _ := l.Client(0, identity.Producer)
			producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { l.producer = p })
			l.Await("the producer opens", 10*time.Second, func() bool { return l.producer != nil })
			l.appendMany(20, 2000)
			if names, _ := l.Nodes[3].Machine.Disk.Mount().List(); !slices.Contains(names, "unenrolled") {
				t.Fatalf("broker 3 has the files %v", names)
			}

			l.wipe(0, 1)
			l.Heal()
			l.Restart(3)
			l.RunFor(2 * time.Second)
			plan := l.plan(3)
			if !slices.Equal(plan.Whole(), []wire.MemberID{2}) || len(plan.Unheard()) > 0 {
				t.Fatalf("the plan has %v as whole, and %v as unheard", plan.Whole(), plan.Unheard())
			}
			l.apply(plan)
			l.expectRecovered(3, 0, 1)
		})
	}
}
