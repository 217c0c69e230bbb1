package order_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// layout is the round trips between sites, and the site of each of seven members. The first member leads.
type layout struct {
	name       string
	roundTrips [][]time.Duration
	sites      []int
	// withholds has the last member's relay reach only the first f+1 members. Its events are not timed.
	withholds bool
	machines  machines
}

// machines is what a sync and a hop take, and how many times slower than a server's the processors are.
// With none, they cost nothing.
type machines struct {
	sync, hop, slower time.Duration
}

// The virtual ones are fitted to the heights and waits of three real clusters at 400,000 events/s.
var (
	ideal          = machines{sync: 500 * time.Microsecond}
	quickVirtual   = machines{600 * time.Microsecond, 600 * time.Microsecond, 1}
	slowVirtual    = machines{1100 * time.Microsecond, 1100 * time.Microsecond, 3}
	crowdedVirtual = machines{2 * time.Millisecond, 3 * time.Millisecond, 3}
)

func (m machines) fit(w *simhost.World) {
	if m.hop > 0 {
		w.Latency = simhost.Delay{Min: m.hop / 2, Max: m.hop * 3 / 2, Rare: 0.05, Spike: 3 * m.hop}
		w.Work = simhost.Delay{Max: m.sync / 4, Rare: 0.05, Spike: 2 * m.sync}
		w.Scheduling = simhost.Delay{Max: m.hop / 8}
	}
}

func layouts() []layout {
	const ms = time.Millisecond
	four := [][]time.Duration{
		{0, 20 * ms, 45 * ms, 65 * ms},
		{20 * ms, 0, 30 * ms, 55 * ms},
		{45 * ms, 30 * ms, 0, 40 * ms},
		{65 * ms, 55 * ms, 40 * ms, 0},
	}
	seven := make([][]time.Duration, 7)
	for i := range seven {
		seven[i] = []time.Duration{30 * ms, 30 * ms, 30 * ms, 30 * ms, 30 * ms, 30 * ms, 30 * ms}
		seven[i][i] = 0
	}
	return []layout{
		{"one site", nil, make([]int, 7), false, ideal},
		{"one site, quick virtual", nil, make([]int, 7), false, quickVirtual},
		{"one site, slow virtual", nil, make([]int, 7), false, slowVirtual},
		{"one site, crowded virtual", nil, make([]int, 7), false, crowdedVirtual},
		{"seven sites", seven, []int{0, 1, 2, 3, 4, 5, 6}, false, ideal},
		{"four sites, central leader", four, []int{1, 0, 2, 3, 1, 0, 2}, false, ideal},
		{"four sites, slow virtual", four, []int{1, 0, 2, 3, 1, 0, 2}, false, slowVirtual},
		{"four sites, outer leader", four, []int{0, 1, 2, 3, 0, 1, 2}, false, ideal},
		{"four sites, farthest leader", four, []int{3, 1, 2, 0, 0, 1, 2}, false, ideal},
		{"four sites, withholding relay", four, []int{1, 0, 2, 3, 1, 0, 2}, true, ideal},
	}
}

// BenchmarkDelivery reports, in simulated time, how long an event takes from its producer to a
// consumer, its stages of a millisecond or more, and how many frames the leader reads from other voters.
func BenchmarkDelivery(b *testing.B) {
	const length = 4 * time.Second
	for _, l := range layouts() {
		b.Run(l.name, func(b *testing.B) {
			for b.Loop() {
				var waits []time.Duration
				c, processes := l.start(b, &waits)
				c.RunFor(length)
				waits = nil
				costs, stages := costsOf(c.Nodes[0]), stagesOf(processes)
				leader := stagesOf(processes[:1])
				c.RunFor(length)
				reportWaits(b, waits)
				for unit, total := range costsOf(c.Nodes[0]) {
					b.ReportMetric((total-costs[unit])/length.Seconds(), unit)
				}
				for stage, h := range stagesOf(processes) {
					if h = h.Since(stages[stage]); measure.Stage(stage).InLatency() && h.Mean() >= time.Millisecond {
						b.ReportMetric(h.Mean().Seconds()*1000, measure.Stage(stage).String()+"-ms")
					}
				}
				for _, stage := range []measure.Stage{measure.OrderWait, measure.Agreement} {
					b.ReportMetric(stagesOf(processes[:1])[stage].Since(leader[stage]).Mean().Seconds()*1000, "leader_"+stage.String()+"-ms")
				}
				if term := c.Nodes[1].Broker.Status().GetTerm(); term != 0 {
					b.Errorf("the leader was changed %d times", term)
				}
			}
		})
	}
}

