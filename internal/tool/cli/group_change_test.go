package cli

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// Each send adds an event to both topics, so starts that differ would give the group half of one.
func TestAGroupOfSeveralTopicsStartsAtTheirEndsOfOneMoment(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		topics, all := []string{tallytest.Topic, "cancels"}, []string{"*"}
		c, err := tallylog.Dial(t.Context(), madeup.Cluster(t, tallytest.Config{Lanes: 1}).AdminProfile(), madeup.Dialer(t))
		check(err)
		defer func() { check(c.Close()) }()
		_, err = c.Admin().Propose(t.Context(), "", tallylog.CreateTopic(tallylog.TopicConfig{Name: topics[1], Lanes: 1, Writers: all, Readers: all}))
		check(err)
		producer, err := c.OpenProducer(t.Context(), "")
		check(err)
		var sending sync.WaitGroup
		defer sending.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		sending.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				_, _ = producer.Send(ctx, nil, tallylog.Event{Topic: topics[0]}, tallylog.Event{Topic: topics[1]})
			}
		})
		time.Sleep(100 * time.Millisecond)

		var start groupStart
		check(start.offset.Set("end"))
		for range 5 {
			before, err := c.DescribeTopic(ctx, topics[0])
			check(err)
			starts, err := start.resolveAll(ctx, c, topics, make([]tallylog.Cut, len(topics)))
			check(err)
			if starts[0] != starts[1] || starts[0] < before[0].End {
				t.Errorf("both ended at %d, and the group starts at %v", before[0].End, starts)
			}
		}
	})
}
