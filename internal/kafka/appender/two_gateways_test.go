package appender

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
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
	t.Parallel()
	b := batchOf(1, 0, 10)
	_, second, goOn := holdUp(t.Context(), t, b)
	wantStored(t, second, b, 0, nil)
	goOn()
	// The first went on under the second's name, which may cost the client one retry.
	if _, err := store(t.Context(), second, batchOf(1, 1, 11)); err != nil && !errors.Is(err, tallylog.ErrFenced) {
		t.Fatal(err)
	}
	wantStored(t, second, batchOf(1, 1, 11), 1, nil)
}

func TestProducerThatStartsAtAnotherGatewayCostsANewOneNoRetry(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	first, second := newAppender(t, cluster, 8, 8), newAppender(t, cluster, 8, 8)
	second.prefix = namePrefix + "other."
	wantStored(t, second, batchOf(1, 0, 10), 0, nil)
	start := Start{records.Numbering{ProducerID: 2}, tallytest.Topic, 0}
	first.Prepare(t.Context(), []Start{start, start})
	wantStored(t, second, batchOf(3, 0, 11), 1, nil)
	wantStored(t, first, batchOf(2, 0, 12), 2, nil)
}

func TestBatchThatOneGatewayHeldUpIsNotStoredBehindItsCopyInANewEpoch(t *testing.T) {
	t.Parallel()
	_, second, goOn := holdUp(t.Context(), t, sentOn(1, 0, 0, 10))
	wantTold(t, second, sentOn(1, 1, 0, 10), 0)
	goOn()
	wantStored(t, second, batchOf(2, 0, 11), 1, nil)
}

func TestNewEpochAtAGatewayThatGaveABatchUpFindsItUnderAnothersName(t *testing.T) {
	t.Parallel()
	ctx, hangUp := context.WithCancel(t.Context())
	first, second, goOn := holdUp(ctx, t, sentOn(1, 0, 0, 10))
	hangUp()
	goOn()
	first.maxSlots++
	wantStored(t, second, sentOn(1, 0, 0, 10), 0, nil)
	wantStored(t, first, sentOn(2, 1, 0, 10), -1, errUnsure)
}

func TestProducersThatSendEachBatchToTwoGatewaysAtOnceStoreItOnce(t *testing.T) {
	t.Parallel()
	const producers, batches = 8, 2
	cluster := tallytest.New(t, tallytest.Config{})
	first, second := newAppender(t, cluster, 64, 8), newAppender(t, cluster, 64, 8)
	second.prefix = namePrefix + "other."
	var running sync.WaitGroup
	for _, a := range []*Appender{first, second} {
		for id := range int64(producers) {
			running.Go(func() {
				for sequence := range int32(batches) {
					err := tallylog.ErrFenced
					for errors.Is(err, tallylog.ErrFenced) {
						_, err = store(t.Context(), a, batchOf(1+id, sequence, 10))
					}
					if err != nil {
						t.Error(err)
					}
				}
			})
		}
	}
	running.Wait()
	if _, end := keptOf(t, cluster); end != producers*batches {
		t.Errorf("%d events are stored, want %d", end, producers*batches)
	}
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

func TestRetryOfAProducerThatAnotherProcessHasForgottenIsRefused(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"g", "other"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := tallytest.New(t, tallytest.Config{})
			first, second := newAppender(t, cluster, 1, 8), newAppender(t, cluster, 1, 8)
			second.prefix = namePrefix + name + "."
			wantStored(t, first, batchOf(first.NewProducer(), 0, 9), 0, nil)
			b := batchOf(first.NewProducer(), 0, 10)
			wantStored(t, second, b, 1, nil)
			wantStored(t, second, batchOf(second.NewProducer(), 0, 11), 2, nil)
			wantStored(t, first, b, -1, errForgotten)
			wantStored(t, first, batchOf(first.NewProducer(), 0, 1), 3, nil)
		})
	}
}
