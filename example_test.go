package tallylog_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"strconv"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func ExampleAdmin_Propose() {
	ctx := context.Background()
	client, err := tallylog.Dial(ctx, "bank-0/ops.toml")
	if err != nil {
		log.Fatal(err)
	}
	proposal, err := client.Admin().Propose(ctx, "settling now takes longer",
		tallylog.UpdateGroup("settlement", func(g *tallylog.GroupConfig) { g.HandoffDeadline.Duration = time.Minute }))
	if err := errors.Join(err, client.Close()); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("ask %d more members to approve %s\n", proposal.Needed-len(proposal.Approvers), proposal.ID)
}

// exampleClient starts a cluster with the topic "payments" and the group "settlement",
// and appends some values under one key. A real program would only call tallylog.Dial.
func exampleClient(ctx context.Context, values ...string) (client *tallylog.Client, stop func()) {
	cluster, err := tallytest.Start(ctx, tallytest.Config{Lanes: 1})
	orExit(err)
	client = cluster.Client(0)
	producer, err := client.OpenProducer(ctx, "")
	orExit(err)
	for _, value := range values {
		_, err := producer.Send(ctx, nil, tallylog.Event{Topic: "payments", Key: []byte("acct-1"), Value: []byte(value)})
		orExit(err)
	}
	orExit(producer.Close(ctx))
	return client, func() { orExit(cluster.Close()) }
}

func orExit(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func ExampleProducer_Send() {
	ctx := context.Background()
	client, stop := exampleClient(ctx)
	defer stop()

	producer, err := client.OpenProducer(ctx, "")
	orExit(err)
	// The events of one send are appended together or not at all.
	pending, err := producer.Send(ctx, nil,
		tallylog.Event{Topic: "payments", Key: []byte("acct-1"), Value: []byte("debit 10")},
		tallylog.Event{Topic: "payments", Key: []byte("acct-2"), Value: []byte("credit 10")})
	orExit(err)
	positions, err := pending.Wait(ctx)
	orExit(err)
	fmt.Printf("%+v\n", positions)

	_, err = producer.Send(ctx, nil, tallylog.Event{Topic: "no-such-topic"})
	fmt.Println(errors.Is(err, tallylog.ErrRefused), errors.Is(err, tallylog.ErrNotFound))
	orExit(producer.Close(ctx))
	// Output:
	// [{Lane:0 Offset:0} {Lane:0 Offset:1}]
	// true true
}

// A named producer goes on from where its last session stopped, however that ended.
func ExampleProducer_Cursor() {
	ctx := context.Background()
	client, stop := exampleClient(ctx)
	defer stop()

	send := func(outbox ...string) {
		producer, err := client.OpenProducer(ctx, "outbox-1")
		orExit(err)
		sent := 0
		if cursor := producer.Cursor(); cursor != nil {
			sent, err = strconv.Atoi(string(cursor))
			orExit(err)
		}
		for _, row := range outbox[sent:] {
			sent++
			_, err := producer.Send(ctx, []byte(strconv.Itoa(sent)), tallylog.Event{Topic: "payments", Value: []byte(row)})
			orExit(err)
			fmt.Println("sent", row)
		}
		orExit(producer.Close(ctx))
	}
	send("a", "b")
	send("a", "b", "c")
	// Output:
	// sent a
	// sent b
	// sent c
}

func ExampleClient_Read() {
	ctx := context.Background()
	client, stop := exampleClient(ctx, "pay 10", "pay 20")
	defer stop()

	for event, err := range client.Read(ctx, tallylog.Span{Topic: "payments", UntilEnd: true}) {
		orExit(err)
		fmt.Printf("offset %d from %s: %s\n", event.Offset, event.Member, event.Value)
	}
	// Output:
	// offset 0 from bank-0: pay 10
	// offset 1 from bank-0: pay 20
}

func ExampleClient_NewWorker() {
	ctx := context.Background()
	client, stop := exampleClient(ctx, "pay 10", "pay 20")
	defer stop()

	working, leave := context.WithCancel(ctx)
	defer leave()
	worker, err := client.NewWorker(tallylog.WorkerConfig{Group: "settlement"}, func(_ context.Context, batch tallylog.Batch) error {
		for _, event := range batch.Events {
			// A real handler stores batch.Fence in the transaction that settles the events.
			fmt.Printf("epoch %d, offset %d: %s\n", batch.Epoch, event.Offset, event.Value)
			if event.Offset == 1 {
				leave()
			}
		}
		return nil // commits the batch
	})
	orExit(err)
	orExit(worker.Run(working))

	group, err := client.DescribeGroup(ctx, "settlement")
	orExit(err)
	fmt.Println("committed:", group.Lanes[0].Committed)
	// Output:
	// epoch 1, offset 0: pay 10
	// epoch 1, offset 1: pay 20
	// committed: 2
}

// A handler that can never settle an event rejects it, so that its lane goes on.
func ExampleReject() {
	ctx := context.Background()
	client, stop := exampleClient(ctx, "ten", "20")
	defer stop()

	working, leave := context.WithCancel(ctx)
	defer leave()
	config := tallylog.WorkerConfig{Group: "settlement", MaxBatch: 1}
	worker, err := client.NewWorker(config, func(_ context.Context, batch tallylog.Batch) error {
		amount, err := strconv.Atoi(string(batch.Events[0].Value))
		if err != nil {
			return tallylog.Reject(batch.Offset, "not a number")
		}
		fmt.Println("settled", amount)
		leave()
		return nil
	})
	orExit(err)
	orExit(worker.Run(working))

	for rejected, err := range client.Rejected(ctx, tallylog.HistoryFilter{Group: "settlement"}) {
		orExit(err)
		fmt.Printf("%s rejected offset %d: %s\n", rejected.Member, rejected.Offset, rejected.Reason)
	}
	// Output:
	// settled 20
	// bank-0 rejected offset 0: not a number
}
