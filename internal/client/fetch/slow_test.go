package fetch

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// A phasing says when in a period the ith of so many brokers freezes.
type phasing func(r *rig, period time.Duration, i, count int) time.Duration

func drawn(r *rig, period time.Duration, _, _ int) time.Duration {
	return time.Duration(r.world.Rand().Int64N(int64(period)))
}

func inTurn(_ *rig, period time.Duration, i, count int) time.Duration {
	return period * time.Duration(i) / time.Duration(count)
}

// slow freezes brokers for a part of every period.
func (r *rig) slow(frozen, period time.Duration, phase phasing, ids ...wire.Seat) {
	for i, id := range ids {
		p := r.brokers[id].process
		var freeze func()
		freeze = func() {
			p.Freeze()
			r.world.After(frozen, p.Thaw)
			r.world.After(period, freeze)
		}
		r.world.After(phase(r, period, i, len(ids)), freeze)
	}
}

// A slowness is how long a broker is frozen, and in what period.
type slowness [2]time.Duration

var mostlyFrozen, oftenFrozen, stuttering = slowness{75 * ms, 100 * ms}, slowness{60 * ms, 400 * ms}, slowness{15 * ms, 20 * ms}

// eachSlowness gives a worker for each broker, and then makes some brokers slow in each way.
func eachSlowness(t *testing.T, slow []wire.Seat, phase phasing, test func(t *testing.T, r *rig), ways ...slowness) {
	for _, way := range ways {
		t.Run(fmt.Sprint(way), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, setup{})
			for id := range wire.WorkerID(brokers) {
				r.consume(id+1, 0).paced = true
			}
			r.flow(200*ms, 0)
			r.slow(way[0], way[1], phase, slow...)
			test(t, r)
		})
	}
}

var threeBrokers = []wire.Seat{1, 2, 3}

func leaveTheThree(_ *testing.T, r *rig) {
	r.flow(5*time.Second, 0)
	for _, c := range r.consumers {
		c.mustAvoid(threeBrokers...)
	}
}

func TestSourcesThatAreMerelySlowAreLeftInSeconds(t *testing.T) {
	eachSlowness(t, threeBrokers, drawn, leaveTheThree, mostlyFrozen, oftenFrozen)
	eachSlowness(t, threeBrokers, inTurn, leaveTheThree, stuttering)
}

// It passes if the phases that are drawn lie apart.
func TestSourcesThatStutterTogetherAreLeftInSeconds(t *testing.T) {
	known.Race(t)
	eachSlowness(t, threeBrokers, drawn, leaveTheThree, stuttering)
}

func doNotChurn(t *testing.T, r *rig) {
	r.flow(5*time.Second, 0)
	for _, c := range r.consumers {
		if c.added() >= brokers || len(c.active) > c.cluster().Quorum() {
			t.Errorf("a worker added %d sources, and has %v", c.added(), c.sourceIDs())
		}
	}
}

func TestWorkersDoNotChurnWhenEverySourceIsSlow(t *testing.T) {
	eachSlowness(t, everyBroker, drawn, doNotChurn, mostlyFrozen, stuttering)
}

func TestWorkersDoNotChurnWhenEverySourcePausesOften(t *testing.T) {
	known.Bug(t)
	eachSlowness(t, everyBroker, drawn, doNotChurn, oftenFrozen)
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
