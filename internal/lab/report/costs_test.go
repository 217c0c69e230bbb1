package report

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

func TestCostsCoverEveryProcessFromTheWarmUpToTheEndOfTheLoad(t *testing.T) {
	s, err := scenario.Read("../../../scenarios/with-stores.toml", "warm_up=2s", "duration=12s")
	if err != nil {
		t.Fatal(err)
	}
	run := &record.Run{Loads: []*record.Load{{Name: "load-0", Role: "workers"}}}
	for second := range time.Duration(16) {
		for name, each := range map[string]record.Usage{
			"broker-0": {CPU: 10 * ms}, "store-0-0": {CPU: 20 * ms, Crossed: 1000}, "store-6-1": {CPU: 30 * ms}, "relay-0": {CPU: 5 * ms, Crossed: 5000},
			"load-0": {CPU: 40 * ms, Crossed: 2000}, "host-a": {CPU: time.Second, Stolen: 500 * ms}, "host-b": {},
		} {
			total := record.Usage{PID: 1, CPU: each.CPU * second, Stolen: each.Stolen * second, Crossed: each.Crossed * uint64(second)}
			run.Notes = append(run.Notes, record.Note{At: second * time.Second, Server: name, Usage: &total})
		}
	}
	b := &builder{Report: &Report{Group: Group{Rate: 1000}}, scenario: s, run: run, sent: record.Sent{Payload: 10_000}}
	b.addCosts()
	if want := map[string]float64{"broker": 10, "store": 50, "relay": 5, "workers": 40}; !maps.Equal(b.CPUByRole, want) || b.CPU != 105 {
		t.Errorf("%v µs, of which %v", b.CPU, b.CPUByRole)
	}
	if b.Crossed != 8 || b.CrossedByClients != 2 || b.Stolen != 0.5 || !slices.Equal(b.Hosts, []Host{{"a", Millis(5 * time.Second), 0.5}, {Name: "b"}}) {
		t.Errorf("got %+v", b.Costs)
	}
}
