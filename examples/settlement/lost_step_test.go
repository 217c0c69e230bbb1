package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAPaymentIsFinalisedThoughALaterStepIsVotedLost(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cluster := tallytest.New(t, tallytest.Config{Lanes: 1, Settings: tallylog.Settings{CheckpointBytes: 256 << 10}})
	client, all := must(tallylog.Dial(ctx, cluster.AdminProfile())), []string{"*"}
	defer func() { check(t, client.Close()) }()
	filler := tallylog.TopicConfig{Name: "filler", Lanes: 1, Writers: all, Readers: all, RetentionAge: tallylog.Duration{Duration: time.Second}}
	must(client.Admin().Propose(ctx, "", tallylog.CreateTopic(filler)))
	db, producer := startPostgres(t).create("bank"), must(client.OpenProducer(ctx, ""))
	send := func(to string, value []byte) {
		must(must(producer.Send(ctx, nil, tallylog.Event{Topic: to, Value: value})).Wait(ctx))
	}
	// extracts waits until every broker keeps a value in a file of that topic alone.
	extracts := func(value []byte) (files []string) {
		for len(files) < 4 {
			send(filler.Name, make([]byte, 300_000))
			check(t, sleep(ctx, pollPeriod))
			files = slices.DeleteFunc(must(filepath.Glob(filepath.Dir(cluster.AdminProfile())+"/*/data/extract-1-*[0-9]")), func(file string) bool {
				data, _ := os.ReadFile(file)
				return !bytes.Contains(data, value)
			})
		}
		return files
	}

	first, doomed := []byte(`{"id":"first","payer":"a","payee":"b","cents":1}`), []byte("doomed")
	working, stop := context.WithCancel(ctx)
	worked := make(chan error)
	go func() { worked <- work(working, client, db, stage) }()
	send(topic, first)
	check(t, client.AwaitCommitted(ctx, group, tallylog.Cut{Topic: topic, Ends: []uint64{1}}))
	stop()
	check(t, <-worked)
	for _, value := range [][]byte{[]byte("before"), doomed, []byte("after"), []byte("last")} {
		send(topic, value)
		extracts(value)
	}
	lost := extracts(doomed)
	for member := range lost {
		check(t, cluster.StopBroker(member))
	}
	for _, file := range lost {
		check(t, os.Remove(file))
	}
	for member := range lost {
		cluster.StartBroker(member)
	}
	for _, err := client.Admin().DeclareLost(ctx, ""); err != nil; _, err = client.Admin().DeclareLost(ctx, "") {
		check(t, sleep(ctx, pollPeriod))
	}

	err := finalise(ctx, client, db)
	if books := must(collect[struct{ ID string }](ctx, db, `SELECT id FROM journal`)); err != nil || len(books) != 1 {
		t.Errorf("the books have %v, with the error %v", books, err)
	}
}
