package main

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/tallyway/tallylog"
)

const (
	nettingGroup = "netting"
	nettedTopic  = "netted"
)

// workNetting is the recipe for results that go to another topic. It needs no database, fence or
// ledger, since what a handler emits is appended if and only if its batch is committed.
func workNetting(ctx context.Context, client *tallylog.Client) error {
	worker, err := client.NewWorker(tallylog.WorkerConfig{Group: nettingGroup, Topic: topic}, netBatch)
	if err != nil {
		return err
	}
	return worker.Run(ctx)
}

// netBatch emits the cents that a batch's payments add to each account.
func netBatch(_ context.Context, batch tallylog.Batch) error {
	payments, err := decode(batch)
	if err != nil {
		return err
	}
	cents := map[string]int64{}
	for _, p := range payments {
		cents[p.Payer] -= p.Cents
		cents[p.Payee] += p.Cents
	}
	var results []tallylog.Event
	for _, account := range slices.Sorted(maps.Keys(cents)) {
		results = append(results, tallylog.Event{Topic: nettedTopic, Key: []byte(account), Value: strconv.AppendInt(nil, cents[account], 10)})
	}
	return batch.Emit(results...)
}
