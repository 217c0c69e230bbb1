package kafka_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/lab/madeup"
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
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		c := r.join("c", group)
		c.produce(-1, 0, -1, "a", "b")
		c.one(0)
		c.commit(2)
		for name, want := range map[string]float64{
			"connections": 1, "consumers": 1, "received_records_total": 2, "served_records_total": 1,
			"requests_total Produce": 1, "errors_total REBALANCE_IN_PROGRESS": 1,
		} {
			if got := r.metric(name); got != want {
				t.Errorf("%s is %v, want %v", name, got, want)
			}
		}
	})
}

func TestGatewayIsReadyOnlyWhileTheClusterAnswers(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{})
		must(0, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))(t)
		if r.gateway.Problem() == "" {
			t.Error("it is ready without a quorum")
		}
		r.cluster.StartBroker(2)
		eventually(t, "it is ready", func() bool { return r.gateway.Problem() == "" })
	})
}

// A request for all topics has nowhere to put an error, so the gateway must hang up or wait.
func TestGatewayThatStartsInAnOutageDoesNotSayThatThereAreNoTopics(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{}, func(r *rig) { r.config.Timeout = time.Second })
		must(0, r.cluster.StopBroker(2))(t)
		must(0, r.cluster.StopBroker(3))(t)
		w, request := r.dial("c"), &kmsg.MetadataRequest{Version: 8}
		w.send(request)
		frame, err := w.frame()
		if err != nil {
			return
		}
		answer := request.ResponseKind().(*kmsg.MetadataResponse)
		if must(0, answer.ReadFrom(frame[4:]))(t); len(answer.Topics) == 0 {
			t.Errorf("the answer lists %d brokers and no topic, and has no error", len(answer.Brokers))
		}
	})
}
