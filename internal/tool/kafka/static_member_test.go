package kafka_test

import (
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestReaderIsServedOnceALibrdkafkaConsumerThatNeverLeftHasOutlivedItsSession(t *testing.T) {
	readAfterStaticMember(t, "confluent-kafka-python", "2.14.0-rdkafka-2.14.1")
}

func TestReaderIsServedAfterAnyStaticMemberHasClosed(t *testing.T) {
	readAfterStaticMember(t, "apache-kafka-java", "3.6.0")
}

// A static member closes without a word, as a killed one does.
func readAfterStaticMember(t *testing.T, software, version string) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, tallylog.Event{})
	w, request := r.dialWith(software, version), joinRequest(group, "", topic, nil)
	request.InstanceID, request.SessionTimeoutMillis, request.Protocols[0].Name = new("static"), 1000, "range"
	w.joinForALane(request)
	must(0, w.Close())(t)
	wantCode(t, r.dial("p").verdict(0), nil)
}
