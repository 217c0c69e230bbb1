package broker_test

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// Each new client starts from the founding configuration, as a command does from its cluster file.
func TestStatusComesWithThePresentConfigurationIfAQuorumCanGiveIt(t *testing.T) {
	const deadline = 2 * time.Second
	l := startLoaded(t, 4, keepAll())
	next := control.Unchanged(l.Keys.Cluster)
	next.Settings.RetentionAge *= 2
	l.Carry(next, 0, 1, 2)
	l.RunFor(time.Second)

	for dead, want := range []uint64{next.Version, next.Version, l.Keys.Cluster.Version()} {
		core, _ := l.Client(1, identity.Reader)
		var known uint64
		core.Status(deadline, func([]*wire.BrokerStatus) { known = core.Trust.Cluster().Version() })
		l.Await("the status comes", 2*deadline, func() bool { return known != 0 })
		if known != want {
			t.Errorf("with %d brokers dead, the status came with version %d of the configuration, want %d", dead, known, want)
		}
		l.Nodes[3-dead].Kill()
		l.RunFor(time.Second)
	}
}

// undialling is the network behind a firewall that drops all outgoing dials.
type undialling struct{ transport.Network }

func (undialling) Dial(l loop.Loop, _ transport.Channel, _ transport.Target, _ transport.Opener, failed func(error)) {
	l.After(time.Second, func() { failed(os.ErrDeadlineExceeded) })
}

func TestABrokerThatCannotDialStillMakesUpAQuorum(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 7, keepAll())
	l.Nodes[4].Kill()
	l.Restart(4, func(c *broker.Config) { c.Network = undialling{c.Network} })
	l.Await("all vote", 10*time.Second, l.AllVoting)
	l.Nodes[5].Kill()
	l.Nodes[6].Kill()
	l.appendMany(3, 1)
}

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
	if sync, agreement := stages[measure.Sync].Mean(), stages[measure.Agreement].Mean(); sync < syncTime || agreement < 2*hop+syncTime {
		t.Errorf("syncs took %v, and agreement's two rounds %v", sync, agreement)
	}
}
