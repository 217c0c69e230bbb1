package tallylog_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/tallytest"
)

// The handler can finish one event in time, and never more.
func TestALaneWhoseBatchesOutlastTheHandoffDeadlineIsCommittedInTheEnd(t *testing.T) {
	t.Parallel()
	c := foundedWith(t, identity.NewestRules)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := c.Admin().Propose(ctx, "", tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.HandoffDeadline.Duration = time.Second }))
	must(t, err)
	appendPayments(t, c, 2, 0, 20)
	stuck, lost, committed := make(chan int, 100), make(chan tallylog.Loss, 100), make(chan tallylog.Commit, 100)
	w, err := c.NewWorker(tallylog.WorkerConfig{
		Group: tallytest.Group, OnLoss: func(l tallylog.Loss) { lost <- l }, OnCommit: func(c tallylog.Commit) { committed <- c },
	}, func(ctx context.Context, b tallylog.Batch) error {
		if len(b.Events) > 1 {
			stuck <- b.Lane
			<-ctx.Done()
		}
		return ctx.Err()
	})
	must(t, err)
	ended := make(chan struct{})
	go func() {
		_ = w.Run(ctx) // a call is cut short as it leaves
		close(ended)
	}()
	defer func() { cancel(); <-ended }()
	<-stuck
	<-stuck

	other, err := c.Hold(ctx, tallylog.HolderConfig{Group: tallytest.Group, OnChange: func() {}, OnEvents: func() {}})
	must(t, err)
	cut := <-lost
	must(t, other.Close(ctx))
	for {
		select {
		case commit := <-committed:
			if commit.Lane == cut.Lane && commit.To > cut.Offset {
				return
			}
		case <-ctx.Done():
			t.Fatalf("nothing was committed after it %v", cut)
		}
	}
}
