package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// none checks that a fetch waits, and gets nothing.
func (w *wire) none(offset int64) {
	w.Helper()
	if records, code := w.fetch(offset, 1<<20, 500*time.Millisecond); len(records) > 0 || code != 0 {
		w.Fatalf("a fetch from %d got %d records and %v", offset, len(records), kerr.ErrorForCode(code))
	}
}

// awaitRecall fetches from offset 2, beyond a gap, until the consumer is asked to join again.
func (c *classic) awaitRecall(w *wire) {
	eventually(c, "it is asked to start again", func() bool { w.none(2); return c.heartbeat() != 0 })
}

func TestNoReaderOfItsCallerLetsAConsumerLeap(t *testing.T) {
	for name, read := range map[string]func(c *classic, reader *wire){
		"it comes later":   func(c *classic, reader *wire) { c.none(2); reader.one(0); reader.one(1); reader.one(2) },
		"it came first":    func(_ *classic, reader *wire) { reader.one(0); reader.one(1); reader.one(2) },
		"it stopped there": func(_ *classic, reader *wire) { reader.one(0); reader.one(1); _ = reader.Close() },
		"it got all in one answer": func(_ *classic, reader *wire) {
			eventually(reader, "it has all", func() bool {
				records, _ := reader.fetch(0, 1<<20, fetchWait)
				return len(records) == 3
			})
		},
		"it goes on tailing": func(_ *classic, reader *wire) { reader.fetch(0, 1<<20, fetchWait); reader.none(3) },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			var log logged
			r := newRig(t, tallytest.Config{Lanes: 1}, log.instead)
			r.fill(0, make([]tallylog.Event, 3)...)
			c := r.join("same", group)
			read(c, r.dial("same"))
			leaper := r.dial("same")
			c.awaitRecall(leaper)
			c.startAgain()
			eventually(t, "it is told", func() bool {
				records, code := leaper.fetch(2, 1, fetchWait)
				if len(records) > 0 {
					t.Fatal("it was served beyond the gap")
				}
				return code == kerr.TopicAuthorizationFailed.Code
			})
			if !log.has("a client.id of its own") || !log.has("--allow-skips") {
				t.Error("the log does not say what to do")
			}
			if c.commit(3) == 0 {
				t.Error("it committed what only the reader was sent")
			}
			r.wantCommitted(0)
		})
	}
}

func TestAReaderOfItsCallerHidesNoSkipFromTheLedger(t *testing.T) {
	for name, readerFirst := range map[string]bool{"it comes later": false, "it came first": true} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			r.allowSkips()
			r.fill(0, make([]tallylog.Event, 3)...)
			c, reader := r.join("same", group), r.dial("same")
			if readerFirst {
				reader.one(0)
				c.awaitRecall(c.wire)
				c.startAgain()
			}
			c.one(2)
			reader.none(0)
			wantCode(t, c.skipTo(3), nil)
			if rejected := r.rejected(); len(rejected) != 2 || rejected[2] {
				t.Errorf("%v are rejected", rejected)
			}
		})
	}
}

func TestASeekIsNotCommittedOnceTheGroupAllowsNoSkips(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.allowSkips()
		r.fill(0, make([]tallylog.Event, 3)...)
		c := r.join("c", group)
		c.one(2)
		r.propose(tallylog.UpdateGroup(group, func(g *tallylog.GroupConfig) { g.AllowSkips = false }))
		c.listGroups()
		wantCode(t, c.skipTo(3), kerr.PolicyViolation)
		r.wantCommitted(0)
	})
}

// kafka-go goes on from amid an answer that broke off, and librdkafka drops what it has read ahead when it is paused.
func TestAConsumerThatDialsAgainGoesOnAfterItsCommitWithNoRepeat(t *testing.T) {
	for name, skips := range map[string]bool{"by default": false, "where it could skip": true} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1})
			if r.fill(0, make([]tallylog.Event, 5)...); skips {
				r.allowSkips()
			}
			c, broken, next := r.join("c", group), r.dial("c"), r.dial("c")
			for offset := range int64(4) {
				broken.one(offset)
			}
			for handled := range int64(3) { // which takes longer than a fetch would wait with no commit
				for range 8 {
					next.none(3)
				}
				wantCode(t, c.heartbeat(), nil)
				wantCode(t, c.commit(handled+1), nil)
			}
			next.one(3)
			wantCode(t, c.commit(4), nil)
			c.one(4) // on an older connection
			if wantCode(t, c.commit(5), nil); len(r.rejected()) > 0 {
				t.Errorf("%v are rejected", r.rejected())
			}
		})
	}
}

func TestAConsumerThatDialsAgainAndDoesNotCommitMayDoSoAsItStartsAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 3)...)
		c, next := r.join("c", group), r.dial("c")
		r.dial("c").fetch(0, 1<<20, fetchWait)
		c.awaitRecall(next)
		wantCode(t, c.commit(1), nil)
		c.startAgain()
		next.one(1)
		wantCode(t, c.commit(2), nil)
	})
}

// kafka-go cannot join again until its fetches are answered, and by then its consumer would have ended.
func TestAFetchAtAGapIsAnsweredBeforeItsConsumerMissesAHeartbeat(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, 3)...)
		c, next := r.join("c", group), r.dial("c")
		c.one(0)
		must(0, c.Close())(t)
		if records, code := next.fetch(1, 1<<20, 9*time.Second); len(records) > 0 || code != 0 {
			t.Fatalf("it got %d records and %v", len(records), kerr.ErrorForCode(code))
		}
		c.wire = r.dial("c")
		wantCode(t, c.commit(1), nil)
		next.one(1)
	})
}

func TestATailingReaderOfItsCallerCostsAConsumerThatMaySkipOneStart(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.allowSkips()
		r.fill(0, make([]tallylog.Event, 3)...)
		c := r.join("same", group)
		r.dial("same").one(2)
		eventually(t, "it is asked to start again", func() bool { c.none(0); return c.heartbeat() != 0 })
		c.startAgain()
		r.dial("same").fetch(2, 1, fetchWait) // it is the quicker again
		records, _ := c.fetch(0, 1, fetchWait)
		c.only(0, records)
		if wantCode(t, c.commit(1), nil); len(r.rejected()) > 0 {
			t.Errorf("%v are rejected", r.rejected())
		}
	})
}

func TestAConsumerThatSeeksAndDialsAgainMayStillSkip(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.allowSkips()
		r.fill(0, make([]tallylog.Event, 3)...)
		c := r.join("c", group)
		r.dial("c").one(1)
		c.awaitRecall(c.wire)
		c.startAgain()
		c.one(2)
		wantCode(t, c.skipTo(3), nil)
	})
}

// A consumer whose connection has broken sends the same requests.
func TestAReaderInAConsumersOwnProgramWithItsClientIDLetsItSkipNothing(t *testing.T) {
	known.Limit(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 2)...)
		c, reader := r.join("same", group), r.dial("same")
		reader.one(0)
		reader.one(1)
		c.commit(2)
		r.wantCommitted(0)
	})
}
