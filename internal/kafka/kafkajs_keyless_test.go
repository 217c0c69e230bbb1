//go:build kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

package kafka_test

import (
	"encoding/json"
	"testing"
)

func TestKafkaJSSetAsDocumentedStoresKeylessRecordsOnceThroughKills(t *testing.T) {
	kafkaJSStoresOnce(t, "report", "8")
}

// It dates each retry anew.
func TestKafkaJSThatGivesNoTimestampHasNoSendFailThroughKills(t *testing.T) {
	kafkaJSStoresOnce(t, "report", "8", "undated")
}

func kafkaJSStoresOnce(t *testing.T, args ...string) {
	throughKills(t, promise{once: true, noErrors: true}, func(r *rig, payments <-chan payment, report report) {
		reported := make(chan struct{}, 1)
		p := reporting(r, r.kafkaJS(args...), func(p payment, lane int32, offset int64, err error) {
			report(p, lane, offset, err)
			reported <- struct{}{}
		})
		for payment := range payments {
			_ = json.NewEncoder(p.input).Encode(payment) // finish reports a client that died
			select {
			case <-reported:
			case <-r.Context().Done():
			}
		}
		p.finish(r)
	})
}
