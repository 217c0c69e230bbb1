package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

func TestAnAnswerThatWaitsThroughARecoveryAcknowledgesJustWhatIsInTheLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w, witness := r.dial("p"), r.dial("witness")
	w.greet()
	store := func(value string, offset int64) {
		w.send(produceRequest(-1, 0, -1, value))
		eventually(t, "it is stored", func() bool { return int64(len(r.stored())) > offset })
		// They share a session, so the gateway has then heard of both.
		wantOffset(t, witness.settle("witness's"), offset+1)
	}
	release := r.answers.holdNext()
	defer release()
	w.send(&kmsg.ApiVersionsRequest{Version: 3})
	store("kept", 0)
	backup := r.backUp()
	store("lost", 2)

	backup.Recover()
	wantOffset(t, r.dial("other").settle("another's"), 2)
	release()
	must(w.frame())(t)
	wantOffset(t, w.nextAnswer(), 0)
	wantCode(t, w.nextAnswer().ErrorCode, kerr.RequestTimedOut)
	wantOffset(t, w.settle("lost"), 3)
}

func TestAPlainBatchThatWaitsThroughARecoveryAndIsStoredAfterItIsNotToBeRetried(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.settle("before"), 0)
	backup := r.backUp()
	for member := range 4 {
		must(0, r.cluster.StopBroker(member))(t)
	}
	w.send(produceRequest(-1, 0, -1, "waiting"))

	backup.Recover()
	wantOffset(t, w.nextAnswer(), 1)
	wantOffset(t, w.settle("after"), 2)
}

// nextAnswer is for a produce request of one batch.
func (w *wire) nextAnswer() kmsg.ProduceResponseTopicPartition {
	response := &kmsg.ProduceResponse{Version: 9}
	w.receive(response)
	return response.Topics[0].Partitions[0]
}

// It may be the producer's last, so no later batch can be counted on to get the report.
func TestABatchThatWaitsThroughARecoveryIsNotAcknowledgedBehindALostRecord(t *testing.T) {
	t.Parallel()
	const ofAnotherStripe = 127
	r := newRig(t, tallytest.Config{Lanes: ofAnotherStripe + 1}, quietly)
	backup := r.backUp()
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "lost")), 0)
	for member := range 4 {
		must(0, r.cluster.StopBroker(member))(t)
	}
	last := inEpoch(0, ofAnotherStripe, 0, "last")
	w.send(last)

	backup.Recover()
	answer := w.nextAnswer()
	if kerr.IsRetriable(kerr.ErrorForCode(answer.ErrorCode)) {
		answer = w.insist(last)
	}
	wantCode(t, answer.ErrorCode, kerr.TopicAuthorizationFailed)
}
