package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

// Taken for an unknown client, such a producer had its new records refused after one had expired.
func TestABindingOfLibrdkafkaThatGivesOnlyItsOwnNameIsKnown(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	w := r.dial("p")
	ask[*kmsg.ApiVersionsResponse](w, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "confluent-kafka-go", ClientSoftwareVersion: "2.3.0"})
	for epoch := range uint16(3) {
		wantOffset(t, w.append(inEpoch(epoch, 0, 0, "pay 10")), int64(epoch))
	}
}

func TestAiokafkaIsKnownToKeepItsDates(t *testing.T) {
	t.Parallel()
	wantOffset(t, afterAFailedSend(t, 7, func(r *rig) *wire { return r.dial("aiokafka-producer-1") }), 1)
}
