package broker_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// The simulated network's hops take a known time, so the stages must explain all the rest.
func TestTheStagesAndHopsAddUpToAnEventsLatency(t *testing.T) {
	const events, hop, syncTime = 300, 2 * time.Millisecond, 5 * time.Millisecond
	c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
	c.Latency = simhost.Delay{Min: hop, Max: hop}
	processes := []*simhost.Process{c.Relay(0)}
	for _, n := range c.Nodes {
		n.Machine.SyncTime = syncTime
		processes = append(processes, n.Process)
	}
	sender, sending := c.Client(0, identity.Producer)
	receiver, receiving := c.Client(1, identity.Reader)
	var p *producer.Producer
	producer.Open(producer.Config{Client: sender}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
	reader := fetch.NewReader(receiver, 1, []fetch.Span{{To: math.MaxUint64}})
	var sent []time.Time
	var total time.Duration
	var take func([]fetch.Batch, error)
	take = func(batches []fetch.Batch, _ error) {
		for _, b := range batches {
			for i := range b.Events {
				total += c.Now().Sub(sent[b.First+uint64(i)])
			}
		}
		reader.Next(take)
	}
	reader.Next(take)
	c.RunFor(2 * time.Second)
	for range events {
		sent = append(sent, c.Now())
		if _, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}}}); err != nil {
			t.Fatal(err)
		}
		c.RunFor(7 * time.Millisecond)
	}
	c.RunFor(time.Second)

	var stages [measure.StageCount]measure.Histogram
	for _, process := range append(processes, sending, receiving) {
		for stage, h := range process.Loop.Measures().Snapshot().Stages {
			stages[stage] = stages[stage].Plus(h)
		}
	}
	sum := 3 * hop
	for stage := measure.Buffer; stage.InLatency(); stage++ {
		h := stages[stage]
		t.Logf("%v: %d events, mean %v", stage, h.Events(), h.Mean())
		if sum += h.Mean(); h.Events() < events && stage != measure.Gathering {
			t.Errorf("the stage %v timed %d events of %d", stage, h.Events(), events)
		}
	}
	if latency := total / events; (sum - latency).Abs() > latency/50 {
		t.Errorf("the stages and hops add up to %v, and events took %v", sum, latency)
	}
	if sync, agreement := stages[measure.Sync].Mean(), stages[measure.Agreement].Mean(); sync < syncTime || agreement < 2*(hop+syncTime) {
		t.Errorf("syncs took %v, and agreement's two rounds %v", sync, agreement)
	}
}
