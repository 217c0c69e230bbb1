package tallylog_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestCallbacksMayCallTheClientAndBlock(t *testing.T) {
	client := oneLane(t, "a", "b", "c").Client(0)
	var granted atomic.Bool
	described, release := make(chan error, 3), make(chan struct{})
	handled := make(chan bool, 3)
	leave, result := runWorker(t, client, tallylog.WorkerConfig{
		MaxBatch: 1,
		OnGrant: func(tallylog.Fence) {
			time.Sleep(100 * time.Millisecond)
			granted.Store(true)
		},
		OnCommit: func(tallylog.Commit) {
			_, err := client.DescribeGroup(context.Background(), tallytest.Group)
			described <- err
			<-release
		},
	}, func(context.Context, tallylog.Batch) error {
		handled <- granted.Load()
		return nil
	})
	if !<-handled {
		t.Error("the handler was called before OnGrant returned")
	}
	if err := <-described; err != nil {
		t.Errorf("a call from OnCommit gave %v", err)
	}
	for committed := uint64(0); committed < 3; {
		info, err := client.DescribeGroup(t.Context(), tallytest.Group)
		if err != nil {
			t.Fatalf("while OnCommit blocks: %v", err)
		}
		committed = info.Lanes[0].Committed
	}
	close(release)
	if leave(); result() != nil {
		t.Error(result())
	}
}

func TestAReadersCallbackMayCallTheClient(t *testing.T) {
	client := oneLane(t, "a").Client(0)
	described := make(chan error, 1)
	reader, err := client.OpenReader(t.Context(), tallytest.Topic, func() {
		_, err := client.DescribeTopic(context.Background(), tallytest.Topic)
		select {
		case described <- err:
		default:
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if _, err := reader.Open(0, 0); err != nil {
		t.Fatal(err)
	}
	if err := <-described; err != nil {
		t.Error(err)
	}
}
