package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// application is the real producers of one certificate.
type application struct {
	t         *testing.T
	c         *brokertest.Cluster
	loop      loop.Loop
	producers []*producer.Producer
	added     map[*producer.Batch][]time.Duration
	waits     []time.Duration // of the events that were appended
}

func openApplication(t *testing.T, c *brokertest.Cluster, credential *identity.Credential, producers int) *application {
	core, _ := c.ClientAs(nil, credential)
	a := &application{t: t, c: c, loop: core.Loop, added: map[*producer.Batch][]time.Duration{}}
	for range producers {
		producer.Open(producer.Config{Client: core, Resolved: a.resolved}, 5*time.Second, func(p *producer.Producer, err error) {
			if err != nil {
				t.Fatal(err)
			}
			a.producers = append(a.producers, p)
		})
	}
	c.Await("the producers open", 10*time.Second, func() bool { return len(a.producers) == producers })
	return a
}

func (a *application) resolved(b *producer.Batch) {
	if _, _, err := (producer.Ticket{Batch: b}).Outcome(); err != nil {
		a.t.Errorf("a batch was not appended: %v", err)
	}
	for _, at := range a.added[b] {
		a.waits = append(a.waits, a.c.Elapsed()-at)
	}
	delete(a.added, b)
}

// offer has each producer add an event at every interval, unless the application has so many batches waiting.
func (a *application) offer(size int, every time.Duration, backlog int) {
	event := []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, size)}}
	turn := 0
	loop.Every(a.loop, every/time.Duration(len(a.producers)), func() {
		if turn++; len(a.added) >= backlog {
			return
		}
		ticket, room, err := a.producers[turn%len(a.producers)].Add(nil, event)
		if err != nil {
			a.t.Fatal(err)
		} else if room == nil {
			a.added[ticket.Batch] = append(a.added[ticket.Batch], a.c.Elapsed())
		}
	})
}

// takeWaits returns the median and the 99th percentile since it was last called.
func (a *application) takeWaits() (median, p99 time.Duration) {
	waits := a.waits
	a.waits = nil
	slices.Sort(waits)
	return waits[len(waits)/2].Round(100 * time.Microsecond), waits[len(waits)*99/100].Round(100 * time.Microsecond)
}

// expectHardlySlower compares a steady application's waits, before and after another of its member's has begun.
func expectHardlySlower(t *testing.T, c *brokertest.Cluster, begin func()) {
	steady := openApplication(t, c, c.Keys.Credential(0, identity.Producer), 1)
	steady.offer(512, 3*time.Millisecond, 1000)
	c.RunFor(time.Second)
	steady.takeWaits()
	c.RunFor(time.Second)
	median, p99 := steady.takeWaits()
	begin()
	c.RunFor(2 * time.Second)
	steady.takeWaits()
	c.RunFor(2 * time.Second)
	laterMedian, laterP99 := steady.takeWaits()
	t.Logf("the median went from %v to %v, and the p99 from %v to %v", median, laterMedian, p99, laterP99)
	if laterMedian > median*5/4 || laterP99 > p99*5/4 {
		t.Fail()
	}
}

func TestAFloodThatFillsItsRelaysLinkHardlyDelaysItsMembersOtherApplication(t *testing.T) {
	for _, producers := range []int{1, 32} {
		t.Run(fmt.Sprint(producers, " producers"), func(t *testing.T) {
			t.Parallel()
			c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
			c.Relay(0).Machine.Link = &simhost.Link{BytesPerSecond: 60 << 20}
			for _, node := range c.Nodes {
				node.Machine.SyncTime, node.Machine.Latency = 4*time.Millisecond, 10*time.Millisecond
			}
			flood := openApplication(t, c, c.Keys.Credential(0, identity.Producer), producers)
			expectHardlySlower(t, c, func() { flood.offer(16<<10, time.Duration(producers)*500*time.Microsecond, 100) })
			if sent := len(flood.waits) * 16 >> 10; sent < 30 {
				t.Errorf("the flood sent %d MiB in 4 s, where the link carries 60", sent)
			}
		})
	}
}

func TestAnApplicationsCrowdOfProducersDoesNotSpaceOutAnothers(t *testing.T) {
	t.Parallel()
	c := brokertest.Start(t, identitytest.New(4, 1, func(c *wire.Cluster) { c.Settings.BatchesPerSecond = 1000 }).Cheap(), 1)
	c.Relay(0)
	for _, node := range c.Nodes {
		node.Machine.SyncTime, node.Machine.Latency = 4*time.Millisecond, 10*time.Millisecond
	}
	crowd := openApplication(t, c, c.Keys.Credential(0, identity.Producer), 300)
	expectHardlySlower(t, c, func() { crowd.offer(16, 50*time.Millisecond, 10_000) })
}
