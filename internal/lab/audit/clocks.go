package audit

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// A server's calendar is wrong by the duration in the file of its name that has this suffix.
const stepped = ".stepped"

// farAhead is past the age of retention, and within the dates of certificates.
const farAhead = 100 * 24 * time.Hour

func (p part) withCalendar(l loop.Loop) loop.Loop {
	ahead := new(atomic.Int64)
	look := func() {
		text, _ := os.ReadFile(p.flag(stepped))
		step, _ := time.ParseDuration(string(text)) // without the file there is none
		ahead.Store(int64(step))
	}
	look()
	go func() {
		for range time.Tick(retryPause) {
			look()
		}
	}()
	return clock.Stepped{Loop: l, Ahead: ahead}
}

// stepClocks sets wrong the clocks of 2f members, which must not step block time, and then those of all.
func (r *run) stepClocks(ctx context.Context) error {
	step := func(by time.Duration, voters []*node) error {
		return each(slices.Concat(r.nodes[broker], r.nodes[store]), func(n *node) error {
			if !slices.Contains(voters, r.nodes[broker][n.Member]) {
				return os.RemoveAll(n.flag(stepped))
			}
			return config.Replace(n.flag(stepped), []byte(by.String()), config.Public)
		})
	}
	e := Entry{Kind: Stepped}
	for _, by := range []time.Duration{farAhead, -time.Hour} {
		e.Began = now()
		if err := errors.Join(step(by, slices.Concat(r.liars, r.honest[:faulty])), r.awaitFlow(ctx), r.awaitFlow(ctx)); err != nil {
			return err
		}
	}
	if err := errors.Join(step(farAhead, r.nodes[broker]), r.awaitDate(ctx, farAhead), r.awaitFlow(ctx), step(0, nil), r.awaitDate(ctx, 0)); err != nil {
		return err
	}
	topic, err := describe(ctx, r.client.DescribeTopic, devnet.Topic)
	for _, l := range topic {
		e.Number += l.Start
	}
	r.note(e)
	return err
}

// awaitDate waits for a lane's latest event to be dated about that far from now.
func (r *run) awaitDate(ctx context.Context, ahead time.Duration) error {
	return await(ctx, "block time to follow the clocks", func(ctx context.Context) bool {
		topic, err := r.client.DescribeTopic(ctx, devnet.Topic)
		if err != nil {
			return false
		}
		last, _ := collect(r.client.Read(ctx, tallylog.Span{Topic: devnet.Topic, Lanes: []int{0}, From: map[int]uint64{0: topic[0].End - 1}, UntilEnd: true}))
		return len(last) > 0 && (time.Until(last[0].Appended)-ahead).Abs() < longestFault
	})
}

// wellDated reports whether a proof's date lies between the send and the proof. An outage counts as a second, and block
// time cannot make up the rest while 2f clocks are behind. So dates may then lag, though not go back.
func (j *judge) wellDated(proof Entry, sent int64) bool {
	date := proof.Appended
	for _, s := range j.of[Stepped] {
		if ahead := date - int64(farAhead); s.Began < ahead && ahead < s.At {
			return true
		}
		if s.Began < sent && sent < s.At {
			sent = s.Began - int64(time.Second)
		}
	}
	return sent-int64(j.predating(proof.Height)) <= date && date <= proof.At
}

// clocksRemoveNothing: a step past the age of retention removes no event.
func (j *judge) clocksRemoveNothing() {
	for _, e := range j.of[Stepped] {
		j.require(e.Number == 0, "%d events were removed while the clocks were wrong", e.Number)
	}
}
