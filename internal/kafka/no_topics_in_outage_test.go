package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

// A request for all topics has nowhere to put an error, so the gateway must hang up or wait.
func TestGatewayThatStartsInAnOutageDoesNotSayThatThereAreNoTopics(t *testing.T) {
	t.Parallel()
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
}
