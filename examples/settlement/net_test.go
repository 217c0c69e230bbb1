package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestEachPaymentIsNettedOnceWhileThreeBanksWorkersAreKilled(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, all := t.Context(), []string{"*"}
	cluster := tallytest.New(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{
			{Name: topic, Lanes: 8, Writers: all, Readers: all}, {Name: nettedTopic, Lanes: 3, Writers: all, Readers: all, OnlyFrom: nettingGroup},
		},
		Groups: []tallylog.GroupConfig{{Name: nettingGroup, Topic: topic, Members: all}},
	})
	client := cluster.Client(3)
	awaitGroup := func(holds func([]tallylog.GroupLane) bool) {
		for ; ; time.Sleep(10 * time.Millisecond) {
			if info, err := client.DescribeGroup(ctx, nettingGroup); err == nil && holds(info.Lanes) {
				return
			}
		}
	}
	var workers []*job
	for bank := range 3 {
		workers = append(workers, &job{t: t, args: []string{"--profile", cluster.Profile(bank), "net"}})
		workers[bank].start()
	}
	producer, err := client.OpenProducer(ctx, "")
	check(err)
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]int64{}
	for round := range 9 {
		for range 200 {
			payer, payee, cents := fmt.Sprint(random.IntN(40)), fmt.Sprint(random.IntN(40)), 1+random.Int64N(1e9)
			want[payer] -= cents
			want[payee] += cents
			_, err := producer.Send(ctx, nil, tallylog.Event{Topic: topic, Key: []byte(payer), Value: fmt.Appendf(nil, `{"payer":%q,"payee":%q,"cents":%d}`, payer, payee, cents)})
			check(err)
			time.Sleep(time.Millisecond)
		}
		awaitGroup(func(lanes []tallylog.GroupLane) bool { return lanes[0].Committed > 0 })
		workers[round%3].kill()
		workers[round%3].start()
	}
	check(producer.Close(ctx))
	awaitGroup(func(lanes []tallylog.GroupLane) bool {
		return !slices.ContainsFunc(lanes, func(l tallylog.GroupLane) bool { return l.Committed < l.End })
	})
	got := map[string]int64{}
	for result, err := range client.Read(ctx, tallylog.Span{Topic: nettedTopic, UntilEnd: true}) {
		check(err)
		cents, err := strconv.ParseInt(string(result.Value), 10, 64)
		check(err)
		got[string(result.Key)] += cents
	}
	if !maps.Equal(got, want) {
		t.Errorf("the accounts are netted to %v, want %v", got, want)
	}
}
