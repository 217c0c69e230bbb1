package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// A client that hangs up on a late answer dials again, so each of its fetches is a first one.
func TestAConnectionsFirstFetchWaitsNoLongerThanItAsksTo(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.dial("other").fetch(0, 1, 0)
	r.duringOutage(func() {
		w := r.dial("c")
		w.send(&kmsg.FetchRequest{Version: 12, MaxWaitMillis: 100, Topics: []kmsg.FetchRequestTopic{
			{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{}}},
		}})
		must(0, w.SetReadDeadline(time.Now().Add(5*time.Second)))(t)
		if _, err := w.Read(make([]byte, 1)); err != nil {
			t.Errorf("it has no answer: %v", err)
		}
	})
}
