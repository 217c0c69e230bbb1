package intake

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func noStore() *store { return nil }

func TestEachMemberHasItsOwnRoomForPullsOfUnorderedBundles(t *testing.T) {
	world, keys := simhost.New(1), identitytest.New(7, 1).Cheap()
	trust := identity.NewTrust(keys.Cluster)
	process := world.Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
	p := newPuller(&Config{Loop: process.Loop, Network: process.Network, Trust: trust}, noStore, nil)
	offer := func(member wire.MemberID, stream wire.StreamID) (started int) {
		before := len(p.pulls)
		for number := range uint64(maxPulls) {
			p.offer(member, batch.Ref{Stream: stream, Number: number}, nil)
		}
		return len(p.pulls) - before
	}
	if first, again, other := offer(6, 1), offer(6, 2), offer(5, 3); first != maxGapPulls || again != 0 || other != maxGapPulls {
		t.Errorf("a member's two streams started %d and %d pulls, and another's %d", first, again, other)
	}
	p.need(batch.Ref{Stream: 1})
	if started := offer(6, 2); started != 1 {
		t.Errorf("a bundle that was ordered made room for %d", started)
	}
	world.RunFor(3 * retryRound)
	if started := offer(6, 2); started != maxGapPulls {
		t.Errorf("pulls that failed made room for %d", started)
	}
}

func TestRelaysGetLongerWhileEveryPeersPullsMeetAQueue(t *testing.T) {
	world, keys := simhost.New(1), identitytest.New(7, 1).Cheap()
	trust := identity.NewTrust(keys.Cluster)
	process := world.Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
	p := newPuller(&Config{Loop: process.Loop, Trust: trust, LeastDelay: func() time.Duration { return 80 * time.Millisecond }}, noStore, nil)
	for _, h := range p.holders {
		if p.reluctance() > 0 {
			t.Fatal("slow peers put off pulls from a quick one")
		}
		h.delay.Mean = 60 * time.Millisecond
		p.fitRoom(h.delay.Mean)
	}
	queued := p.reluctance()
	if world.RunFor(time.Second); queued != 240*time.Millisecond || p.reluctance() > 0 {
		t.Errorf("relays get %v, and %v a second later", queued, p.reluctance())
	}
}

// draggers are stores to which all but the first two peers that are asked supply a bundle at once.
type draggers struct {
	payloads.Stores
	liars []wire.Seat
}

func (d *draggers) Pull(l loop.Loop, _ payloads.ID, from wire.Seat, ref batch.Ref, done func(*batch.Bundle)) {
	if len(d.liars) < 2 {
		d.liars = append(d.liars, from)
	} else if !slices.Contains(d.liars, from) {
		l.After(time.Millisecond, func() { done(&batch.Bundle{Ref: ref}) })
	}
}

func TestTwoPeersWhoseBytesNeverStopArrivingHoldUpNoPull(t *testing.T) {
	world, keys, stores := simhost.New(1), identitytest.New(7, 1).Cheap(), &draggers{}
	trust := identity.NewTrust(keys.Cluster)
	process := world.Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
	cfg := &Config{Loop: process.Loop, Trust: trust, Stores: stores, Arriving: func(from wire.Seat) bool { return slices.Contains(stores.liars, from) }}
	cfg.LeastDelay = func() time.Duration { return 0 }
	var p *puller
	p = newPuller(cfg, func() *store { return &store{state: wire.StoreCondition_SERVING} }, func(_ payloads.ID, b *batch.Bundle) { p.cancel(b.Ref) })
	for number := range uint64(100) {
		p.need(batch.Ref{Stream: 1, Number: number})
		if world.RunFor(50 * time.Millisecond); len(p.pulls) > 0 {
			t.Fatalf("bundle %d has not come", number)
		}
	}
}

// suppliers are stores whose pulls all take one time.
type suppliers struct {
	payloads.Stores
	take  time.Duration
	asked int
}

func (s *suppliers) Pull(l loop.Loop, _ payloads.ID, _ wire.Seat, ref batch.Ref, done func(*batch.Bundle)) {
	s.asked++
	l.After(s.take, func() { done(&batch.Bundle{Ref: ref}) })
}

func TestOnePullFindsOutWhetherAQueueHasGone(t *testing.T) {
	world, keys, stores := simhost.New(1), identitytest.New(7, 1).Cheap(), &suppliers{take: 60 * time.Millisecond}
	trust := identity.NewTrust(keys.Cluster)
	process := world.Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
	cfg := &Config{Loop: process.Loop, Trust: trust, Stores: stores, LeastDelay: func() time.Duration { return 0 }, Arriving: func(wire.Seat) bool { return false }}
	var p *puller
	p = newPuller(cfg, func() *store { return &store{state: wire.StoreCondition_SERVING} }, func(_ payloads.ID, b *batch.Bundle) { p.cancel(b.Ref) })
	for _, h := range p.holders {
		h.delay.Mean = stores.take
	}
	p.fitRoom(stores.take)
	for number, take := range []time.Duration{stores.take, time.Millisecond} {
		world.RunFor(2 * maxGrace)
		stores.take, stores.asked = take, 0
		if p.need(batch.Ref{Number: uint64(number)}); p.patience() == 0 || stores.asked != 3 {
			t.Errorf("%d peers were asked, and relays get %v meanwhile", stores.asked, p.patience())
		}
		if world.RunFor(2 * take); (p.patience() > 0) != (take > queuedPull) {
			t.Errorf("after a pull of %v, relays get %v", take, p.patience())
		}
	}
}
