package report

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

func withStores(t *testing.T, run *record.Run) *builder {
	s, err := scenario.Read("../../../scenarios/with-stores.toml", "warm_up=2s", "duration=12s")
	if err != nil {
		t.Fatal(err)
	}
	return &builder{Report: &Report{}, scenario: s, run: run}
}

func TestPhasesRankMembersAndWeighBundlesByTheirEvents(t *testing.T) {
	run := &record.Run{Traces: map[string][]record.Mark{}}
	mark := func(process string, m measure.Mark, at time.Duration) {
		run.Traces[process] = append(run.Traces[process], record.Mark{Mark: m, At: at})
	}
	// The second bundle has a tenth of the events, and takes ten times as long.
	for number, b := range []struct {
		events int64
		step   time.Duration
	}{{90, ms}, {10, 10 * ms}} {
		n := uint64(number)
		mark("relay-0", measure.BundleSent.OfBundle(1, n, b.events), time.Second)
		for member := range 7 {
			at := time.Second + time.Duration(member+1)*b.step
			mark(scenario.StoreName(member, 0), measure.BundleWritten.OfBundle(1, n, 0), at)
			mark(scenario.StoreName(member, 1), measure.BundleWritten.OfBundle(1, n, 0), at+time.Second) // a second copy
			mark(scenario.BrokerName(member), measure.BundleOrdered.OfBundle(1, n, int64(5+n)), at)
		}
		mark("load-0", measure.Mark{Point: measure.FrameArrived, Of: 2, Number: 5 + n}, time.Second) // not the last copy
		mark("load-0", measure.Mark{Point: measure.FrameArrived, Of: 3, Number: 5 + n, Value: 1}, time.Second+9*b.step)
	}
	b := withStores(t, run)
	at := func(n time.Duration) Spread { return Spread{Millis(n * ms), Millis(10 * n * ms)} }
	want := []Phase{{"written", at(4), at(5), at(7), "store-6-0", 1}, {Name: "delivered", Last: at(9)}}
	if b.addPhases(); !slices.Equal(b.Phases, want) {
		t.Errorf("got %+v", b.Phases)
	}
}

func TestAMachinesCoresAreDividedAmongItsWork(t *testing.T) {
	run := &record.Run{Hosts: map[string]string{"store-0-0": "a", "broker-0": "b", "relay-0": "b"}}
	for second := range time.Duration(16) {
		for name, each := range map[string]record.Usage{
			"store-0-0": {CPU: 1000 * ms, Kernel: 300 * ms}, "host-a": {Busy: 2500 * ms, Stolen: 500 * ms, Idle: 3000 * ms},
			"broker-0": {CPU: 200 * ms}, "relay-0": {CPU: 100 * ms}, "host-b": {Busy: 400 * ms},
		} {
			total := record.Usage{PID: 1, CPU: each.CPU * second, Kernel: each.Kernel * second, Busy: each.Busy * second, Stolen: each.Stolen * second, Idle: each.Idle * second}
			run.Notes = append(run.Notes, record.Note{At: second * time.Second, Server: name, Usage: &total})
		}
	}
	run.Notes = append(run.Notes, record.Note{Server: "store-0-0", Period: &record.Period{Busy: map[string]float64{"disk/bundles": 0.6, "loop/store": 0.9}}})
	b := withStores(t, run)
	want := []Machines{{Role: everyRole, Count: 1, Computing: 0.3, Others: 0.1}, {"store", 1, 0.7, 0.3, 1.5, 0.5, 3, 0.6, 0}}
	if b.addMachines(); !slices.Equal(b.Machines, want) {
		t.Errorf("got %+v", b.Machines)
	}
}
