//go:build kafkaclients

package kafka_test

import (
	"encoding/json"
	"testing"
)

func TestKafkaJSSetAsDocumentedStoresKeylessRecordsOnceThroughKills(t *testing.T) {
	throughKills(t, promise{once: true, noErrors: true}, func(r *rig, payments <-chan payment, report report) {
		reported := make(chan struct{}, 1)
		p := reporting(r, r.kafkaJS("report", "8"), func(p payment, lane int32, offset int64, err error) {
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
