package producer_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/relay"
)

// inStep opens nine producers at one relay, and loads them until they have its beat.
func inStep(t *testing.T, edits ...func(*wire.ToProducer)) (*brokertest.Cluster, *relay.Relay, []*sender) {
	c := start(t)
	host, process := c.Client(1, identity.Relay)
	r := relay.Start(relay.Config{Client: host, Advertise: process.Machine.Address, Log: process.Log})
	c.Await("the relay has a stream", time.Second, r.Ready)
	slowDisks(c, 2*time.Millisecond)
	var senders []*sender
	for lane := range uint32(9) {
		senders = append(senders, open(t, c, 1, "", edits...))
		senders[lane].lane = lane
		load(c, 35*time.Millisecond, senders...)
	}
	load(c, time.Second, senders...)
	return c, r, senders
}

func TestOneBundleTakesABatchOfEachSteadyProducer(t *testing.T) {
	c, r, senders := inStep(t)
	before := r.Figures()
	load(c, 100*beatOfNine, senders...)
	bundles, batches := r.Figures().Bundles-before.Bundles, r.Figures().Batches-before.Batches
	if bundles < 90 || bundles > 110 || batches < 8*bundles {
		t.Errorf("100 beats had %d batches in %d bundles", batches, bundles)
	}
	for _, s := range senders {
		s.expectAllOnceInOrder()
	}
}

func TestProducersKeepInStepThoughWordOfTheBeatIsOftenLate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	c, r, senders := inStep(t, func(m *wire.ToProducer) {
		if m.NextBeat > 0 && random.IntN(5) == 0 {
			m.NextBeat = (m.NextBeat+m.Beat/3)%m.Beat + 1
		}
	})
	before := r.Figures().Bundles
	if load(c, 100*beatOfNine, senders...); r.Figures().Bundles-before > 110 {
		t.Errorf("100 beats had %d bundles", r.Figures().Bundles-before)
	}
}

func TestACallerThatWaitsForEachResultDoesNotWaitForTheBeat(t *testing.T) {
	c, _, senders := inStep(t)
	slowDisks(c, 0)
	s := open(t, c, 1, "")
	s.lane = 10
	s.send(nil)
	loop.Every(s.core.Loop, 100*time.Microsecond, func() {
		if len(s.waiting()) == 0 {
			s.send(nil)
		}
	})
	if load(c, 100*beatOfNine, senders...); len(s.tickets) < 130 {
		t.Errorf("it had %d results in 100 beats", len(s.tickets))
	}
}

// beatOfNine is the time between the turns of nine producers of a member that is the only one to send.
const beatOfNine = 8 * time.Millisecond
