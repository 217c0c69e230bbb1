package fetch

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

const ms = time.Millisecond

func TestLiveEventsArrivePromptlyFromTheHomeSources(t *testing.T) {
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		r := newRig(t, setup{copies: copies})
		c := r.consume(1, 0, 1)
		r.world.RunFor(50 * ms)
		r.flow(time.Second, 0, 1, 2)
		c.mustCatchUp(100 * ms)
		c.mustHaveWaitedAtMost(10 * ms)
		c.mustAvoid(0, 4, 5, 6)
	})
}

func TestDigestCopiesTakeBytesFromOneSource(t *testing.T) {
	r := newRig(t, setup{copies: wire.Copies_COPIES_DIGEST})
	c := r.consume(1, 0)
	r.flow(time.Second, 0)
	if n := quorum.Count(c.sources, func(s *source) bool { return s.status.Load > 10_000 }); n != 1 {
		t.Fatalf("%d sources are sending bytes", n)
	}
}

func TestOldEventsComeFromDiskAndJoinTheLiveOnes(t *testing.T) {
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		r := newRig(t, setup{copies: copies, cacheBytes: 1 << 20})
		for range 20 {
			r.append(100, 2000, 0, 1)
		}
		c := r.consume(1, 0)
		c.open(1, 777)
		r.flow(300*ms, 0, 1)
		c.mustCatchUp(time.Second)
		c.mustAvoid(0, 4, 5, 6)
	})
}

func TestASlowHandlerStopsOnlyItsOwnLane(t *testing.T) {
	bothCopies(t, func(t *testing.T, copies wire.Copies) {
		r := newRig(t, setup{copies: copies})
		c := r.consume(1, 0, 1)
		c.paused[0] = true
		r.world.RunFor(50 * ms)
		for range 100 {
			r.append(3, 20_000, 0, 1)
			r.world.RunFor(2 * blockTime)
		}
		c.mustCatchUp(100 * ms)
		c.mustHaveWaitedAtMost(20 * ms)
		if held := c.cursor(0).readyCost; held == 0 || held > maxBase {
			t.Fatalf("the paused lane holds %d bytes", held)
		}
		c.paused[0] = false
		c.take(0)
		c.mustCatchUp(time.Second)
		if c.added() > 0 {
			t.Fatal("a spare was tried, though no source was at fault")
		}
	})
}

func TestLargeEventsOnManyLanesStayWithinTheBudget(t *testing.T) {
	r := newRig(t, setup{lanes: 4096, cacheBytes: 1 << 20})
	const large = 3 * maxLoans
	for n := range uint32(large) {
		r.append(2, 100_000, n)
	}
	r.append(1, 1_000_000, 4095)
	r.append(1, 10, lanesUpTo(4096)...)
	c := r.consume(0, lanesUpTo(4096)...)
	for n := range uint32(large) {
		c.paused[n] = true
	}
	r.world.RunFor(time.Second)
	if holding := quorum.Count(c.cursors, func(c *cursor) bool { return c.readyCost > budget/4096 }); holding != maxLoans {
		t.Fatalf("%d lanes hold more than their share, want %d", holding, maxLoans)
	}
	clear(c.paused)
	for n := range uint32(large) {
		c.take(n)
	}
	c.mustCatchUp(2 * time.Second)
	if out := c.ahead.out + c.awaited.out; out != 0 {
		t.Fatalf("%d loans were never repaid", out)
	}
}

func TestStuckLanesDoNotHoldUpLargeEventsOnOthers(t *testing.T) {
	r := newRig(t, setup{lanes: 4096})
	const stuck, flowing = 3 * maxLoans, 4095
	c := r.consume(0, lanesUpTo(4096)...)
	for n := range uint32(stuck) {
		c.paused[n] = true
		r.append(2, 100_000, n)
	}
	r.world.RunFor(time.Second)
	r.append(5, 100_000, flowing)
	for range 10 {
		c.take(flowing) // as a worker does when its handler returns
		r.world.RunFor(100 * ms)
	}
	c.mustCatchUp(100 * ms)
	if c.ahead.out != maxLoans || c.awaited.out != 0 || len(c.ahead.waiting) != stuck-maxLoans {
		t.Fatalf("%d and %d loans are out, and %d lanes wait", c.ahead.out, c.awaited.out, len(c.ahead.waiting))
	}
}

func TestTheLargestEventFitsEveryLimit(t *testing.T) {
	if maxBase < delivery.MaxCost {
		t.Fatal("a lone lane would need a loan for every large event")
	}
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	for range 3 {
		r.append(3, 1_000_000, 0)
	}
	c.mustCatchUp(time.Second)
}

