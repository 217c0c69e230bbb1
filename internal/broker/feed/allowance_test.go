package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// flooded returns a delayed broker, and a worker whose member is in debt for seconds to come.
func flooded(t *testing.T) (*rig, *peer) {
	r := newRig(t, Config{Delayed: func() bool { return true }})
	r.fullReads = true
	p := r.worker()
	r.RunFor(2 * time.Second) // so that paid traffic is at its least
	for range 100 {
		r.feed.accountOf(1).spend(1 << 20)
	}
	return r, p
}

func TestEveryLaneOfAThrottledOwnerAdvancesEachSecondAndGainsAsFastAsEventsArrive(t *testing.T) {
	r, p := flooded(t)
	var lanes []uint32
	for n := range uint32(identitytest.Lanes) {
		lanes = append(lanes, n)
	}
	r.append(1000, slices.Repeat(lanes, 200)...)
	r.RunFor(ms)
	p.subscribe(plenty, lanes...)
	const perSecond = 40
	ends := make([]uint64, len(lanes))
	for second := uint64(1); second <= 4; second++ {
		p.deliveries = nil
		for range perSecond {
			r.append(1000, lanes...)
			r.RunFor(time.Second / perSecond)
		}
		for _, down := range p.deliveries {
			for _, part := range down.Parts {
				ends[part.Lane] = part.End
			}
		}
		// It may have a survey's earnings in hand.
		if least := 2*perSecond*second - perSecond/2; slices.Min(ends) < least || len(p.deliveries) > 8 {
			t.Fatalf("after %d s the lanes are at %v, and the last second took %d frames", second, ends, len(p.deliveries))
		}
	}
}

func TestAnOwnerThatStoodByGetsWhatItHasEarnedOnceThoughItsMemberIsInDebt(t *testing.T) {
	r, p := flooded(t)
	ask := func(id, from uint64) (parts int) {
		p.deliveries = nil
		transport.Send(p.conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: id, Epoch: 1, From: from, Credit: plenty}}})
		r.RunFor(5 * ms)
		for _, down := range p.deliveries {
			parts += len(down.Parts)
		}
		return parts
	}
	ask(1, delivery.PastAnyEnd)
	r.append(100_000, 0, 0)
	if r.RunFor(100 * ms); slices.ContainsFunc(p.deliveries, func(down *wire.FeedDown) bool { return len(down.Parts)+len(down.Notices) > 0 }) {
		t.Fatal("it was sent something while it stood by")
	}
	if ask(2, 0) == 0 || p.lastPart().End != 2 {
		t.Fatal("it was not sent the new events")
	}
	if ask(3, delivery.PastAnyEnd); ask(4, 0) > 0 {
		t.Fatal("it was sent them again")
	}
}

func TestSmallAppendsDoNotPayForLargeOldEvents(t *testing.T) {
	r, p := flooded(t)
	r.append(900_000, 0)
	for id := range uint64(8) {
		transport.Send(p.conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: id + 1, Epoch: 1, Credit: plenty}}})
		r.RunFor(5 * ms)
		r.append(70_000, 0)
		r.RunFor(2 * statusPeriod)
	}
	if p.bytes > 0 {
		t.Fatalf("it was sent %d bytes", p.bytes)
	}
}

func TestAConsumerIsToldItsShareOfWhatItsMemberMayBeSent(t *testing.T) {
	r, _ := flooded(t)
	r.append(1000, 0)
	var readers []*peer
	for range 4 {
		p := r.reader(1)
		p.subscribe(plenty, 0)
		readers = append(readers, p)
	}
	if r.RunFor(time.Second); readers[0].status.Share != minPaid/4 {
		t.Fatalf("got %v", readers[0].status)
	}
}

func TestABusyLaneGainsOnSlowReadsAsQuietOnesDo(t *testing.T) {
	r := newRig(t, Config{CacheBytes: 1})
	r.fullReads, r.readTime = true, 100*ms
	p := r.worker()
	// Lane 0 grows by 4 MB a second, which is more than reads of readBytes can bring, and lane 1 by 0.8.
	flow := func(d time.Duration) {
		for range d / (25 * ms) {
			r.append(10_000, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1)
			r.RunFor(25 * ms)
		}
	}
	flow(2 * time.Second)
	p.subscribe(plenty, 0, 1)
	flow(2 * time.Second)
	ends := map[uint32]uint64{}
	for _, down := range p.deliveries {
		for _, part := range down.Parts {
			ends[part.Lane] = part.End
		}
	}
	for n := range uint32(2) {
		if all := uint64(len(r.truth[payments(n)])); ends[n] < all*3/4 {
			t.Errorf("lane %d is at %d of %d", n, ends[n], all)
		}
	}
}
