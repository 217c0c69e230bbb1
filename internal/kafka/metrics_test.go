package kafka_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyway/tallylog/tallytest"
)

// metric takes a name with no prefix, followed by its labels' values.
func (r *rig) metric(wanted string) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(r.gateway.Metrics())
	for _, family := range must(registry.Gather())(r) {
		for _, m := range family.Metric {
			name := strings.TrimPrefix(family.GetName(), "tallylog_kafka_")
			for _, label := range m.Label {
				name += " " + label.GetValue()
			}
			if name == wanted {
				return m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return 0
}

func TestMetricsCountWhatClientsDo(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	c := r.join("c", group)
	c.produce(-1, 0, -1, "a", "b")
	c.one(0)
	c.commit(2)
	for name, want := range map[string]float64{
		"connections": 1, "consumers": 1, "received_records_total": 2, "served_records_total": 1,
		"requests_total Produce": 1, "errors_total POLICY_VIOLATION": 1,
	} {
		if got := r.metric(name); got != want {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}

func TestGatewayIsReadyOnlyWhileTheClusterAnswers(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
	if r.gateway.Problem() == "" {
		t.Error("it is ready without a quorum")
	}
	r.cluster.StartBroker(2)
	eventually(t, "it is ready", func() bool { return r.gateway.Problem() == "" })
}
