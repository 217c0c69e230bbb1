package main

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// The first round is a backlog, of which each topic could be read by itself.
func TestEachCancellationFindsItsOrderWhileWorkersAreKilledAndFrozen(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	all := []string{"*"}
	cluster := tallytest.New(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{{Name: ordersTopic, Lanes: 4, Writers: all, Readers: all}, {Name: cancellationsTopic, Lanes: 4, Writers: all, Readers: all}},
		Groups: []tallylog.GroupConfig{{
			Name: bookingGroup, Topics: []string{ordersTopic, cancellationsTopic}, Members: all, SessionTimeout: tallylog.Duration{Duration: sessionTimeout},
		}},
	})
	postgres, client := startPostgres(t), cluster.Client(3)
	db, producer := postgres.create("books"), must(client.OpenProducer(ctx, ""))
	type row struct {
		ID        string
		Cancelled bool
	}
	var want []row
	send := func(topic string, rows []row) {
		for _, r := range rows {
			payer := "account-" + r.ID[len(r.ID)-1:]
			value := fmt.Appendf(nil, `{"id":%q,"payer":%q,"payee":"b","cents":1}`, r.ID, payer)
			must(producer.Send(ctx, nil, tallylog.Event{Topic: topic, Key: []byte(payer), Value: value}))
		}
		check(t, producer.Flush(ctx))
	}
	var workers []*job
	for round := range 7 {
		for range 10 {
			var rows []row
			for range 10 {
				rows = append(rows, row{fmt.Sprintf("%05d", len(want)+len(rows)), (len(want)+len(rows))%3 == 0})
			}
			want = append(want, rows...)
			send(ordersTopic, rows)
			send(cancellationsTopic, slices.DeleteFunc(rows, func(r row) bool { return !r.Cancelled }))
		}
		switch {
		case round == 0:
			for bank := range 3 {
				workers = append(workers, &job{t: t, args: []string{"--profile", cluster.Profile(bank), "work-orders", postgres.url("books")}})
				workers[bank].start()
			}
			for must(client.DescribeGroup(ctx, bookingGroup)).Lanes[0].Committed == 0 {
				check(t, sleep(ctx, pollPeriod))
			}
		case round%3 == 0:
			workers[round%len(workers)].freeze()
		default:
			workers[round%len(workers)].kill()
		}
	}
	for slices.ContainsFunc(must(client.DescribeGroup(ctx, bookingGroup)).Lanes, func(l tallylog.GroupLane) bool { return l.Committed < l.End }) {
		check(t, sleep(ctx, pollPeriod))
	}
	if got := must(collect[row](ctx, db, `SELECT id, cancelled FROM orders ORDER BY id`)); !slices.Equal(got, want) {
		t.Errorf("the books have %v, want %v", got, want)
	}
}
