package apitest

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

// The grant ends at the rejected event, which has no height. The call for an earlier
// lost one is slow, so that the worker then takes the events on both sides of it at once.
func TestNoTopicOvertakesTheEventsAfterARejectedOneThatIsLost(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newLossyMarket(t)
		for _, key := range []string{"doomed", "k", "doomed"} {
			m.send(key, orders)
			time.Sleep(5 * time.Second)
		}
		must(t, m.propose(tallylog.RejectEventIn(tallytest.Group, orders, tallylog.Position{Offset: 2}, "nobody has it")))
		recoverytest.Lose(t, m.Cluster, "doomed")
		m.send("k", orders, cancels, orders, cancels)
		m.work(1, func(ctx context.Context, b tallylog.Batch) error {
			if b.Events[0].Err == nil {
				return m.note(ctx, b)
			}
			time.Sleep(time.Second)
			return nil
		})
		m.awaitCommits(tallytest.Group)
		m.wantByKey(slices.DeleteFunc(m.sent, func(value string) bool { return strings.HasPrefix(value, "doomed") }))
	})
}

func TestAWorkerReachesItsEndThoughTheNextEventOfOneTopicIsLost(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		m := newLossyMarket(t)
		m.send("k", orders, cancels, cancels)
		time.Sleep(5 * time.Second)
		m.send("doomed", orders)
		time.Sleep(5 * time.Second)
		recoverytest.Lose(t, m.Cluster, "doomed")
		RunWorker(t, m.Client(1), tallylog.WorkerConfig{Topics: bothTopics, Until: []uint64{1, 2}}, func(ctx context.Context, b tallylog.Batch) error {
			time.Sleep(time.Second) // so that the loss is known by then
			return m.note(ctx, b)
		})
		time.Sleep(10 * time.Second)
		m.wantByKey(m.sent[:3])
	})
}

// newLossyMarket has a short age, which brings checkpoints, so that each loss is of one event.
func newLossyMarket(t *testing.T) *market {
	m := newMarket(t, 1)
	must(t, m.propose(tallylog.UpdateTopic(orders, func(c *tallylog.TopicConfig) { c.RetentionAge.Duration = 4 * time.Second })))
	return m
}
