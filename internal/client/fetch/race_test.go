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
	blocks int
	waits  []time.Duration
}

const unevenBlock, unevenEvent, unevenLanes = 40 * ms, 16 << 10, 3

// newUnevenGroup takes each broker's link in loads, where one load carries a copy of every event. Each states how long its link's queue is.
func newUnevenGroup(t testing.TB, s setup, workers int, loads [brokers]float64) *unevenGroup {
	s.lanes = uint32(workers * unevenLanes)
	g := &unevenGroup{rig: newRig(t, s)}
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

// The links have room for 1.9 loads of f+1 copies, but the three brokers that are back first have room for only 0.4.
func TestAfterAnOutageAGroupSpreadsOverTheBrokersByWhatEachCanSend(t *testing.T) {
	t.Parallel()
	g := newUnevenGroup(t, setup{}, 7, [brokers]float64{.4, 1.1, .5, 1.1, .5, 1, 1})
	if level, copies := g.outage(3 * time.Second); level > 20*time.Second || copies > 3.7 {
		t.Errorf("it was level after %v, and took %.2f copies", level, copies)
	}
}

// lateWorker has a backlog on two lanes, and the sources 1 to 3. Each broker's link carries 100 events a second.
func lateWorker(t *testing.T, seed uint64) (*rig, *consumer) {
	const events, size = 800, 60_000
	r := newRig(t, setup{seed: seed})
	for range events / 10 {
		r.append(10, size, 0, 1)
	}
	for _, b := range r.brokers {
		b.process.Machine.Link = &simhost.Link{BytesPerSecond: 100 * size}
		b.misstate = func(s *wire.FeedStatus) { s.Delayed, s.Delay = true, int64(200*ms) }
	}
	c := r.consume(1, 0, 1)
	c.period = 500 * ms
	r.idle(2 * time.Second)
	return r, c
}

func TestAWorkerWhoseSourcesAreAsLateAsAnyOtherRacesNone(t *testing.T) {
	t.Parallel()
	r, c := lateWorker(t, 0)
	if r.idle(8 * time.Second); c.added() > 0 {
		t.Errorf("it added %d sources", c.added())
	}
}

func TestBrokersThatStateNoDelayAndSendNothingCannotDrawEveryRace(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r, c := lateWorker(t, seed)
		for _, id := range []wire.Seat{0, 4} {
			r.brokers[id].dawdle, r.brokers[id].misstate = time.Hour, nil
		}
		r.brokers[1].process.Machine.Link.BytesPerSecond /= 4
		if r.idle(10 * time.Second); c.sources[1].endedAt.IsZero() {
			t.Errorf("seed %d: the slow source never went, and the sources are %v", seed, c.sourceIDs())
		}
	}
}

func TestABrokerThatLosesARaceRests(t *testing.T) {
	t.Parallel()
	r, c := lateWorker(t, 0)
	for _, b := range r.brokers {
		b.misstate = func(s *wire.FeedStatus) { s.Delayed, s.Delay = true, int64(longestDelay) }
	}
	r.brokers[0].dawdle, r.brokers[0].misstate = time.Hour, nil
	if r.idle(10 * time.Second); c.added() == 0 || c.added() > 3 {
		t.Errorf("it had %d races", c.added())
	}
}

// They state no delay, and one source cannot show either to be slow.
func TestTwoSourcesThatBeginToTrickleTogetherAreLeft(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r, c := lateWorker(t, seed)
		for _, b := range r.brokers[1:3] {
			b.misstate = nil
			b.process.Machine.Link.BytesPerSecond /= 4
		}
		r.idle(6 * time.Second)
		before := c.next[0] + c.next[1]
		if r.idle(4 * time.Second); c.next[0]+c.next[1]-before < 300 {
			t.Errorf("seed %d: %d events came in 4 s, from %v", seed, c.next[0]+c.next[1]-before, c.sourceIDs())
		}
	}
}

func TestSourcesThatLeadOnOneLaneAndStarveAnotherAreLeft(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r, c := lateWorker(t, seed)
		for _, b := range r.brokers[1:3] {
			b.misstate, b.starves = nil, true
		}
		if r.idle(12 * time.Second); c.next[0] < 320 {
			t.Errorf("seed %d: the lanes are at %v, with the sources %v", seed, c.next, c.sourceIDs())
		}
	}
}

func TestAfterAnOutageNoSourceSendsABacklogTwice(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	c.period = time.Second
	r.flow(500*ms, 0)
	for _, b := range r.brokers {
		b.feed.SetServing(false)
	}
	r.flow(2*time.Second, 0)
	sent, uncommitted := r.sent, len(r.truth[0])-int(c.committed[0])
	for _, b := range r.brokers {
		b.feed.SetServing(true)
	}
	if c.mustCatchUp(2 * time.Second); r.sent-sent > 3*uncommitted {
		t.Errorf("%d copies were sent of %d events", r.sent-sent, uncommitted)
	}
}
