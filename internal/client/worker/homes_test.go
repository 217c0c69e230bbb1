package worker_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// gathered counts the new events that have reached workers' homes with their blocks.
func (c *cluster) gathered() (events int) {
	for _, node := range c.Nodes {
		for _, store := range node.Stores {
			events += int(store.Loop.Measures().Snapshot().Stages[measure.Gathering].Events())
		}
	}
	return events
}

func TestWorkersCommitThroughTheirHomes(t *testing.T) {
	c := start(t, 4, 10*time.Millisecond, identitytest.Stores(2))
	members := c.settle(3)
	before, sent := c.gathered(), c.sent
	c.RunFor(2 * time.Second)
	if got, want := c.gathered()-before, (c.sent-sent)*lanes*3; got < want*9/10 || got > want*11/10 {
		t.Errorf("homes gathered %d events, and two sources and a spare for each make %d", got, want)
	}
	c.wantEachEventOnce()
	c.wantUndisturbed(members...)
	for id, node := range c.Nodes {
		if sent := node.Loop.Measures().Snapshot().Stages[measure.Delivery].Events(); sent > 0 {
			t.Errorf("voter %d delivered %d events itself", id, sent)
		}
	}
}

func TestAWorkerKeepsItsLanesWhileItsHomesAreLost(t *testing.T) {
	faults := map[string]struct {
		begin, end func(*cluster, wire.MemberID, int)
	}{
		"killed": {
			func(c *cluster, m wire.MemberID, k int) { c.Nodes[m].Stores[k].Kill() },
			func(c *cluster, m wire.MemberID, k int) { c.RestartStore(wire.Seat(m), k) },
		},
		"frozen": {
			func(c *cluster, m wire.MemberID, k int) { c.Nodes[m].Stores[k].Freeze() },
			func(c *cluster, m wire.MemberID, k int) { c.Nodes[m].Stores[k].Thaw() },
		},
	}
	const stores = 3
	for name, fault := range faults {
		t.Run(name+" in turn", func(t *testing.T) {
			c := start(t, 4, 20*time.Millisecond, identitytest.Stores(stores))
			members := c.settle(3)
			for k := range stores {
				for m := range wire.MemberID(len(c.Nodes)) {
					fault.begin(c, m, k)
					c.RunFor(2500 * time.Millisecond)
					fault.end(c, m, k)
					c.RunFor(500 * time.Millisecond)
				}
			}
			if gap := slices.Max(c.gap[:]); gap >= time.Second {
				t.Errorf("a lane paused for %v", gap)
			}
			c.wantEachEventOnce()
			c.wantUndisturbed(members...)
		})
		t.Run(name+" at every member at once", func(t *testing.T) {
			c := start(t, 4, 20*time.Millisecond, identitytest.Stores(stores))
			members := c.settle(3)
			for k := range stores {
				for m := range wire.MemberID(len(c.Nodes)) {
					fault.begin(c, m, k)
				}
				c.RunFor(3 * time.Second)
				for m := range wire.MemberID(len(c.Nodes)) {
					fault.end(c, m, k)
				}
				c.RunFor(2 * time.Second)
			}
			c.wantEachEventOnce()
			c.wantUndisturbed(members...)
		})
	}
}

func TestLanesMoveBesideAFrozenStoreAndAReaderOfEveryLane(t *testing.T) {
	c := start(t, 4, 10*time.Millisecond, identitytest.Stores(3))
	members := c.settle(2)
	core, _ := c.Client(3, identity.Reader)
	var spans []fetch.Span
	for number := range uint32(lanes) {
		spans = append(spans, fetch.Span{Lane: number, To: math.MaxUint64})
	}
	reader, read := fetch.NewReader(core, identitytest.TopicID, spans), 0
	var take func([]fetch.Batch, error)
	take = func(batches []fetch.Batch, err error) {
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range batches {
			read += len(b.Events)
		}
		reader.Next(take)
	}
	reader.Next(take)

	for k, store := range c.Nodes[1].Stores {
		store.Freeze()
		for range 4 {
			joiner := c.work(wire.MemberID(k))
			c.Await("the new worker has its share", time.Second, func() bool { return len(joiner.held) == lanes/3 })
			c.RunFor(200 * time.Millisecond)
			joiner.Leave()
			c.Await("it has left", time.Second, func() bool { return joiner.stopped })
		}
		store.Thaw()
		c.RunFor(time.Second)
	}
	if gap := slices.Max(c.gap[:]); gap >= 500*time.Millisecond {
		t.Errorf("a lane paused for %v", gap)
	}
	c.wantEachEventOnce()
	c.Await("the reader has every event", 2*time.Second, func() bool { return read == c.sent*lanes })
	for _, m := range members {
		if len(m.sessions) != 1 {
			t.Errorf("a worker had the sessions %v", m.sessions)
		}
	}
}
