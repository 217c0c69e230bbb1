package kafka_test

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAPrivateTopicLooksLikeAnyOther(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-0", "bank-1"}}}})
	w := r.dial("c")
	wantOffset(t, w.produce(7, 0, 0, "a", "b"), 0)
	r.crash()
	w = r.dial("c")
	wantOffset(t, w.produce(7, 0, 0, "a", "b"), 0) // found by reading the lane
	records, code := w.fetch(0, 1<<20, patience)
	if wantCode(t, code, nil); len(records) != 2 || string(records[1].Value) != "b" {
		t.Errorf("fetched %v", records)
	}
	wantCode(t, w.produce(-1, 0, 0, strings.Repeat("x", tallylog.MaxEventSize-100)).ErrorCode, kerr.MessageTooLarge)
}
