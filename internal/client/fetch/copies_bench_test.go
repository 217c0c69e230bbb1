package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// starting is late with a lane that was not open, as is a home that must first ask its voter and its siblings.
type starting struct {
	transport.Network
	takes *time.Duration
}

func (n starting) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, func(c transport.Conn) transport.Handler {
		h, readyAt := open(c), map[uint32]time.Time{}
		receive := h.Receive
		var waiting []func() // timers may fire out of order, and calls must not
		h.Receive = func(f transport.Frame) (func(), error) {
			step, err := receive(f)
			var up wire.FeedUp
			if err != nil || *n.takes == 0 || wire.Decode(f.Head, &up) != nil {
				return step, err
			}
			return func() {
				var wait time.Duration
				for _, m := range up.Subscriptions {
					if m.Id == 0 {
						delete(readyAt, m.Lane)
					} else if readyAt[m.Lane].IsZero() {
						readyAt[m.Lane] = l.Now().Add(*n.takes)
					}
					if m.Id != 0 {
						wait = max(wait, readyAt[m.Lane].Sub(l.Now()))
					}
				}
				waiting = append(waiting, step)
				l.After(wait, func() {
					waiting[0]()
					waiting = waiting[1:]
				})
			}, nil
		}
		return h
	})
}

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
				for _, broker := range r.brokers {
					broker.startTakes = startTakes
				}
				for id := range wire.WorkerID(brokers) {
					w := r.consume(id+1, uint32(id))
					w.period, w.waits, w.choice.wary = 800*ms, &waits, true // as with stores
				}
				r.crowd(c.paused, c.pause)
				r.flow(12*time.Second, lanesUpTo(brokers)...)
				if c.killing {
					r.brokers[0].process.Kill()
					r.brokers[0].cutOff = true
				}
				r.flow(8*time.Second, lanesUpTo(brokers)...)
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
