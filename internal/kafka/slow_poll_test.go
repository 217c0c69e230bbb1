package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// answerAt returns how many records the first answer with any has, when all of lane 0 is asked for from an offset.
func (w *wire) answerAt(offset int64) (count int64) {
	eventually(w, "it is served", func() bool {
		records, code := w.fetch(offset, 1<<20, fetchWait)
		wantCode(w, code, nil)
		count = int64(len(records))
		return count > 0
	})
	return count
}

// With answers as large as before, its next poll would outlast its lanes too, and so on for ever.
func TestConsumerThatLostALaneBeforeItsCommitGetsSmallAnswersThatGrow(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	const backlog = 100
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, make([]tallylog.Event, backlog)...)
	c := r.join("slow", group)
	c.one(0)

	// A change of the group's timeout takes the lane at once, where a stall would take many seconds.
	admin := must(tallylog.Dial(t.Context(), r.cluster.AdminProfile()))(t)
	t.Cleanup(func() { must(0, admin.Close())(t) })
	must(admin.Admin().Propose(t.Context(), "", tallylog.UpdateGroup(group, func(g *tallylog.GroupConfig) { g.SessionTimeout.Duration *= 2 })))(t)
	eventually(t, "it has lost the lane", func() bool { return c.heartbeat() == kerr.RebalanceInProgress.Code })
	wantCode(t, c.commit(1), kerr.RebalanceInProgress)

	c.lanes = nil
	c.awaitLanes()
	offset := c.answerAt(0)
	if count := c.answerAt(offset); count > 2 {
		t.Fatalf("its second answer has %d records", count)
	}
	for offset++; c.answerAt(offset) == 1; offset++ {
		if offset == backlog-1 {
			t.Fatal("its answers never grow")
		}
	}
}
