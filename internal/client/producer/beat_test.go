package producer_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/relay"
)

// beatOfNine is the length of the beat beside inStep's producers.
const beatOfNine = 16 * time.Millisecond

// inStep opens nine producers at one relay, and as many of each of four other members. It loads them until they have the beat.
func inStep(t *testing.T, edits ...func(*wire.ToProducer)) (*brokertest.Cluster, *relay.Relay, []*sender) {
	c := brokertest.Start(t, identitytest.New(7, 1, func(c *wire.Cluster) { c.Topics[0].Lanes = 64 }).Cheap(), 1)
	host, process := c.Client(1, identity.Relay)
	r := relay.Start(relay.Config{Client: host, Advertise: process.Machine.Address, Log: process.Log})
	c.Await("the relay has a stream", time.Second, r.Ready)
	slowDisks(c, 2*time.Millisecond)
	var senders []*sender
	for i := range uint32(5 * 9) {
		senders = append(senders, open(t, c, wire.MemberID(1+i%5), "", edits...))
		senders[i].lane = 16 + i
	}
	load(c, 1500*time.Millisecond, senders...)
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
