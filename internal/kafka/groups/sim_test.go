package groups_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var seeds = flag.Int("seeds", 24, "how many to simulate")

const (
	lanes = 4
	storm = 40 * time.Second
)

// world has real brokers and workers on the simulated host. Gateways run the state machine for model clients.
type world struct {
	*brokertest.Cluster
	t *testing.T
	// An orderly world has joins and leaves, but no fault, seek or stale commit.
	orderly, seeking, allowSkips bool
	calm                         bool

	gateways  []*gateway
	clients   []*kafkaClient
	produced  [lanes]uint64
	ends      [lanes]uint64 // as far as any worker has got
	committed [lanes]uint64 // as the ledger has it
	// settled is the next offsets of a database that follows the manual's recipe.
	settled [lanes]uint64
}

func (w *world) chance(p float64) bool { return w.Rand().Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.Rand().Int64N(int64(d))) }

func (w *world) every(period time.Duration, f func() (again bool)) {
	w.After(period/2+w.upTo(period), func() {
		if f() {
			w.every(period, f)
		}
	})
}

func (w *world) broken(format string, args ...any) {
	w.t.Fatalf("at %v: %s", w.Elapsed(), fmt.Sprintf(format, args...))
}

// credit judges an entry of the ledger.
func (w *world) credit(m *member, number uint32, from, to uint64) {
	w.committed[number] = max(w.committed[number], to)
	for offset := from; offset < to; offset++ {
		switch at := (place{int32(number), offset}); {
		case m.rejected[at] && (!w.allowSkips || m.sentWhenRejected[at]):
			w.broken("%v is listed as rejected, though the connection that passed it was sent it, or the group allows no skips", at)
		case !m.rejected[at] && !m.sent[at]:
			w.broken("%v is committed, and was not sent to the owner's caller under its lease", at)
		case !w.seeking && !m.client.handled[at]:
			w.broken("%v is committed, and the owner's program has not handled it", at)
		}
	}
}

// handle is a program's. Unless some program seeks, the recipe never has to go back.
func (w *world) handle(c *kafkaClient, at place) {
	c.handled[at] = true
	switch next := &w.settled[at.lane]; {
	case at.offset == *next:
		*next++
	case at.offset > *next && !w.seeking:
		w.broken("%v came before offset %d was settled", at, *next)
	case at.offset < *next && w.orderly:
		w.broken("%v came twice with no fault", at)
	}
}

func (w *world) produce() {
	core, _ := w.Client(2, identity.Producer)
	producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, err error) {
		w.every(100*time.Millisecond, func() bool {
			number := w.Rand().Uint32N(lanes)
			if err == nil {
				_, _, err = p.Add(nil, []lane.Fields{statetest.Event(number, "pay")})
			}
			if err != nil {
				w.broken("the producer failed: %v", err)
			}
			w.produced[number]++
			return !w.calm
		})
	})
}

func (w *world) disturb() {
	g, c := w.gateways[w.Rand().IntN(len(w.gateways))], w.clients[w.Rand().IntN(len(w.clients))]
	switch fault := w.Rand().IntN(8); {
	case fault < 2 && len(w.clients) < 5:
		w.startClient()
	case fault < 4 && len(w.clients) > 1:
		w.clients = slices.DeleteFunc(w.clients, func(other *kafkaClient) bool { return other == c })
		if w.orderly || w.chance(0.5) {
			c.leaving = true
		} else {
			c.kill()
		}
	case w.orderly:
	case fault == 4:
		c.frozenUntil = w.Now().Add(w.upTo(15 * time.Second))
	case fault == 5 && g.process.Alive():
		g.process.Kill()
		w.After(w.upTo(2*time.Second), g.start)
	case fault == 6:
		w.Partition(g.process.Machine)
		w.After(w.upTo(6*time.Second), w.Heal)
	}
}

func simulate(t *testing.T, seed uint64) {
	// No stall rule moves a lane, so a consumer that is stuck stays so.
	keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Topics[0].Lanes, c.Groups[0].StallAge = lanes, int64(time.Hour) }).Cheap()
	w := &world{Cluster: brokertest.Start(t, keys, seed), t: t, orderly: seed%4 == 0, seeking: seed%4 >= 2, allowSkips: seed%4 == 3}
	for member := range wire.MemberID(1 + seed/4%2) {
		g := &gateway{world: w, member: member}
		g.start()
		w.gateways = append(w.gateways, g)
		g.startReader()
	}
	w.produce()
	w.startClient()
	w.every(1500*time.Millisecond, func() bool {
		if !w.calm {
			w.disturb()
		}
		return !w.calm
	})
	w.RunFor(storm)
	w.calm = true
	w.RunFor(time.Second)
	if !w.RunUntil(time.Minute, func() bool { return w.committed == w.produced }) || slices.Min(w.produced[:]) == 0 {
		for _, c := range w.clients {
			t.Logf("a client of kind %d has lanes %v", c.kind, slices.Sorted(maps.Keys(c.positions)))
		}
		w.broken("the lanes end at %v, and %v are committed", w.produced, w.committed)
	}
	if !w.seeking && w.settled != w.ends {
		w.broken("the lanes end at %v, and %v are settled", w.ends, w.settled)
	}
}

// A seed picks clients of each protocol, of which many share a client id, and a storm of faults. In the
// calm that follows, all must be committed. The simulator's list of planted bugs has some for this test.
func TestCommitsPassOnlyWhatWasSentAndNothingStalls(t *testing.T) {
	count := *seeds
	if testing.Short() {
		count = 4 // it starts no goroutine, so the race detector has nothing to find
	}
	for seed := range uint64(count) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed)
		})
	}
}
