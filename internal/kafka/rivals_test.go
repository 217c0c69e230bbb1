package kafka_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// undated makes KafkaJS's requests for a program that gives no timestamps.
type undated struct{ millis int64 }

func (u *undated) request(lane, sequence int32, values ...string) *kmsg.ProduceRequest {
	u.millis++
	return likeKafkaJS(dated(time.Now().UnixMilli()+u.millis, inEpoch(0, lane, sequence, values...)))
}

// KafkaJS gives a failed send's sequences to its next records.
func TestPaymentThatFollowsAFailedOneUnderItsSequenceIsStored(t *testing.T) {
	for _, key := range []string{"", "k:"} {
		madeup.Run(t, key, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			wantOffset(t, r.dial("p").append(likeKafkaJS(dated(10, inEpoch(0, 0, 0, key+"pay 1")))), 0)
			wantOffset(t, r.dial("p").insist(likeKafkaJS(dated(11, inEpoch(0, 0, 0, key+"pay 2")))), 1)
		})
	}
}

func TestOnlyTheSendWhoseAnswerWasLostFails(t *testing.T) {
	for _, key := range []string{"", "k:"} {
		madeup.Run(t, key, func(t *testing.T) {
			r, u := newRig(t, tallytest.Config{Lanes: 1}, quietly), new(undated)
			r.dial("p").append(u.request(0, 0, key+"a"))
			r.crash()
			w := r.dial("p")
			wantCode(t, w.append(u.request(0, 0, key+"a")).ErrorCode, kerr.UnknownServerError)
			wantOffset(t, w.append(u.request(0, 0, key+"b", key+"c")), 1)
			wantOffset(t, w.append(u.request(0, 2, key+"d")), 3)
			r.wantLane("a", "b", "c", "d")
		})
	}
}

func TestARetryThatItsProgramsOtherSendsHaveOvertakenIsNotStoredAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, u, key := newRig(t, tallytest.Config{Lanes: 1}, quietly), new(undated), keyIn(1, 2)
		r.dial("p").append(u.request(0, 0, key+"a"))
		for sequence := range int32(2 * batch.KeptRuns) {
			wantOffset(t, r.dial("p").insist(u.request(0, sequence, key+fmt.Sprint(sequence))), 1+int64(sequence))
		}
		r.crash()
		wantCode(t, r.dial("p").insist(u.request(0, 2*batch.KeptRuns, key+"a")).ErrorCode, kerr.UnknownServerError)
		r.propose(tallylog.SplitTopic(topic, 2))
		wantCode(t, r.dial("p").insist(u.request(1, 0, key+"a")).ErrorCode, kerr.UnknownServerError)
	})
}

func TestALateRequestOfAConnectionThatWasLeftLandsBehindNoLaterRecord(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, u := newRig(t, tallytest.Config{Lanes: 1}, quietly), new(undated)
		left, tries := r.dial("p"), []*kmsg.ProduceRequest{u.request(0, 0, "k:failed"), u.request(0, 0, "k:failed")}
		wantOffset(t, r.dial("p").append(u.request(0, 0, "k:later")), 0)
		for _, try := range tries {
			left.send(try)
		}
		for range tries {
			must(left.frame())(t)
		}
		r.wantLane("later")
	})
}

func TestNeitherRivalIsAcknowledgedOrStoredAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, u := newRig(t, tallytest.Config{Lanes: 1}, quietly), new(undated)
		first := u.request(0, 0, "k:a")
		r.dial("p").append(first)
		r.dial("p").insist(u.request(0, 0, "k:b", "k:c"))
		w := r.dial("p")
		for _, repeat := range []*kmsg.ProduceRequest{first, u.request(0, 1, "k:b", "k:c"), u.request(0, 2, "k:a")} {
			wantCode(t, w.append(repeat).ErrorCode, kerr.UnknownServerError)
		}
		wantOffset(t, w.append(u.request(0, 2, "k:d")), 3)
		r.wantLane("a", "b", "c", "d")
	})
}

func TestARequestWithAKeylessRecordThatARetryCouldDealOtherwiseIsRefusedWhole(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		r, u := newRig(t, tallytest.Config{Lanes: 3}, log.instead), new(undated)
		w, key := r.dial("p"), keyIn(0, 3)
		for _, answer := range ask[*kmsg.ProduceResponse](w, together(u.request(0, 0, key+"a"), u.request(1, 0, "b"))).Topics[0].Partitions {
			wantCode(t, answer.ErrorCode, kerr.InvalidRecord)
		}
		wantOffset(t, w.append(u.request(0, 0, key+"keyed")), 0)
		wantOffset(t, w.append(likeKafkaJS(produceRequest(-1, 1, -1, "not idempotent"))), 0)
		wantOffset(t, w.produce(8, 2, 0, "another client"), 0)
		if r.wantStored("keyed", "not idempotent", "another client"); !log.has("Give each record a key") {
			t.Error("the log does not say why")
		}
	})
}

func TestAKeylessRetryAfterASplitOfOneLaneIsNeitherStoredNorCalledUnstored(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, u := newRig(t, tallytest.Config{Lanes: 1}, quietly), new(undated)
		wantOffset(t, r.dial("p").append(u.request(0, 0, "a")), 0)
		r.propose(tallylog.SplitTopic(topic, 2))
		wantCode(t, r.beside().dial("p").append(u.request(1, 0, "a")).ErrorCode, kerr.UnknownServerError)
		r.wantStored("a")
	})
}

func TestAProducerIsRefusedBeforeAnyRivalIsForgotten(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, u := newRig(t, tallytest.Config{Lanes: 1}, quietly), new(undated)
		for sequence := range int32(batch.MaxRivals/2 + 1) {
			wantCode(t, r.dial("p").append(u.request(0, sequence, fmt.Sprint("k:lost ", sequence))).ErrorCode, nil)
			if code := r.dial("p").insist(u.request(0, sequence, fmt.Sprint("k:", sequence))).ErrorCode; (code == 0) != (sequence < batch.MaxRivals/2) {
				t.Errorf("rival %d got %v", sequence, kerr.ErrorForCode(code))
			}
		}
	})
}

func TestARivalAndANewPartitionsFirstBatchAreStoredTogether(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, u, stays, moves := newRig(t, tallytest.Config{Lanes: 1}, quietly), new(undated), keyIn(0, 2), keyIn(1, 2)
		r.dial("p").append(u.request(0, 0, stays+"a", moves+"b"))
		r.propose(tallylog.SplitTopic(topic, 2))
		wantOffset(t, r.beside().dial("p").insist(together(u.request(1, 0, moves+"d"), u.request(0, 0, stays+"c"))), 0)
		r.wantStored("a", "b", "c", "d")
	})
}

func TestASendThatIsPutOffAtASplitIsPutOffWhole(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, u := newRig(t, tallytest.Config{Lanes: 2}, quietly), new(undated)
		r.propose(tallylog.SplitTopic(topic, 4))
		w := r.beside().dial("p")
		wantOffset(t, w.append(u.request(0, 0, keyIn(2, 4)+"a")), -1)
		for _, want := range []error{kerr.NotEnoughReplicas, nil} {
			wantCode(t, w.append(together(u.request(1, 0, keyIn(1, 4)+"b"), u.request(2, 0, keyIn(2, 4)+"c"))).ErrorCode, want)
			time.Sleep(time.Second)
		}
		r.wantStored("a", "b", "c")
	})
}
