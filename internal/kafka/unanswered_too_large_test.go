package kafka_test

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestARecordThatEncryptionMakesTooLargeCostsABatchWithoutAcknowledgementNoOther(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-0", "bank-1"}}}})
	w, large := r.dial("p"), strings.Repeat("x", tallylog.MaxEventSize-100)
	w.greet()
	for _, values := range [][]string{{"a", large, "b", large}, {large}, {large, "c"}} {
		request := produceRequest(-1, 0, -1, values...)
		request.Acks = 0
		w.send(request)
	}
	wantOffset(t, w.produce(-1, 0, -1, "d"), 3)
	r.wantStored("a", "b", "c", "d")
}
