package apitest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// The burst takes four stall ages, so its lane moves, and each owner must hand it over in time.
func TestNoCallOfDefaultWorkersIsCutOffAfterABurst(t *testing.T) { playBurst(t, 3) }

func TestNoCallOfNewWorkersIsCutOffInABurst(t *testing.T) { playBurst(t, 0) }

// playBurst first gives each lane its usual events.
func playBurst(t *testing.T, usual int) {
	madeup.Test(t, func(t *testing.T) {
		const members, lanes, burst, each = 4, 8, 1000, 20 * time.Millisecond
		cluster := madeup.Cluster(t, tallytest.Config{Members: members, Lanes: lanes})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		var running sync.WaitGroup
		defer func() { cancel(); running.Wait() }()
		var handled, cut atomic.Int64
		for member := range members {
			w, err := cluster.Client(member).NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, func(ctx context.Context, b tallylog.Batch) error {
				select {
				case <-time.After(time.Duration(len(b.Events)) * each):
					handled.Add(int64(len(b.Events)))
				case <-ctx.Done():
					cut.Add(1)
				}
				return ctx.Err()
			})
			must(t, err)
			running.Go(func() { _ = w.Run(ctx) }) // it ends with the context
		}
		time.Sleep(3 * time.Second)
		AppendPayments(t, cluster.Client(0), lanes, 0, usual)
		time.Sleep(time.Second)
		began := time.Now()
		AppendPayments(t, cluster.Client(0), 1, usual, usual+burst)
		for handled.Load() < int64(lanes*usual+burst) && ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		if t.Logf("the burst took %v", time.Since(began)); cut.Load() > 0 || handled.Load() != int64(lanes*usual+burst) {
			t.Errorf("%d calls were cut off, and %d events were handled", cut.Load(), handled.Load())
		}
	})
}
