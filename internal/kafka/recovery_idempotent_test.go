package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

// insist sends a request until the answer is one that no client retries.
func (w *wire) insist(request *kmsg.ProduceRequest) (answer kmsg.ProduceResponseTopicPartition) {
	eventually(w, "there is an answer that no client retries", func() bool {
		answer = w.append(request)
		return !kerr.IsRetriable(kerr.ErrorForCode(answer.ErrorCode))
	})
	return answer
}

func TestARetryIsNotAcknowledgedFromAHistoryThatWasGivenUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "kept")), 0)
	backup := r.backUp()
	retried := inEpoch(0, 0, 1, "retried")
	wantOffset(t, w.insist(retried), 1)

	backup.Recover()
	// The gateway cannot know that its answer never arrived.
	wantCode(t, w.insist(retried).ErrorCode, kerr.TopicAuthorizationFailed)
	wantOffset(t, w.insist(retried), 1)
	r.wantStored("kept", "retried")
}

func TestANewEpochStoresAgainJustTheUnansweredRecordsThatARecoveryGaveUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 2}, quietly)
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "before")), 0)
	leaveUnanswered := func(sequence int32, value string) {
		r.duringOutage(func() {
			hasty := inEpoch(0, 0, sequence, value)
			hasty.TimeoutMillis = 1
			wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
		})
		eventually(t, "it is stored", func() bool { return len(r.stored()) == int(sequence)+1 })
	}
	leaveUnanswered(1, "kept")
	backup := r.backUp()
	leaveUnanswered(2, "lost")
	// The gateway has now heard that it is stored, or it would itself send it again.
	wantOffset(t, w.insist(inEpoch(0, 1, 0, "acknowledged")), 0)

	backup.Recover()
	backup.Send(topic, "another's")
	r.hearOfRecovery()
	wantCode(t, w.insist(inEpoch(1, 1, 0, "untold")).ErrorCode, kerr.TopicAuthorizationFailed)
	wantOffset(t, w.insist(inEpoch(1, 0, 0, "kept")), 1)
	wantOffset(t, w.insist(inEpoch(1, 0, 1, "lost")), 3)
	r.wantStored("before", "kept", "another's", "lost")
}

func TestOnlyTheIdempotentProducersThatLostRecordsAreToldThoughTheyHungUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 2}, quietly)
	const kept, bereft = 7, 8
	w := r.dial("p")
	wantOffset(t, w.insist(produceRequest(kept, 0, 0, "kept")), 0)
	backup := r.backUp()
	wantOffset(t, w.insist(produceRequest(bereft, 0, 0, "lost")), 1)
	must(0, w.Close())(t)
	eventually(t, "the gateway has seen the connection close", func() bool { return r.gateway.Connections() == 0 })

	backup.Recover()
	w = r.dial("p")
	wantOffset(t, w.insist(produceRequest(kept, 0, 1, "next")), 1)
	wantCode(t, w.insist(produceRequest(bereft, 1, 0, "untold")).ErrorCode, kerr.TopicAuthorizationFailed)
	wantOffset(t, w.insist(produceRequest(bereft, 1, 0, "told")), 0)
}

func TestAProducerIsToldOfItsLossThoughTheFirstRefusalNeverArrives(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	w := r.dial("bereft")
	wantOffset(t, w.settle("lost"), 0)

	backup.Recover()
	w.settle("untold") // stands for an answer that is lost with its connection
	must(0, w.Close())(t)
	if r.dial("bereft").settle("untold").ErrorCode != kerr.TopicAuthorizationFailed.Code {
		t.Error("the producer whose record was given up is not told")
	}
}

func TestAnIdempotentProducerIsToldOfItsLossOnEachConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	wantOffset(t, r.dial("p").insist(inEpoch(0, 0, 0, "lost")), 0)

	backup.Recover()
	r.hearOfRecovery()
	for range 2 {
		wantCode(t, r.dial("p").insist(inEpoch(1, 0, 0, "untold")).ErrorCode, kerr.TopicAuthorizationFailed)
	}
	wantOffset(t, r.dial("p").insist(produceRequest(99, 0, 0, "a new producer's")), 0)
}

// franz-go ignores the answers to the batches behind one that it must send again.
func TestAProducerIsNotToldOfItsLossBehindABatchThatItMustRetry(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "lost")), 0)
	r.duringOutage(func() {
		hasty := inEpoch(0, 0, 1, "retried")
		hasty.TimeoutMillis = 1
		wantCode(t, w.append(hasty).ErrorCode, kerr.RequestTimedOut)
	})

	backup.Recover()
	ask[*kmsg.MetadataResponse](w, &kmsg.MetadataRequest{Version: 9})
	eventually(t, "the batch behind it is refused", func() bool {
		return w.append(inEpoch(0, 0, 2, "behind")).ErrorCode != kerr.RequestTimedOut.Code
	})
	wantCode(t, w.insist(inEpoch(0, 0, 1, "retried")).ErrorCode, kerr.TopicAuthorizationFailed)
}

// The batch that franz-go must send again was on a connection that broke, and the one behind it is the first on the next.
func TestAProducerIsToldOfItsLossThoughItIgnoresTheAnswerBehindABatchOfABrokenConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	wantOffset(t, r.dial("p").insist(inEpoch(0, 0, 0, "lost")), 0)

	backup.Recover()
	w := r.dial("p")
	wantCode(t, w.insist(inEpoch(0, 0, 2, "behind")).ErrorCode, kerr.TopicAuthorizationFailed)
	wantCode(t, w.insist(inEpoch(0, 0, 1, "retried")).ErrorCode, kerr.TopicAuthorizationFailed)
	wantOffset(t, w.insist(inEpoch(1, 0, 0, "told")), 0)
}

// KafkaJS shows only an answer's first error, and sends the whole request again if that one is retriable.
func TestAProducerIsToldOfItsLossAgainIfAnotherErrorCameFirstInTheAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	backup := r.backUp()
	w := r.dial("p")
	wantOffset(t, w.insist(inEpoch(0, 0, 0, "lost")), 0)

	backup.Recover()
	both := inEpoch(0, 1, 0, "in no lane")
	both.Topics = append(both.Topics, inEpoch(1, 0, 0, "untold").Topics...)
	wantOffset(t, r.dial("other").settle("new"), 0)
	answer := ask[*kmsg.ProduceResponse](w, both)
	wantCode(t, answer.Topics[0].Partitions[0].ErrorCode, kerr.UnknownTopicOrPartition)
	wantCode(t, answer.Topics[1].Partitions[0].ErrorCode, kerr.TopicAuthorizationFailed)
	wantCode(t, w.insist(inEpoch(1, 0, 0, "untold")).ErrorCode, kerr.TopicAuthorizationFailed)
	wantOffset(t, w.insist(inEpoch(1, 0, 0, "told")), 1)
}

// hearOfRecovery returns once the gateway has. Until then it may store a batch that it will go on to refuse.
func (r *rig) hearOfRecovery() {
	eventually(r, "the gateway has heard of the recovery", func() bool {
		_, _ = r.config.Clients.Any().DescribeCluster(r.Context()) // it is asked again
		return r.config.Clients.Recovery() > 0
	})
}
