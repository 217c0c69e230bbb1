package fetch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// lagInSpells has each broker fall behind and catch up again, for a part of the time, as on machines that are shared with others.
func (r *rig) lagInSpells(part float64) {
	const meanSpell = 1500 * ms
	for id, b := range r.brokers {
		random := rand.New(rand.NewPCG(r.seed, uint64(id)))
		draw := func(mean float64) time.Duration { return time.Duration(random.ExpFloat64() * mean) }
		var from, to time.Time
		b.lag = func() time.Duration {
			now := r.world.Now()
			if now.After(to) {
				from = now.Add(draw(float64(meanSpell) * (1 - part) / part))
				to = from.Add(draw(float64(meanSpell)))
			}
			return min(max(min(now.Sub(from), to.Sub(now))/2, 0), 280*ms)
		}
	}
}

// committingWorkers starts one for each broker. They commit as seldom as real ones, and have a standing spare, as with stores.
func (r *rig) committingWorkers(waits *[]time.Duration) {
	for id := range wire.WorkerID(brokers) {
		w := r.consume(id+1, uint32(id))
		w.period, w.waits, w.choice.wary = 800*ms, waits, true
		r.clients[id].Machine.Latency = 4 * ms
	}
}

// BenchmarkSpells is BenchmarkCopies for brokers that lag.
func BenchmarkSpells(b *testing.B) {
	liars := func(lie string) map[wire.Seat]string { return map[wire.Seat]string{5: lie, 6: lie} }
	for _, c := range []struct {
		name    string
		part    float64
		delayed bool
		lies    map[wire.Seat]string
	}{
		{name: "Few", part: 0.1},
		{name: "Many", part: 0.3},
		{name: "ManyDelayed", part: 0.3, delayed: true},
		{name: "SilentLiars", part: 0.1, lies: liars("withhold")},
		{name: "SlowLiarsDelayed", part: 0.1, delayed: true, lies: liars("drip")},
	} {
		b.Run(c.name, func(b *testing.B) {
			var waits []time.Duration
			var sent, added uint64
			var vouchDelay time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				r := newRig(b, setup{seed: seed, lies: c.lies})
				for _, broker := range r.brokers {
					broker.delayed, broker.startTakes = c.delayed, startTakes
				}
				r.committingWorkers(&waits)
				r.flow(time.Second, lanesUpTo(brokers)...)
				r.lagInSpells(c.part)
				for range 1250 {
					r.append(1, 100, lanesUpTo(brokers)...)
					r.world.RunFor(16 * ms)
				}
				sent += uint64(r.sent)
				for _, w := range r.consumers {
					added, vouchDelay = added+w.added(), max(vouchDelay, w.vouchDelay)
				}
			}
			slices.Sort(waits)
			b.ReportMetric(float64(sent)/float64(len(waits)), "copies")
			b.ReportMetric(float64(added)/float64(b.N*brokers), "spares/worker")
			b.ReportMetric(waits[len(waits)*9/10].Seconds()*1000, "p90-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(vouchDelay.Seconds()*1000, "longest-vouching-ms")
		})
	}
}

// lagBy has some brokers execute each block so much later than the others.
func (r *rig) lagBy(lag time.Duration, ids ...wire.Seat) {
	for _, id := range ids {
		r.brokers[id].lag = func() time.Duration { return lag }
	}
}

// beOfTheSixthRelease has no broker offer to tell of its height.
func (r *rig) beOfTheSixthRelease() {
	for _, b := range r.brokers {
		b.misstate = func(s *wire.FeedStatus) { s.TellsHeight = false }
	}
}

// delayedWorker has the sources 1 to 4, on a cluster whose brokers all say that they are delayed.
func delayedWorker(t *testing.T) (*rig, *consumer) {
	t.Helper()
	r := newRig(t, setup{})
	for _, b := range r.brokers {
		b.delayed = true
	}
	c := r.consume(1, 0)
	c.period, c.choice.wary = 800*ms, true
	c.fill()
	r.flow(3*time.Second, 0)
	c.delay = 0
	return r, c
}

func TestAWorkerTakesTheBrokersThatAreOnTimeAndLeavesThoseThatLag(t *testing.T) {
	r, c := delayedWorker(t)
	sources := c.sourceIDs()
	idle := slices.DeleteFunc(slices.Clone(everyBroker), func(id wire.Seat) bool { return slices.Contains(sources, id) })
	added, late := c.added(), []wire.Seat{sources[0], sources[1], sources[2], idle[0]}
	r.lagBy(250*ms, late...)
	r.flow(400*ms, 0)
	c.mustHaveWaitedAtMost(40 * ms)
	r.flow(1500*ms, 0)
	c.mustHaveWaitedAtMost(5 * ms)
	if ids := c.sourceIDs(); len(ids) != 4 || slices.Contains(ids, idle[0]) || c.added() != added+2 || c.vouchDelay > 300*ms {
		t.Errorf("with %v late, it added %d sources and has %v, and a commit waited %v", late, c.added()-added, ids, c.vouchDelay)
	}
}

func TestAWorkerAddsNoSourceWhileNoOtherHasTheBlock(t *testing.T) {
	r, c := delayedWorker(t)
	added, first := c.added(), c.active[0].id
	r.lagBy(250*ms, slices.DeleteFunc(slices.Clone(everyBroker), func(id wire.Seat) bool { return id == first })...)
	for _, s := range c.active[1:] { // so that no idle one is the next to have it
		r.lagBy(200*ms, s.id)
	}
	if r.flow(2*time.Second, 0); c.added() != added {
		t.Errorf("it added %d sources", c.added()-added)
	}
}

func TestAmongBrokersOfTheSixthReleaseALateSourceGetsASpareAsSoon(t *testing.T) {
	r := newRig(t, setup{})
	r.beOfTheSixthRelease()
	c := r.consume(1, 0)
	r.flow(100*ms, 0)
	for _, s := range c.sources {
		if !s.active() {
			r.brokers[s.id].understated = 1
		}
	}
	r.pause(1)
	c.mustHaveWaitedAtMost(30 * ms)
}

// The link has room for 4.6 copies, but for a second only for 2.8. Its connections then fall behind unevenly.
func TestWorkersWhoseLinkFillsTakeFewerCopiesAndNotMore(t *testing.T) {
	const size, block = 4000, 10 * ms
	r := newRig(t, setup{})
	var waits []time.Duration
	r.committingWorkers(&waits)
	link, oneCopy := &simhost.Link{}, brokers*(size+500)*int(time.Second/block)
	for i, p := range r.clients {
		p.Machine.Link, r.brokers[i].process.Machine.Latency = link, time.Duration(i%4)*5*ms
	}
	most := 0
	flow := func(d time.Duration, tenths int) {
		link.BytesPerSecond = oneCopy * tenths / 10
		for range d / block {
			r.append(1, size, lanesUpTo(brokers)...)
			r.world.RunFor(block)
			most = max(most, r.sourcesInAll())
		}
	}
	flow(4*time.Second, 100)
	flow(time.Second, 46)
	most, waits = 0, nil
	flow(time.Second, 28)
	fewest := r.sourcesInAll()
	flow(3*time.Second, 46)
	late := quorum.Count(waits, func(d time.Duration) bool { return d > 100*ms })
	t.Logf("they had %d sources at most, and %d after that second; %d events were late, by up to %v", most, fewest, late, slices.Max(waits))
	if most >= 5*brokers || fewest > 3*brokers || slices.Max(waits) > 500*ms {
		t.Fail()
	}
}

func (r *rig) sourcesInAll() (all int) {
	for _, c := range r.consumers {
		all += len(c.active)
	}
	return all
}
