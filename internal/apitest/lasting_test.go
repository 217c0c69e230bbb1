package apitest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAWaitForCommitsOutlastsAnOutage(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "pay")
		ended, c := make(chan error, 1), cluster.Client(0)
		go func() {
			ended <- c.AwaitCommitted(t.Context(), tallytest.Group, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{1}})
		}()
		must(t, errors.Join(cluster.StopBroker(2), cluster.StopBroker(3)))
		time.Sleep(45 * time.Second)
		cluster.StartBroker(2)
		cluster.StartBroker(3)
		leave, result := RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		must(t, <-ended)
		leave()
		must(t, result())
	})
}

func TestAnIdleJobEndsAtAVoteForRulesThatItLacks(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		dir := RunFounded(t, identity.NewestRules-1)
		old, admin := sdk.Of(DialAll(t, dir)), DialAll(t, dir)
		must(t, errorOf(sdk.Await(t.Context(), old, func(done func(any, error)) func() {
			old.Core.Trust.NewestRules = identity.NewestRules - 1
			done(nil, nil)
			return nil
		})))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := sdk.UntilOutdated(ctx, old, func(ctx context.Context) error {
			if time.Sleep(3 * time.Second); ctx.Err() != nil {
				t.Error("it ended before the vote")
			}
			Upgrade(t, admin)
			<-ctx.Done()
			return nil
		})
		if !errors.Is(err, tallylog.ErrOutdated) {
			t.Errorf("it ends with %v", err)
		}
	})
}
