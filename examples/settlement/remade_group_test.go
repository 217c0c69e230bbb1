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

// A bank's last commit is followed by the deletion of its group, before the bank has finalised.
func TestACommittedPaymentIsFinalisedThoughItsGroupWasDeleted(t *testing.T) {
	postgres := startPostgres(t)
	for i, test := range []struct {
		name  string
		start []uint64 // of the next group, if there is one
		want  []string
	}{
		{"for good", nil, []string{"first"}},
		{"and made again where it had stopped", []uint64{1}, []string{"first", "second"}},
		{"and made again to repeat it", []uint64{0}, []string{"first", "first", "second"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			client := must(tallylog.Dial(ctx, tallytest.New(t, tallytest.Config{Lanes: 1}).AdminProfile()))
			defer func() { check(t, client.Close()) }()
			db, producer := postgres.create(fmt.Sprint("bank", i)), must(client.OpenProducer(ctx, ""))
			commitUpTo := func(id string, end uint64) {
				working, stop := context.WithCancel(ctx)
				worked := make(chan error)
				go func() { worked <- work(working, client, db, stage) }()
				value := fmt.Appendf(nil, `{"id":%q,"payer":"a","payee":"b","cents":1}`, id)
				must(must(producer.Send(ctx, nil, tallylog.Event{Topic: topic, Lane: new(0), Value: value})).Wait(ctx))
				for must(client.DescribeGroup(ctx, group)).Lanes[0].Committed < end {
					check(t, sleep(ctx, pollPeriod))
				}
				stop()
				check(t, <-worked)
			}

			must(noteGroup(ctx, client, db)) // as workSeparate does first
			commitUpTo("first", 1)
			must(client.Admin().Propose(ctx, "", tallylog.DeleteGroup(group)))
			if test.start != nil {
				must(client.Admin().Propose(ctx, "", tallylog.CreateGroup(tallylog.GroupConfig{Name: group, Topic: topic, Members: []string{"*"}}, test.start)))
				commitUpTo("second", 2)
			}
			err := finalise(ctx, client, db)
			type row struct{ ID string }
			books, left := must(collect[row](ctx, db, `SELECT id FROM journal ORDER BY entry`)), must(collect[row](ctx, db, `SELECT id FROM staged`))
			if err != nil || len(left) > 0 || !slices.EqualFunc(books, test.want, func(r row, id string) bool { return r.ID == id }) {
				t.Errorf("the books have %v, and %v is still staged, with the error %v", books, left, err)
			}
		})
	}
}
