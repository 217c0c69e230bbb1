// This is a user's module: it has only what Tallylog exports.
package settle_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

const payments = 1000

// books settles each offset of a lane once, in order.
type books struct {
	mu      sync.Mutex
	next    map[int]uint64
	settled chan string
}

func (b *books) settle(_ context.Context, batch tallylog.Batch) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, event := range batch.Events {
		if event.Offset == b.next[event.Lane] {
			b.next[event.Lane]++
			b.settled <- string(event.Value)
		}
	}
	return nil
}

func TestEveryPaymentIsSettledOnce(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cluster := tallytest.New(t, tallytest.Config{Members: 7})
	b := &books{next: map[int]uint64{}, settled: make(chan string, 2*payments)}
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	for member := range 2 {
		worker, err := cluster.Client(member).NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, b.settle)
		check(err)
		workers.Go(func() {
			if err := worker.Run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}

	client, err := tallylog.Dial(t.Context(), cluster.Profile(2))
	check(err)
	defer client.Close()
	producer, err := client.OpenProducer(t.Context(), "outbox")
	check(err)
	due := map[string]bool{}
	for i := range payments {
		if i == payments/2 {
			_, err := cluster.TakeLane(t.Context(), tallytest.Group, 0)
			check(err)
			check(cluster.StopBroker(6))
		}
		value := fmt.Sprint("pay ", i)
		due[value] = true
		_, err := producer.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Key: fmt.Append(nil, "acct-", i%50), Value: []byte(value)})
		check(err)
	}
	check(producer.Close(t.Context()))

	for len(due) > 0 {
		value := <-b.settled
		if !due[value] {
			t.Fatalf("%q was settled twice, or never sent", value)
		}
		delete(due, value)
	}
}
