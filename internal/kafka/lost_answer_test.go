package kafka_test

import (
	"testing"

	"github.com/tallyway/tallylog/tallytest"
)

// At the end of a long outage librdkafka hangs up on its oldest request just as the answers come.
func TestRecordIsStoredOnceIfItsClientHangsUpAsTheAnswerIsWritten(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dial("p")
	wantOffset(t, w.append(dated(10, inEpoch(0, 0, 0, "before"))), 0)
	r.answers.muted.Store(true)
	w.send(dated(11, inEpoch(0, 0, 1, "expired")))
	w.send(dated(12, inEpoch(0, 0, 2, "pay 10")))
	eventually(t, "both answers are written", func() bool { return r.answers.lost.Load() == 2 })
	must(0, w.Close())(t)
	r.answers.muted.Store(false)

	w = r.dial("p")
	w.send(dated(12, inEpoch(1, 0, 0, "pay 10")))
	w.send(dated(13, inEpoch(1, 0, 1, "pay 20")))
	must(w.frame())(t)
	must(w.frame())(t)
	r.wantStored("before", "expired", "pay 10")
	wantOffset(t, w.append(dated(13, inEpoch(2, 0, 0, "pay 20"))), 3)
	wantCode(t, w.append(dated(13, inEpoch(2, 0, 1, "pay 20"))).ErrorCode, nil)
	r.wantStored("before", "expired", "pay 10", "pay 20", "pay 20")
}

func TestEqualPaymentsOfOneDateAreNeverRefusedWithinAnEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	for sequence := range int32(4) {
		if sequence == 2 {
			r.crash()
		}
		wantOffset(t, r.dial("p").append(dated(10, inEpoch(0, 0, sequence, "pay 10"))), int64(sequence))
	}
}
