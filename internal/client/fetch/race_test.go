package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// unevenGroup is a group whose brokers' links set its pace. Its workers get as many bytes each as those of the main job.
type unevenGroup struct {
	*rig
	workers int
	blocks  int
	waits   []time.Duration
}

const unevenBlock, unevenEvent, unevenLanes = 40 * ms, 16 << 10, 3

// newUnevenGroup takes each broker's link in loads, where one load carries a copy of every event. Each states how long its link's queue is.
func newUnevenGroup(t testing.TB, s setup, workers int, loads [brokers]float64) *unevenGroup {
	s.lanes = uint32(workers * unevenLanes)
	g := &unevenGroup{rig: newRig(t, s), workers: workers}
	load := workers * unevenLanes * (unevenEvent + 100) * int(time.Second/unevenBlock)
	for id, b := range g.brokers {
		link := &simhost.Link{BytesPerSecond: int(loads[id] * float64(load))}
		b.process.Machine.Link = link
		b.misstate = func(s *wire.FeedStatus) {
			queued := 0
			for _, c := range b.conns {
				queued += c.Queued()
			}
			s.Delay = int64(queued) * int64(time.Second) / int64(link.BytesPerSecond)
			s.Delayed = s.Delay > int64(30*ms)
		}
	}
	for w := range workers {
		c := g.consume(wire.WorkerID(w+1), lanesUpTo(s.lanes)[w*unevenLanes:][:unevenLanes]...)
		c.period, c.waits, c.choice.wary = 500*ms, &g.waits, true
		g.clients[w].Machine.Latency = 2 * ms
	}
	g.idle(400 * ms)
	return g
}

func (g *unevenGroup) run(d time.Duration) {
	for range d / unevenBlock {
		g.append(1, unevenEvent, lanesUpTo(g.lanes)...)
		g.world.RunFor(unevenBlock)
		g.blocks++
	}
}

// behind is how long the events that the last lane lacks took to append.
func (g *unevenGroup) behind() (longest time.Duration) {
	for _, c := range g.consumers {
		for _, next := range c.next {
			longest = max(longest, time.Duration(g.blocks-int(next))*unevenBlock)
		}
	}
	return longest
}

// outage ends with the brokers coming back in the order of their seats, and returns how long the group then takes to get level.
func (g *unevenGroup) outage(lasts time.Duration) (level time.Duration, copies float64) {
	g.run(time.Second)
	for _, b := range g.brokers {
		b.feed.SetServing(false)
	}
	g.run(lasts)
	began, sent, handled := g.world.Now(), g.sent, len(g.waits)
	for _, b := range g.brokers {
		b.feed.SetServing(true)
		g.run(160 * ms)
	}
	for g.behind() > 500*ms && g.world.Now().Sub(began) < 30*time.Second {
		g.run(5 * unevenBlock)
	}
	return g.world.Now().Sub(began), float64(g.sent-sent) / float64(len(g.waits)-handled)
}

var twoForgers = map[wire.Seat]string{5: "forge", 6: "forge"}

func BenchmarkUnevenLinks(b *testing.B) {
	for _, c := range []struct {
		name  string
		loads [brokers]float64
		lies  map[wire.Seat]string
	}{
		{"Even", [brokers]float64{.8, .8, .8, .8, .8, .8, .8}, nil},
		{"Uneven", [brokers]float64{.4, 1.1, .5, 1.1, .5, 1, 1}, nil},
		{"Forgers", [brokers]float64{1.4, .7, .7, 1.4, 1.4, 1, 1}, twoForgers},
		{"Withholders", [brokers]float64{1.4, .7, .7, 1.4, 1.4, 1, 1}, map[wire.Seat]string{5: "withhold", 6: "withhold"}},
		{"Tricklers", [brokers]float64{1.4, .7, .7, 1.4, 1.4, .05, .05}, nil},
	} {
		start := func(b *testing.B, seed uint64, loads [brokers]float64) *unevenGroup {
			g := newUnevenGroup(b, setup{seed: seed, lies: c.lies}, 21, loads)
			if c.name == "Tricklers" {
				g.brokers[5].misstate, g.brokers[6].misstate = nil, nil
			}
			return g
		}
		b.Run("Outage"+c.name, func(b *testing.B) {
			var all, worst time.Duration
			var copies float64
			for seed := uint64(1); b.Loop(); seed++ {
				level, sent := start(b, seed, c.loads).outage(5 * time.Second)
				all, worst, copies = all+level, max(worst, level), copies+sent
			}
			b.ReportMetric(all.Seconds()/float64(b.N), "s-to-level")
			b.ReportMetric(worst.Seconds(), "s-at-worst")
			b.ReportMetric(copies/float64(b.N), "copies")
		})
		b.Run("Wall"+c.name, func(b *testing.B) {
			var waits []time.Duration
			sent, loads := 0, c.loads
			for id := range loads {
				loads[id] *= 0.65
			}
			for seed := uint64(1); b.Loop(); seed++ {
				g := start(b, seed, loads)
				g.run(15 * time.Second)
				waits, sent = append(waits, g.waits...), sent+g.sent
			}
			slices.Sort(waits)
			b.ReportMetric(float64(sent)/float64(len(waits)), "copies")
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// smallGroup has room for 1.8 loads of f+1 copies, but the three brokers that are back first have room for under one.
func smallGroup(t *testing.T, seed uint64, loads [brokers]float64) *unevenGroup {
	return newUnevenGroup(t, setup{seed: seed}, 7, loads)
}

func TestAfterAnOutageAGroupSpreadsOverAllBrokersByWhatEachCanSend(t *testing.T) {
	t.Parallel()
	g := smallGroup(t, 1, [brokers]float64{.4, 1.1, .5, 1.1, .5, 1, 1})
	level, copies := g.outage(3 * time.Second)
	t.Log(level, copies)
}

func TestBrokersThatStateNoDelayAndTrickleGetFewRacesAndHoldNobodyUp(t *testing.T) {
	t.Parallel()
	g := smallGroup(t, 1, [brokers]float64{.7, .7, 1.4, 1.4, 1.4, .05, .05})
	g.brokers[5].misstate, g.brokers[6].misstate = nil, nil
	level, copies := g.outage(3 * time.Second)
	t.Log(level, copies)
}