func TestReadingBelowTheStartIsAnErrorAndNeverAJump(t *testing.T) {
	r := newRig(t, setup{})
	for _, b := range r.brokers {
		b.start = 5
	}
	r.append(10, 10, 0, 1)
	c := r.consume(0, 0)
	c.open(1, 5)
	r.world.RunFor(200 * ms)
	if !errors.Is(c.failures[0], client.ErrTrimmed) || c.next[0] != 0 || c.next[1] != 10 {
		t.Fatalf("failures %v, offsets %v", c.failures, c.next)
	}
}

func TestBrokersWithGapsAreLeftForThoseWithTheData(t *testing.T) {
	r := newRig(t, setup{cacheBytes: 1})
	r.append(50, 100, 0)
	for _, b := range r.brokers {
		b.gap = true
	}
	c := r.consume(1, 0)
	r.idle(2 * time.Second)
	for _, id := range []int{0, 5, 6} {
		r.brokers[id].gap = false
	}
	c.mustCatchUp(time.Second)
	r.idle(time.Second)
	c.mustAvoid(1, 2, 3, 4)
}

func TestAccessListsAreEnforcedAlsoMidStream(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(0, 0)
	r.flow(100*ms, 0)
	c.mustCatchUp(100 * ms)
	had := c.next[0]
	closed := identitytest.Changed(r.keys.Cluster, func(c *wire.Cluster) {
		c.Topics[0].Readers, c.Groups[0].Members = []uint32{1}, []uint32{1}
	})
	for _, b := range r.brokers {
		b.trust.Set(closed)
	}
	r.flow(500*ms, 0)
	if !errors.Is(c.failures[0], client.ErrDenied) || c.next[0] != had {
		t.Fatalf("got %d events after the change, and error %v", c.next[0]-had, c.failures[0])
	}
}

func TestARecoveringBrokerIsNotASource(t *testing.T) {
	r := newRig(t, setup{})
	r.brokers[1].feed.SetServing(false)
	c := r.consume(1, 0)
	r.flow(100*ms, 0)
	r.brokers[2].feed.SetServing(false)
	r.flow(100*ms, 0)
	c.mustCatchUp(100 * ms)
	c.mustAvoid(1, 2)
}

func TestVouchingForADroppedLaneEnds(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	c.vouching[0] = true
	r.flow(50*ms, 0)
	for _, b := range r.brokers {
		b.process.Freeze()
	}
	ended := false
	c.Vouch([]StrandSpan{{0, 0, c.next[0]}}, func(Vouched) { ended = true })
	if r.world.RunFor(time.Second); ended {
		t.Fatal("vouchers came from frozen brokers")
	}
	c.Drop(0)
	if r.world.RunFor(ms); !ended {
		t.Fatal("still waiting")
	}
}

func TestVouchingGoesOnWhenRetentionPassesACommitWhoseResultWasLost(t *testing.T) {
	r := newRig(t, setup{})
	c := r.consume(1, 0)
	c.vouching[0] = true
	r.append(10, 10, 0)
	r.idle(200 * ms)
	for _, b := range r.brokers {
		b.start = 5
	}
	r.append(1, 10, 0)
	r.idle(200 * ms)
	for _, id := range c.sourceIDs() {
		r.brokers[id].process.Machine.Reset(1)
	}
	r.idle(200 * ms)
	var got []*wire.Signed
	c.Vouch([]StrandSpan{{0, 0, 11}}, func(v Vouched) { got = v.Vouchers })
	r.idle(2 * time.Second)
	c.checkVouchers(StrandSpan{0, 5, 11}, got)
}

func TestAReaderEndsWithItsSpans(t *testing.T) {
	r := newRig(t, setup{})
	r.append(10, 10, 0, 1, 2)
	reader := NewReader(r.client(identity.Reader), identitytest.TopicID, []Span{{0, 2, 7}, {1, 0, 10}, {2, 4, 4}})
	got, ended := make([]int, 3), false
	var next func([]Batch, error)
	next = func(batches []Batch, err error) {
		if ended = len(batches) == 0; err != nil {
			t.Fatal(err)
		}
		for _, b := range batches {
			got[b.Lane] += len(b.Events)
		}
		if !ended {
			reader.Next(next)
		}
	}
	reader.Next(next)
	if !r.world.RunUntil(time.Second, func() bool { return ended }) || !slices.Equal(got, []int{5, 10, 0}) {
		t.Fatalf("ended: %v, with %v events", ended, got)
	}
}
