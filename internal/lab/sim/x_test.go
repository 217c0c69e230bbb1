package sim

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

func env(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}

func TestX(t *testing.T) {
	s := site{characters: slices.Repeat([]character{sound}, 7), stores: 4, relays: 2, lanes: 64, producers: 42, workers: 32, eventBytes: 4 << 10, oneGroup: true, retention: 256 << 20,
		roundTrip: 4 * time.Millisecond, checkpointBytes: 5 << 20, spoolBytes: 24 << 20, lateAfter: time.Second, pollEvery: 10 * time.Millisecond}
	if env("LIARS", 0) > 0 {
		s.characters[5], s.characters[6] = lying, lying
		s.lies = []string{"forge", "withhold", "equivocate", "reorder", "call-silent", "vouch-for-anyone"}
	}
	well := env("LINK", 5) * 1e6
	rate, secs := int(env("RATE", 1600)), int(env("SECS", 12))
	seed := uint64(env("SEED", 1))
	playLoad(seed, s, func(l *load) {
		lots := rand.New(rand.NewPCG(seed, 1))
		for m, b := range l.brokers {
			well := well
			if m == 1 || m == 4 { well *= env("WEAK", 1) }
			for _, st := range b.stores {
				st.Link = &simhost.Link{BytesPerSecond: int(well * (1 - env("SPREAD", 0.2)*(2*lots.Float64()-1)))}
			}
		}
		l.plan.honestFor = l.Elapsed()
		l.phase(rate/2, 2*time.Second)
		type counts struct{ relay, pulled, all, acked, handled, wait, waits float64 }
		count := func() (c counts) {
			for _, b := range l.brokers {
				for _, st := range b.stores {
					c.all += float64(st.Link.Sent + st.Link.Received)
					for party, tr := range st.process.Usage.All() {
						switch party.Channel {
						case channel.Stream.Name:
							c.relay += float64(tr.Read)
						case pull.Channel.Name:
							c.pulled += float64(tr.Read)
						}
					}
				}
				h := b.process.Loop.Measures().Snapshot().Stages[measure.PayloadWait]
				c.wait += h.Seconds
				for _, n := range h.Counts {
					c.waits += float64(n)
				}
			}
			c.acked, c.handled = float64(l.result.Acknowledged), float64(len(l.groups[0].handled))
			return c
		}
		show := func(what string, a, b counts, secs float64) {
			bytes := (b.acked - a.acked) * 4096 * 7
			fmt.Printf("%s acked %4.0f handled %4.0f  relay %.3f pulled %.3f links %.2f payload-wait %3.0f  behind %5d moves %3d lost %d\n", what, (b.acked-a.acked)/secs, (b.handled-a.handled)/secs,
				(b.relay-a.relay)/bytes, (b.pulled-a.pulled)/bytes, (b.all-a.all)/28/well/secs, 1e3*(b.wait-a.wait)/(b.waits-a.waits), l.behind(), streamsMoved(l.brokers), l.lanesLost)
		}
		first := count()
		was := first
		var worst time.Duration
		for sec := 0; sec < secs; sec += 2 {
			var p phase
			for range 8 {
				for range int(env("PAUSES", 0)) {
					l.Cut(l.clients[lots.IntN(14)].Machine, l.brokers[lots.IntN(7)].stores[lots.IntN(4)].Machine)
				}
				q := l.phase(rate, 250*time.Millisecond)
				p.p99 = max(p.p99, q.p99)
				l.Heal()
			}
			worst = max(worst, p.p99)
			now := count()
			show(fmt.Sprintf("%2d p99 %5d", sec+2, p.p99.Milliseconds()), was, now, 2)
			was = now
		}
		show(fmt.Sprint("RESULT p99 ", worst.Milliseconds()), first, was, float64(secs))
		os.Exit(3)
	})
}
