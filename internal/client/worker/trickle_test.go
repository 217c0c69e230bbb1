package worker_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// noSweep is the network of a voter whose sweep brings its stores nothing, so that they read old events a portion at a time.
type noSweep struct{ transport.Network }

func (n noSweep) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	if ch.Name != spoollink.Channel.Name {
		n.Network.Serve(l, ch, open)
	}
}

// wantLanesKeptThoughReadsTake restarts every store just after a burst in one lane. Each of the burst's events
// fills a read, and the lane's owner handles at once all that it gets.
func wantLanesKeptThoughReadsTake(t *testing.T, trip time.Duration) {
	c := start(t, 4, 100*time.Millisecond, identitytest.Stores(1))
	var wait time.Duration
	for id, n := range c.Nodes {
		n.Kill()
		c.Restart(wire.Seat(id), func(b *broker.Config) { b.Network = slowHistory{noSweep{b.Network}, &wait} })
		c.Await("every broker votes", 10*time.Second, c.AllVoting)
	}
	owner := c.settle(2)[0]
	number := owner.anyLane()
	core, _ := c.Client(0, identity.Producer)
	var p *producer.Producer
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(opened *producer.Producer, _ error) { p = opened })
	c.Await("the producer opens", 5*time.Second, func() bool { return p != nil })
	c.RunFor(15 * time.Second)

	owner.process.Freeze() // so that the burst is still to be sent
	large := []lane.Fields{statetest.Event(number, strings.Repeat("x", 200<<10))}
	for range 60 {
		if _, full, err := p.Add(nil, large); err != nil || full != nil {
			t.Fatal(full, err)
		}
		c.RunFor(20 * time.Millisecond)
	}
	c.RunFor(200 * time.Millisecond)
	wait = trip
	for id, n := range c.Nodes {
		n.Stores[0].Kill()
		c.RestartStore(wire.Seat(id), 0)
	}
	owner.process.Thaw()

	const watched = 20 * time.Second
	var after time.Duration
	for ; after < watched && len(owner.losses) == 0; after += time.Second / 2 {
		c.RunFor(time.Second / 2)
	}
	l := c.describe().Lanes[number]
	if len(owner.losses) > 0 {
		t.Errorf("it lost a lane by %v after %v, with %d events handled and %d committed, of %d", owner.losses, after, len(c.handled[number]), l.Committed, l.End)
	} else if lag := time.Duration(l.Lag); trip == 0 && lag > time.Second || trip > time.Second && lag < watched/2 {
		t.Errorf("the reads did not set the pace, since the lane is %v late", lag)
	}
}

func TestAWorkerKeepsALaneWhoseSourcesAreQuickOrVerySlow(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{0, 2 * time.Second} {
		t.Run(trip.String(), func(t *testing.T) { wantLanesKeptThoughReadsTake(t, trip) })
	}
}

func TestAWorkerKeepsALaneWhoseSourcesTrickle(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(trip.String(), func(t *testing.T) { wantLanesKeptThoughReadsTake(t, trip) })
	}
}
