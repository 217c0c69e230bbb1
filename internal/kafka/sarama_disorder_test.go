package kafka_test

// The AsyncProducer of sarama before 1.48 sends such batches after a broken connection. Any client could send them in good faith.

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

func TestBatchThatOlderSaramaBuildsOutOfOrderIsNotStoredSo(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	answer := r.dialWith("sarama", "dev").append(inVersion(7, inEpoch(0, 0, 0, "first", "third", "second")))
	if answer.ErrorCode == 0 && string(r.stored()[1].Value) != "second" {
		t.Error("the third record was stored before the second")
	}
}

// It keeps a record's sequence in a later epoch, where another record has that too.
func TestEqualRecordsThatOlderSaramaGivesOneSequenceAreNotAcknowledgedAsOne(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	payment := inVersion(7, dated(10, inEpoch(680, 0, 0, "pay 10")))
	wantOffset(t, r.dialWith("sarama", "dev").append(payment), 0)
	if r.dialWith("sarama", "dev").append(payment).ErrorCode == 0 {
		r.wantStored("pay 10", "pay 10")
	}
}

func TestRecordThatOlderSaramaRetriesBehindANewOneOfALaterEpochIsNotStoredAgain(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	wantOffset(t, r.dialWith("sarama", "dev").append(inVersion(7, dated(10, inEpoch(0, 0, 0, "first", "second")))), 0) // this answer is lost
	w := r.dialWith("sarama", "dev")
	wantOffset(t, w.append(inVersion(7, dated(11, inEpoch(1, 0, 0, "third")))), 2)
	w.append(inVersion(7, dated(10, inEpoch(1, 0, 1, "second"))))
	r.wantStored("first", "second", "third")
}
