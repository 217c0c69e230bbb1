package kafka_test

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// dialWith names the client's library, as most do first.
func (r *rig) dialWith(software, version string) *wire {
	w := r.dial("p")
	ask[*kmsg.ApiVersionsResponse](w, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: version})
	return w
}

// sarama 1.45 and 1.46 can put records that are not numbered in a row in one batch, which carries only its first one's sequence.
func TestEqualPaymentsThatSaramaSendsUnderStoredSequencesAreNotAcknowledged(t *testing.T) {
	t.Parallel()
	type batch struct{ sequence, count int32 }
	for name, trace := range map[string]struct {
		stored []batch
		next   batch
	}{
		"1.45 after one cut":  {[]batch{{0, 521}}, batch{519, 93}},
		"1.46 after two cuts": {[]batch{{0, 495}, {495, 57}, {552, 125}}, batch{495, 206}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			w := r.dialWith("sarama", "dev")
			payments := func(b batch) *kmsg.ProduceRequest {
				return inEpoch(0, 0, b.sequence, slices.Repeat([]string{"pay 10"}, int(b.count))...)
			}
			var acknowledged []string
			for _, b := range trace.stored {
				wantOffset(t, w.append(dated(10, payments(b))), int64(b.sequence))
				acknowledged = append(acknowledged, slices.Repeat([]string{"pay 10"}, int(b.count))...)
			}
			wantCode(t, w.insist(dated(11, payments(trace.next))).ErrorCode, kerr.UnknownServerError)
			r.wantStored(acknowledged...)
		})
	}
}

// After a broken connection, sarama 1.45 and 1.46 date anew the records to which the program gave no timestamp.
func TestRetryThatSaramaDatesAnewGetsItsOffsetUntilASendHasFailed(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dialWith("sarama", "dev")
	wantOffset(t, w.append(dated(8, inEpoch(0, 0, 0, "first"))), 0)
	wantOffset(t, w.append(dated(10, inEpoch(0, 0, 1, "pay 10"))), 1) // this answer is lost
	wantOffset(t, r.dialWith("sarama", "dev").append(dated(11, inEpoch(0, 0, 1, "pay 10"))), 1)
	r.crash()
	wantOffset(t, r.dial("sarama").insist(dated(12, inEpoch(0, 0, 1, "pay 10"))), 1)
	r.wantStored("first", "pay 10")
}

func TestSaramaHasOtherDatesRefusedUnderAStoredSequenceInEveryEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dialWith("sarama", "dev")
	wantOffset(t, w.append(dated(8, inEpoch(0, 0, 0, "first"))), 0)
	wantCode(t, w.append(dated(9, inEpoch(0, 0, 0, "first"))).ErrorCode, kerr.UnknownServerError)
	wantOffset(t, w.append(dated(10, inEpoch(0, 0, 1, "pay 10"))), 1)
	r.crash()
	w = r.dialWith("sarama", "dev")
	wantOffset(t, w.insist(dated(10, inEpoch(0, 0, 1, "pay 10"))), 1)
	wantCode(t, w.append(dated(13, inEpoch(0, 0, 1, "pay 10"))).ErrorCode, kerr.UnknownServerError)
	wantCode(t, w.append(dated(13, inEpoch(0, 0, 1, "pay 20"))).ErrorCode, kerr.OutOfOrderSequenceNumber)
	wantOffset(t, w.append(dated(14, inEpoch(1, 0, 0, "pay 30"))), 2)
	wantOffset(t, w.append(dated(15, inEpoch(1, 0, 1, "pay 40"))), 3)
	wantCode(t, w.append(dated(16, inEpoch(1, 0, 1, "pay 40"))).ErrorCode, kerr.UnknownServerError)
	r.wantStored("first", "pay 10", "pay 30", "pay 40")
}

func TestRetryThatSaramaDatesAnewInANewEpochIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	wantOffset(t, r.dialWith("sarama", "dev").append(inVersion(7, dated(10, inEpoch(0, 0, 0, "pay 10")))), 0) // this answer is lost
	w := r.dialWith("sarama", "dev")
	wantCode(t, w.append(inVersion(7, dated(11, inEpoch(1, 0, 0, "pay 10")))).ErrorCode, kerr.UnknownServerError)
	wantOffset(t, w.append(inVersion(7, dated(12, inEpoch(2, 0, 0, "pay 10")))), 1)
}

// sarama 1.46 can send a later record before it retries an earlier one.
func TestRetryThatSaramaDatesAnewInANewEpochIsNotStoredAgainBehindANewRecordOfItsConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	wantOffset(t, r.dialWith("sarama", "dev").append(inVersion(7, dated(10, inEpoch(0, 0, 0, "pay 10")))), 0) // this answer is lost
	w := r.dialWith("sarama", "dev")
	wantOffset(t, w.append(inVersion(7, dated(11, inEpoch(0, 0, 1, "pay 20")))), 1)
	wantCode(t, w.append(inVersion(7, dated(12, inEpoch(1, 0, 0, "pay 10")))).ErrorCode, kerr.UnknownServerError)
	r.wantStored("pay 10", "pay 20")
}

func inVersion(version int16, request *kmsg.ProduceRequest) *kmsg.ProduceRequest {
	request.Version = version
	return request
}

// afterAFailedSend stores a payment and restarts the gateway. It returns the answer to an equal, later one in the client's next epoch.
func afterAFailedSend(t *testing.T, produceVersion int16, dial func(*rig) *wire) kmsg.ProduceResponseTopicPartition {
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	wantOffset(t, dial(r).append(inVersion(produceVersion, dated(10, inEpoch(0, 0, 0, "pay 10")))), 0)
	r.crash()
	return dial(r).insist(inVersion(produceVersion, dated(11, inEpoch(1, 0, 0, "pay 10"))))
}

func saramaOf(version string) func(*rig) *wire {
	return func(r *rig) *wire { return r.dialWith("sarama", version) }
}

func TestSaramaThatKeepsARetrysDatesHasNoLaterRecordRefusedInANewEpoch(t *testing.T) {
	t.Parallel()
	wantOffset(t, afterAFailedSend(t, 8, saramaOf("v1.50.3")), 1)
}

func TestLibrdkafkaHasNoLaterRecordRefusedInANewEpoch(t *testing.T) {
	t.Parallel()
	wantOffset(t, afterAFailedSend(t, 7, func(r *rig) *wire { return r.dialWith("librdkafka", "2.0.2") }), 1)
}

// Versions up to 1.46 give the program's version for their own.
func TestRetryThatSaramaDatesAnewIsNotStoredAgainThoughItsProgramHasTheVersionOfALaterSarama(t *testing.T) {
	t.Parallel()
	wantCode(t, afterAFailedSend(t, 7, saramaOf("v1.62.0")).ErrorCode, kerr.UnknownServerError)
}

// By default, 1.45 names itself only in its client id, which most programs change.
func TestRetryThatSaramaDatesAnewIsNotStoredAgainThoughItGivesNoName(t *testing.T) {
	t.Parallel()
	wantCode(t, afterAFailedSend(t, 7, func(r *rig) *wire { return r.dial("p") }).ErrorCode, kerr.UnknownServerError)
}

// Its request is the very one of a retry that was dated anew.
func TestOlderSaramaHasNoLaterRecordRefusedInANewEpoch(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	wantOffset(t, afterAFailedSend(t, 7, saramaOf("dev")), 1)
}
