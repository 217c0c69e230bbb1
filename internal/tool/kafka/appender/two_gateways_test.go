package appender

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/tool/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

// holdUp starts a batch at one of two gateways, which lists the names and is then held up before it opens one.
func holdUp(ctx context.Context, t *testing.T, b records.Batch) (first, second *Appender, goOn func()) {
	cluster := tallytest.New(t, tallytest.Config{})
	first, second = newAppender(t, cluster, 1, 8), newAppender(t, cluster, 1, 8)
	second.prefix = namePrefix + "other."
	first.mu.Lock()
	name := first.slot(0)
	first.mu.Unlock()
	name.turn.TryAcquire(1)
	var appending sync.WaitGroup
	appending.Go(func() { _, _ = store(ctx, first, b) })
	for !first.claims(name, ownerOf(b)) {
		time.Sleep(time.Millisecond)
	}
	return first, second, func() {
		name.turn.Release(1)
		appending.Wait()
	}
}

func TestBatchForWhichTwoGatewaysOpenAtOnceIsStoredOnce(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	b := batchOf(1, 0, 10)
	_, second, goOn := holdUp(t.Context(), t, b)
	wantStored(t, second, b, 0, nil)
	goOn()
	wantStored(t, second, batchOf(1, 1, 11), 1, nil)
}

func TestRetryThatComesBackToAGatewayThatHadGivenItUpIsStoredOnce(t *testing.T) {
	t.Parallel()
	b := batchOf(1, 0, 10)
	ctx, hangUp := context.WithCancel(t.Context())
	first, second, goOn := holdUp(ctx, t, b)
	hangUp()
	goOn()
	wantStored(t, second, b, 0, nil)
	wantStored(t, first, b, 0, nil)
	wantStored(t, first, batchOf(1, 1, 11), 1, nil)
}
