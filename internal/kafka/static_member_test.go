package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

func TestReaderIsServedOnceALibrdkafkaConsumerThatNeverLeftHasOutlivedItsSession(t *testing.T) {
	wantCode(t, afterStaticMember(t, "confluent-kafka-python", "2.14.0-rdkafka-2.14.1").verdict(0), nil)
}

// It may be the consumer, which has dialled again and gets no heartbeat through. kafka-go asks for offsets then.
func TestLinkThatAsksForOffsetsAfterAConsumerHungUpGetsAnErrorAndNoRecord(t *testing.T) {
	w := afterStaticMember(t, "apache-kafka-java", "3.6.0")
	const earliest = -2
	w.listOffset(0, earliest)
	wantCode(t, w.verdict(0), kerr.TopicAuthorizationFailed)
}

// The gateway sees the same of a consumer whose connections broke, and of whose requests only the fetches get through.
func TestReaderIsServedAfterAnyStaticMemberHasClosed(t *testing.T) {
	known.Bug(t)
	wantCode(t, afterStaticMember(t, "apache-kafka-java", "3.6.0").verdict(0), nil)
}

// afterStaticMember returns a reader like a static member, which closes without a word, as a killed one does.
func afterStaticMember(t *testing.T, software, version string) *wire {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, tallylog.Event{})
	w, request := r.dialWith(software, version), joinRequest(group, "", topic, nil)
	request.InstanceID, request.SessionTimeoutMillis, request.Protocols[0].Name = new("static"), 1000, "range"
	w.joinForALane(request)
	must(0, w.Close())(t)
	return r.dial("p")
}
