package kafka_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// All producers that are not idempotent share one session, which ends when the cluster refuses a batch.
func TestLosingTheRightToOneTopicCostsNoRecordOfAnother(t *testing.T) {
	t.Parallel()
	everyone := []string{"*"}
	r := newRig(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: topic, Lanes: 1, Writers: everyone, Readers: everyone}, {Name: "other", Lanes: 1, Writers: everyone, Readers: everyone},
	}}, quietly)
	innocent, other := r.dial("innocent"), r.dial("other")
	innocent.greet()
	other.greet()
	admin := must(tallylog.Dial(t.Context(), r.cluster.AdminProfile()))(t)
	defer func() { _ = admin.Close() }()
	changed := make(chan error, 1)
	time.AfterFunc(300*time.Millisecond, func() {
		_, err := admin.Admin().Propose(t.Context(), "", tallylog.UpdateTopic("other", func(c *tallylog.TopicConfig) { c.Writers = []string{"bank-1"} }))
		time.Sleep(300 * time.Millisecond)
		changed <- err
	})

	sent := 0
	for ; len(changed) == 0; sent++ {
		permitted, doomed := produceRequest(-1, 0, 0, strconv.Itoa(sent)), produceRequest(-1, 0, 0, "x")
		permitted.Acks, doomed.Acks, doomed.Topics[0].Topic = 0, 0, "other"
		innocent.send(permitted)
		other.send(doomed)
		time.Sleep(2 * time.Millisecond)
	}
	must(0, <-changed)(t)
	wantCode(t, innocent.produce(-1, 0, 0, "last").ErrorCode, nil)
	if stored := len(r.stored()) - 1; stored != sent {
		t.Errorf("%d of %d records for a topic that was always permitted are lost, though the gateway ran throughout", sent-stored, sent)
	}
}