// start gives each member a voter, a store, a relay, a producer and a consumer, all at its site.
func (l layout) start(b *testing.B, waits *[]time.Duration) (c *brokertest.Cluster, all []*simhost.Process) {
	place := func(member int, processes ...*simhost.Process) {
		for _, p := range processes {
			p.Machine.Site, p.Machine.SyncTime = l.sites[member], l.machines.sync
			if l.machines.slower > 0 {
				p.Machine.Cores = &simhost.Cores{Count: 4, Costs: simhost.ServerCosts(l.machines.slower)}
			}
		}
	}
	c = brokertest.StartCounted(b, identitytest.New(len(l.sites), 1, identitytest.Stores(1)), 1, func(c *brokertest.Cluster) {
		c.RoundTrips = l.roundTrips
		l.machines.fit(c.World)
		for member, n := range c.Nodes {
			place(member, n.Process, n.Stores[0])
		}
	})
	for member, n := range c.Nodes {
		id := wire.Seat(member)
		withholds := l.withholds && member == len(c.Nodes)-1
		clients := []*simhost.Process{c.Relay(wire.MemberID(id)), produce(b, c, id, !withholds), consume(b, c, id, waits)}
		if withholds {
			for _, other := range c.Nodes[c.Keys.Cluster.Witnesses():] {
				c.Cut(clients[0].Machine, other.Stores[0].Machine)
			}
		}
		place(member, clients...)
		all = append(append(all, n.Process, n.Stores[0]), clients...)
	}
	return c, all
}

func stagesOf(processes []*simhost.Process) (stages [measure.StageCount]measure.Histogram) {
	for _, p := range processes {
		for stage, h := range p.Loop.Measures().Snapshot().Stages {
			stages[stage] = stages[stage].Plus(h)
		}
	}
	return stages
}

// costsOf returns a voter's totals so far, by the unit of their rates.
func costsOf(n *brokertest.Node) map[string]float64 {
	costs := map[string]float64{"blocks/s": float64(n.Broker.Status().GetHeight())}
	for member := range wire.Seat(7) {
		for _, calls := range []bool{false, true} {
			traffic := n.Usage.With(simhost.Party{Channel: order.Channel.Name, Member: wire.MemberID(member), Calls: calls})
			costs["frames/s"] += float64(traffic.Frames)
			costs["sent-KB/s"] += float64(traffic.Sent) / 1000
		}
	}
	return costs
}

// produce sends, every 3 ms, an event that holds the time, or is empty.
func produce(b *testing.B, c *brokertest.Cluster, member wire.Seat, timed bool) *simhost.Process {
	core, process := c.Client(wire.MemberID(member), identity.Producer)
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(p *producer.Producer, err error) {
		if err != nil {
			b.Fatal(err)
		}
		loop.Every(core.Loop, 3*time.Millisecond, func() {
			event := lane.Fields{Lane: lane.ID{Topic: identitytest.TopicID}}
			if timed {
				event.Value = binary.BigEndian.AppendUint64(nil, uint64(c.Elapsed()))
			}
			if _, _, err := p.Add(nil, []lane.Fields{event}); err != nil {
				b.Fatal(err)
			}
		})
	})
	return process
}

// consume notes how long each of those events took.
func consume(b *testing.B, c *brokertest.Cluster, member wire.Seat, waits *[]time.Duration) *simhost.Process {
	core, process := c.Client(wire.MemberID(member), identity.Reader)
	reader := fetch.NewReader(core, identitytest.TopicID, []fetch.Span{{To: math.MaxUint64}})
	var take func([]fetch.Batch, error)
	take = func(batches []fetch.Batch, err error) {
		if err != nil {
			b.Fatal(err)
		}
		for _, batch := range batches {
			for _, event := range batch.Events {
				if _, sent := event.Event.KeyValue(); len(sent) > 0 {
					*waits = append(*waits, c.Elapsed()-time.Duration(binary.BigEndian.Uint64(sent)))
				}
			}
		}
		reader.Next(take)
	}
	reader.Next(take)
	return process
}
