package tallytest_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func deadline(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func send(ctx context.Context, client *tallylog.Client, topic string) error {
	producer, err := client.OpenProducer(ctx, "")
	if err != nil {
		return err
	}
	if _, err := producer.Send(ctx, nil, tallylog.Event{Topic: topic, Lane: new(0), Value: []byte("v")}); err != nil {
		return err
	}
	return producer.Close(ctx)
}

// call is a handler call that lasts until its lane is lost.
type call struct {
	tallylog.Batch
	ctx context.Context
}

func stuckWorker(t *testing.T, client *tallylog.Client) <-chan call {
	calls := make(chan call, 16)
	config := tallylog.WorkerConfig{Group: tallytest.Group, LeaveTimeout: time.Millisecond}
	worker, err := client.NewWorker(config, func(ctx context.Context, batch tallylog.Batch) error {
		calls <- call{batch, ctx}
		<-ctx.Done()
		return ctx.Err()
	})
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	go func() { stopped <- worker.Run(t.Context()) }()
	t.Cleanup(func() { t.Log("the worker stopped with", <-stopped) })
	return calls
}

func receive[T any](ctx context.Context, t *testing.T, c <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-c:
	case <-ctx.Done():
		t.Fatal("nothing came")
	}
	return value
}

func TestTakeLaneCancelsTheHandlerAndDeliversAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ctx, cluster := deadline(t), madeup.Cluster(t, tallytest.Config{})
		calls := stuckWorker(t, cluster.Client(2))
		if err := send(ctx, cluster.Client(0), tallytest.Topic); err != nil {
			t.Fatal(err)
		}
		first := receive(ctx, t, calls)
		if epoch, err := cluster.TakeLane(ctx, tallytest.Group, 0); err != nil || epoch != first.Epoch {
			t.Fatalf("took epoch %d (%v), want %d", epoch, err, first.Epoch)
		}
		if second := receive(ctx, t, calls); second.Epoch <= first.Epoch || second.Offset != 0 {
			t.Errorf("after %+v came %+v", first.Fence, second.Fence)
		}
		if cause := context.Cause(first.ctx); !errors.Is(cause, tallylog.ErrFenced) {
			t.Errorf("the first call ended with %v", cause)
		}
		if _, err := cluster.TakeLane(ctx, tallytest.Group, 8); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("taking a lane that does not exist gave %v", err)
		}
	})
}

func TestDisconnectMovesLanesToAnotherWorker(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ctx, cluster := deadline(t), madeup.Cluster(t, tallytest.Config{Lanes: 1})
		client := cluster.Client(1)
		if err := send(ctx, client, tallytest.Topic); err != nil {
			t.Fatal(err)
		}
		first := receive(ctx, t, stuckWorker(t, client))
		standby := stuckWorker(t, cluster.Client(1))
		reconnect := cluster.Disconnect(client)
		if second := receive(ctx, t, standby); second.Epoch <= first.Epoch {
			t.Errorf("after %+v came %+v", first.Fence, second.Fence)
		}
		reconnect()
		if _, err := client.DescribeGroup(ctx, tallytest.Group); err != nil {
			t.Error(err)
		}
	})
}

func TestWritesNeedAQuorumOfBrokers(t *testing.T) {
	t.Parallel()
	ctx := deadline(t)
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{{Name: "orders", Lanes: 1, Writers: []string{"bank-3"}, Readers: []string{"*"}}}})
	if err := send(ctx, cluster.Client(0), "orders"); !errors.Is(err, tallylog.ErrDenied) {
		t.Errorf("a member that is no writer got %v", err)
	}
	if err := errors.Join(cluster.StopBroker(0), cluster.StopBroker(1)); err != nil {
		t.Fatal(err)
	}
	short, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	if err := send(short, cluster.Client(3), "orders"); err == nil {
		t.Error("two of four brokers took a write")
	}
	cluster.StartBroker(1)
	if err := send(ctx, cluster.Client(3), "orders"); err != nil {
		t.Error(err)
	}
}

func TestABadConfigIsNamed(t *testing.T) {
	if _, err := tallytest.Start(t.Context(), tallytest.Config{Members: 3}); err == nil || !strings.Contains(err.Error(), "from 4 to 31") {
		t.Errorf("got %v", err)
	}
}
