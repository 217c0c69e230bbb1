package apitest

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// ordinary is a handler that writes to a database, and the load that it gets with default settings.
type ordinary struct {
	members, workers, lanes int
	perSecond               int           // events in each lane
	burst                   int           // more in the first lane, at once
	fixed, each             time.Duration // of a call
	dear                    time.Duration // for each event of the burst, if that is more
	unevenBy                float64       // the part by which a call's time varies either way
	pool                    int           // connections of each worker
	deadline                time.Duration // of its own, for a call
	stalls                  time.Duration // for how long the database does, which all workers share
	// keepsUpWithin bounds the last events' delay, but for the burst's lane.
	keepsUpWithin time.Duration
}

func TestOrdinaryHandlersKeepUpAndNoCallIsCutOff(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, o := range map[string]ordinary{
		"2 s whatever the batch":           {workers: 4, lanes: 4, perSecond: 40, fixed: 2000 * ms, keepsUpWithin: 4500 * ms},
		"0.95 s whatever the batch":        {workers: 4, lanes: 8, perSecond: 20, fixed: 950 * ms, keepsUpWithin: 2200 * ms},
		"a fixed time and dear events":     {workers: 4, lanes: 4, perSecond: 38, fixed: 300 * ms, each: 20 * ms, keepsUpWithin: 3000 * ms},
		"a burst beside a fixed time":      {workers: 4, lanes: 4, perSecond: 2, burst: 1000, fixed: 600 * ms, each: 20 * ms, keepsUpWithin: 1500 * ms},
		"that, among seven members":        {members: 7, workers: 7, lanes: 7, perSecond: 2, burst: 1000, fixed: 600 * ms, each: 20 * ms, keepsUpWithin: 1500 * ms},
		"a burst of slow events":           {workers: 4, lanes: 4, perSecond: 1, burst: 60, each: 300 * ms, keepsUpWithin: 1000 * ms},
		"a small pool of connections":      {workers: 1, lanes: 64, perSecond: 4, fixed: 160 * ms, pool: 4, keepsUpWithin: 5700 * ms},
		"a deadline that dear events pass": {workers: 4, lanes: 4, perSecond: 100, burst: 1000, each: ms / 5, dear: 5 * ms, deadline: time.Second, keepsUpWithin: 500 * ms},
		"a database that stalls":           {workers: 4, lanes: 8, perSecond: 10, fixed: 800 * ms, each: ms, stalls: 12 * time.Second, keepsUpWithin: 2200 * ms},
		"uneven calls":                     {workers: 4, lanes: 4, perSecond: 10, burst: 1000, fixed: 100 * ms, each: 20 * ms, unevenBy: 0.5, keepsUpWithin: 1000 * ms},
	} {
		madeup.Run(t, name, o.play)
	}
}

// books is what the workers of one play have done.
type books struct {
	sync.Mutex
	random     *rand.Rand
	stallUntil time.Time
	next       map[int]uint64 // by lane
	delays     map[int]time.Duration
	handled    int
}

func (o ordinary) play(t *testing.T) {
	const seconds, troubleAt = 30, 5
	cluster := madeup.Cluster(t, tallytest.Config{Members: o.members, Lanes: o.lanes})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer func() { cancel(); running.Wait() }()
	b := &books{random: rand.New(rand.NewPCG(1, 1)), next: map[int]uint64{}, delays: map[int]time.Duration{}}
	for member := range o.workers {
		w, err := cluster.Client(member).NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, o.handler(t, b))
		must(t, err)
		running.Go(func() { _ = w.Run(ctx) }) // it ends with the context
	}
	time.Sleep(2 * time.Second)

	p, err := cluster.Client(0).OpenProducer(ctx, "")
	must(t, err)
	sent := 0
	send := func(lanes, each int, value string) {
		var events []tallylog.Event
		for i := range lanes * each {
			events = append(events, tallylog.Event{Topic: tallytest.Topic, Lane: new(i % lanes), Value: []byte(value)})
		}
		_, err := p.Send(ctx, nil, events...)
		must(t, err)
		sent += len(events)
	}
	for half := range 2 * seconds {
		if half == 2*troubleAt {
			b.Lock()
			b.stallUntil = time.Now().Add(o.stalls)
			b.Unlock()
			if o.burst > 0 {
				send(1, o.burst, "burst")
			}
		}
		if each := (o.perSecond + half%2) / 2; each > 0 {
			send(o.lanes, each, "usual")
		}
		time.Sleep(time.Second / 2)
	}
	for done := false; !done && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		b.Lock()
		done = b.handled >= sent
		b.Unlock()
	}
	b.Lock()
	defer b.Unlock()
	if b.handled != sent {
		t.Errorf("%d events of %d were handled", b.handled, sent)
	}
	for lane, delay := range b.delays {
		if delay > o.keepsUpWithin && (lane > 0 || o.burst == 0) {
			t.Errorf("the last call of lane %d ended %v after its first event was sent", lane, delay)
		}
	}
}

func (o ordinary) handler(t *testing.T, b *books) tallylog.Handler {
	pool := make(chan struct{}, o.pool)
	return func(ctx context.Context, batch tallylog.Batch) error {
		if o.pool > 0 {
			pool <- struct{}{}
			defer func() { <-pool }()
		}
		takes := o.fixed
		for _, e := range batch.Events {
			if takes += o.each; string(e.Value) == "burst" {
				takes += o.dear
			}
		}
		b.Lock()
		takes = time.Duration(float64(takes)*(1+o.unevenBy*(2*b.random.Float64()-1))) + max(time.Until(b.stallUntil), 0)
		b.Unlock()
		if o.deadline > 0 && takes > o.deadline {
			time.Sleep(o.deadline)
			return context.DeadlineExceeded
		}
		time.Sleep(takes)

		b.Lock()
		defer b.Unlock()
		first := batch.Events[0]
		if ctx.Err() != nil || first.Offset != b.next[first.Lane] {
			t.Errorf("a call of %v from offset %d of lane %d, where %d was due, ended with %v", takes, first.Offset, first.Lane, b.next[first.Lane], context.Cause(ctx))
		}
		b.next[first.Lane], b.delays[first.Lane] = first.Offset+uint64(len(batch.Events)), time.Since(first.Timestamp)
		b.handled += len(batch.Events)
		return nil
	}
}
