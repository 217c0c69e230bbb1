//go:build kafkaclients

// The tag kafkaclients tests with other people's programs (gain not measured). It is off, since they
// must be installed. Turn it on after a change to the gateway. See journal/decisions/kafka.md.

package kafka_test

import (
	"encoding/json"
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
)

func TestKafkaJSSetAsDocumentedStoresKeylessRecordsOnceThroughKills(t *testing.T) {
	kafkaJSStoresOnce(t, "report", "8")
}

// It sends a retry to another partition, with that one's next sequence.
func TestKafkaJSThatNamesNoPartitionStoresKeylessRecordsOnceThroughKills(t *testing.T) {
	known.Race(t)
	kafkaJSStoresOnce(t, "report")
}

// It dates each retry anew, which is also how it sends an equal record after a send that failed.
func TestKafkaJSThatGivesNoTimestampHasNoSendFailThroughKills(t *testing.T) {
	known.Race(t)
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
