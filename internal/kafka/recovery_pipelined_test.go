package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/tallytest"
)

// franz-go ignores the answers to the batches behind one that it must send again, and then sends them all again.
func TestAPlainProducerIsToldOfItsLossThoughItIgnoresTheAnswersBehindARetry(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	w := r.dial("bereft")
	wantOffset(t, w.settle("lost"), 0)
	r.duringOutage(func() {
		hasty := produceRequest(-1, 0, -1, "retried")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
	})

	backup.Recover()
	wantCode(t, w.settle("behind").ErrorCode, kerr.TopicAuthorizationFailed)
	wantCode(t, w.settle("retried").ErrorCode, kerr.TopicAuthorizationFailed)

	// The batch to retry may also have been on a connection that broke.
	must(0, w.Close())(t)
	w = r.dial("bereft")
	wantCode(t, w.settle("behind").ErrorCode, kerr.TopicAuthorizationFailed)
	wantCode(t, w.settle("retried").ErrorCode, kerr.TopicAuthorizationFailed)
}
