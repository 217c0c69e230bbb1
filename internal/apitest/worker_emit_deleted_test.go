package apitest

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
)

func TestAWorkerWhoseResultsTopicIsDeletedCommitsNothingAndSaysWhy(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := withNetted(t, 1)
		sendNumbers(t, cluster.Client(0), 0, 1)
		emitted, deleted, failures := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		var once sync.Once
		leave, result := RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{}, func(ctx context.Context, b tallylog.Batch) error {
			err := echo(ctx, b)
			once.Do(func() { close(emitted); <-deleted })
			if err != nil && len(failures) == 0 {
				failures <- err
			}
			return err
		})
		<-emitted
		ApplyChanges(t, cluster, tallylog.DeleteTopic(Netted))
		close(deleted)
		ended := make(chan error, 1)
		go func() { ended <- result() }()
		var err error
		select {
		case err = <-ended:
		case err = <-failures:
		}
		if leave(); !errors.Is(err, tallylog.ErrNotFound) || !strings.Contains(err.Error(), "has been deleted") {
			t.Errorf("it was told %v", err)
		}
		_ = result()
		awaitLanes(t, cluster.Client(0), func(l tallylog.GroupLane) bool { return l.Committed == 0 })
	})
}
