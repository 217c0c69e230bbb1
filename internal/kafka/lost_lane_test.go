package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/tallytest"
)

// librdkafka commits before it lets go of a lane, and retries STALE_MEMBER_EPOCH for its whole session timeout.
func TestLibrdkafkaIsNotToldToRetryACommitOfALaneThatItHasLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.join("owner", group)
	c := &classic{wire: r.dialWith("confluent-kafka-python", "2.14.0-rdkafka-2.14.1"), group: group, id: "m"}
	wantCode(t, c.awaitJoin(), nil)
	wantCode(t, c.commit(1), kerr.RebalanceInProgress)
}
