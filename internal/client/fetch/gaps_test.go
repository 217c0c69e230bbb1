package fetch

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// riddle leaves each run of ten events with three of the first five brokers, and none with the last two.
func riddle(r *rig) {
	for id, b := range r.brokers {
		b.lacks = func(lane uint32, offset int) bool { return id >= 5 || (id+int(lane)+offset/10)%5 < 2 }
	}
}

func TestALaneIsReadThoughNoThreeBrokersHaveAllOfIt(t *testing.T) {
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		for _, worker := range []wire.WorkerID{0, 1} {
			r := newRig(t, setup{cacheBytes: 1, copies: copies})
			r.append(60, 100, 0, 1)
			r.idle(3 * time.Second)
			riddle(r)
			c := r.consume(worker, 0, 1)
			for range 30 {
				r.idle(time.Second)
			}
			c.mustCatchUp(time.Second)
		}
	})
}

func TestLanesThatNoThreeBrokersShareAreVouchedForOneAtATime(t *testing.T) {
	r := newRig(t, setup{cacheBytes: 1})
	r.append(5, 100, 0)
	r.append(8, 100, 1)
	r.idle(3 * time.Second)
	riddle(r)
	c := r.consume(1, 0, 1)
	c.vouching[0], c.vouching[1] = true, true
	r.idle(5 * time.Second)
	var got Vouched
	spans := []StrandSpan{{0, 0, 5}, {1, 0, 8}}
	c.Vouch(spans, func(v Vouched) { got = v })
	r.idle(10 * time.Second)
	if len(got.Short) != 1 || got.Short[0]+got.Short[1] != 0 {
		t.Fatalf("the spans were cut to %v, want all of one lane left out", got.Short)
	}
	for _, span := range spans {
		if _, short := got.Short[span.Strand]; !short {
			c.checkVouchers(span, got.Vouchers)
		}
	}
}

func TestLiarsThatDenyAllButOneEventDoNotKeepCommitsThatSmall(t *testing.T) {
	const events, run = 1200, 200
	r := newRig(t, setup{cacheBytes: 1})
	r.append(events, 100, 0)
	r.idle(3 * time.Second)
	c := r.consume(2, 0) // whose first sources have the first run
	for id, b := range r.brokers {
		b.lacks = func(lane uint32, offset int) bool {
			if id >= 5 {
				return offset > int(c.committed[lane])
			}
			return (id+offset/run)%5 < 2
		}
	}
	c.vouching[0] = true // so that it reads past a gap before it commits
	r.idle(10 * time.Second)
	c.vouching[0], c.paced = false, true
	for range 60 {
		c.commit(0)
		r.idle(time.Second)
	}
	if c.committed[0] != events {
		t.Fatalf("%d of %d events are committed", c.committed[0], events)
	}
}

func TestAReadEndsWhenRetentionPassesBetweenItsOnlySources(t *testing.T) {
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		for early := 1; early < 3; early++ {
			r := newRig(t, setup{cacheBytes: 1, copies: copies})
			for _, b := range r.brokers[:early] {
				b.start = 5
			}
			r.append(10, 100, 0)
			r.idle(3 * time.Second)
			for _, b := range r.brokers[3:] {
				b.gap = true
			}
			c := r.consume(0, 0)
			r.idle(2 * time.Second)
			for _, b := range r.brokers[:3] {
				b.start = 5
			}
			r.append(1, 100, 1) // a block, to carry the new start
			r.idle(10 * time.Second)
			if !errors.Is(c.failures[0], client.ErrTrimmed) || c.next[0] != 0 {
				t.Errorf("with %d early, the read is at %d, and its error is %v", early, c.next[0], c.failures[0])
			}
		}
	})
}

func TestAFalseStartDoesNotEndOrStarveARead(t *testing.T) {
	r := newRig(t, setup{cacheBytes: 1})
	r.brokers[5].start, r.brokers[6].start = 5, 5
	r.append(10, 100, 0)
	r.idle(3 * time.Second)
	for _, b := range r.brokers[2:5] {
		b.gap = true
	}
	c := r.consume(0, 0)
	r.idle(20 * time.Second)
	r.brokers[2].gap = false
	c.mustCatchUp(time.Second)
}
