package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAProducerIsToldOfTheLossOfRecordsThatWereAcknowledgedWithNoOffsets(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "kept")), 0)
	r.fill(0, tallylog.Event{})
	backup := r.backUp()
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "kept", "lost")), -2)

	backup.Recover()
	wantCode(t, w.insist(inEpoch(1, 0, 0, "untold")).ErrorCode, kerr.TopicAuthorizationFailed)
}
