package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// After a restart, two consumers learn at different times that they must join again, and the
// later one goes on fetching until then. TOPIC_AUTHORIZATION_FAILED ends examples/kafka/payments.py.
func TestConsumerThatHasNotHeardOfARestartGetsNoFatalError(t *testing.T) {
	t.Parallel()
	for name, otherID := range map[string]string{"client ids of their own": "other", "the default client id": "rdkafka"} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1})
			r.fill(0, make([]tallylog.Event, 2)...)
			r.join("rdkafka", group)
			wantEpoch(t, r.dial("rdkafka").soon(0), "1") // handled, and not committed yet
			r.crash()

			r.join(otherID, group)
			later := r.dial("rdkafka")
			for range 3 {
				if _, code := later.fetch(1, 1, 200*time.Millisecond); code != 0 && !kerr.TypedErrorForCode(code).Retriable {
					t.Fatalf("a consumer that never sought got %v", kerr.ErrorForCode(code))
				}
			}
		})
	}
}
