package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// crowd stops each broker at random, for a part of the time, in pauses of that mean length.
func (r *rig) crowd(part float64, pause time.Duration) {
	draw := func(mean float64) time.Duration { return time.Duration(r.world.Rand().ExpFloat64() * mean) }
	for _, b := range r.brokers {
		var run func()
		run = func() {
			b.process.Thaw()
			r.world.After(draw(float64(pause)*(1-part)/part), func() {
				b.process.Freeze()
				r.world.After(draw(float64(pause)), run)
			})
		}
		run()
	}
}

// BenchmarkCopies weighs the copies that feeds send, with any that a liar then withholds, against how long events wait,
// in simulated time. Each iteration is a seed.
func BenchmarkCopies(b *testing.B) {
	liars := func(lie string) map[wire.Seat]string { return map[wire.Seat]string{5: lie, 6: lie} }
	for _, c := range []struct {
		name    string
		paused  float64
		pause   time.Duration
		lies    map[wire.Seat]string
		killing bool
	}{
		{name: "Quiet", paused: 0.001, pause: 20 * ms},
		{name: "Busy", paused: 0.02, pause: 20 * ms},
		{name: "Crowded", paused: 0.15, pause: 50 * ms},
		{name: "SilentLiars", paused: 0.05, pause: 50 * ms, lies: liars("withhold")},
		{name: "SlowLiars", paused: 0.05, pause: 50 * ms, lies: liars("drip")},
		{name: "WrongLiars", paused: 0.05, pause: 50 * ms, lies: liars("forge")},
		{name: "Death", paused: 0.02, pause: 20 * ms, killing: true},
	} {
		b.Run(c.name, func(b *testing.B) {
			var waits []time.Duration
			var sent, added uint64
			for seed := uint64(1); b.Loop(); seed++ {
				r := newRig(b, setup{seed: seed, lies: c.lies})
				for id := range wire.WorkerID(brokers) {
					w := r.consume(id+1, uint32(id))
					w.paced, w.waits, w.choice.spareUntil = true, &waits, r.world.Now().Add(spareStay) // as with stores
				}
				r.crowd(c.paused, c.pause)
				r.flow(35*time.Second, lanesUpTo(brokers)...)
				if c.killing {
					r.brokers[0].process.Kill()
					r.brokers[0].cutOff = true
				}
				r.flow(25*time.Second, lanesUpTo(brokers)...)
				sent += uint64(r.sent)
				for _, w := range r.consumers {
					added += w.added()
				}
			}
			slices.Sort(waits)
			b.ReportMetric(float64(sent)/float64(len(waits)), "copies")
			b.ReportMetric(float64(added)/float64(b.N*brokers), "spares/worker")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(waits[len(waits)*999/1000].Seconds()*1000, "p99.9-ms")
		})
	}
}
