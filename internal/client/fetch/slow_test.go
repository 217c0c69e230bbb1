package fetch

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// slow freezes brokers for a part of every period, at phases that are spread evenly. Sources that stop together could not be told from a slow cluster.
func (r *rig) slow(frozen, period time.Duration, ids ...wire.Seat) {
	for i, id := range ids {
		p := r.brokers[id].process
		var freeze func()
		freeze = func() {
			p.Freeze()
			r.world.After(frozen, p.Thaw)
			r.world.After(period, freeze)
		}
		r.world.After(period*time.Duration(i)/time.Duration(len(ids)), freeze)
	}
}

// eachSlowness gives a worker for each broker, and then makes some brokers slow in several ways.
func eachSlowness(t *testing.T, slow []wire.Seat, test func(t *testing.T, r *rig)) {
	for _, way := range [][2]time.Duration{{75 * ms, 100 * ms}, {60 * ms, 400 * ms}, {15 * ms, 20 * ms}} {
		t.Run(fmt.Sprint(way), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, setup{})
			for id := range wire.WorkerID(brokers) {
				r.consume(id+1, 0).paced = true
			}
			r.flow(200*ms, 0)
			r.slow(way[0], way[1], slow...)
			test(t, r)
		})
	}
}

func TestSourcesThatAreMerelySlowAreLeftInSeconds(t *testing.T) {
	slow := []wire.Seat{1, 2, 3}
	eachSlowness(t, slow, func(_ *testing.T, r *rig) {
		r.flow(5*time.Second, 0)
		for _, c := range r.consumers {
			c.mustAvoid(slow...)
		}
	})
}

func TestWorkersDoNotChurnWhenEverySourceIsSlow(t *testing.T) {
	eachSlowness(t, everyBroker, func(t *testing.T, r *rig) {
		r.flow(5*time.Second, 0)
		for _, c := range r.consumers {
			if c.started() >= brokers || len(c.active) > c.cluster().Quorum() {
				t.Errorf("a worker added %d sources, and has %v", c.added(), c.sourceIDs())
			}
		}
	})
}

func TestLiarsThatSendEarlyHaveEachOtherBrokerTriedOnlyOnce(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	for range 100 {
		for _, honest := range []int{0, 3, 4, 5, 6} {
			r.brokers[honest].lateUntil = r.world.Now().Add(15 * ms)
		}
		r.flow(100*ms, 0)
	}
	if c.mustHaveWaitedAtMost(20 * ms); c.added() > 4 {
		t.Fatalf("%d sources were added", c.added())
	}
}
