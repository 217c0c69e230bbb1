package producer_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// crowded returns a producer that shares its relay with enough others for results to gather.
func crowded(t *testing.T, edit func(*wire.ToProducer)) (*brokertest.Cluster, *sender) {
	c := start(t)
	c.Relay(1)
	for range 14 {
		open(t, c, 1, "")
	}
	s := open(t, c, 1, "", edit)
	for _, n := range c.Nodes {
		n.Machine.SyncTime = 4 * time.Millisecond // so that batches overlap
	}
	return c, s
}

func TestABusyProducersResultsShareProofs(t *testing.T) {
	var proofs, results int
	c, s := crowded(t, func(m *wire.ToProducer) {
		if m.Result != nil {
			proofs, results = proofs+1, results+1+len(m.Earlier)
		}
	})
	load(c, time.Second, s)
	s.expectAllOnceInOrder()
	if results < 2*(proofs-1) || s.dials != 1 || s.longest > 100*time.Millisecond { // the first and the last may go alone
		t.Errorf("%d results took %d proofs and %d relays, with %v between two", results, proofs, s.dials, s.longest)
	}
}

func TestAResultThatNoOtherWillFollowIsSentAtOnce(t *testing.T) {
	c, s := crowded(t, func(*wire.ToProducer) {})
	began := c.Elapsed()
	for range 10 {
		if err := s.outcome(s.send(nil)); err != nil {
			t.Fatal(err)
		}
	}
	if each := (c.Elapsed() - began) / 10; each > 30*time.Millisecond {
		t.Errorf("each send waited %v for its result", each)
	}
}

func TestARelayCannotChangeAResultThatSharesAProof(t *testing.T) {
	forged := 0
	c, s := crowded(t, func(m *wire.ToProducer) {
		var result wire.BatchResult
		if len(m.Earlier) > 0 && forged == 0 && wire.Decode(m.Earlier[0], &result) == nil {
			result.Offsets[0]++
			m.Earlier[0] = wire.Encode(&result)
			forged++
		}
	})
	load(c, 300*time.Millisecond, s)
	s.expectAllOnceInOrder()
	if forged != 1 || s.dials != 2 {
		t.Errorf("after %d forgeries, %d relays were dialled", forged, s.dials)
	}
}

func TestProducersThatStartTogetherAreSlowedBeforeBrokersCountThem(t *testing.T) {
	t.Parallel()
	const producers, sends = 80, 30
	c, batches := start(t), 0
	c.Relay(1)
	senders := make([]*sender, producers)
	for i := range senders {
		senders[i] = open(t, c, 1, "", func(m *wire.ToProducer) {
			if m.Result != nil {
				batches += 1 + len(m.Earlier)
			}
		})
	}
	for _, when := range []string{"at first", "after a pause"} {
		batches = 0
		load(c, sends*5*time.Millisecond, senders...)
		if c.RunFor(100 * time.Millisecond); batches == 0 || batches > producers*sends/2 {
			t.Errorf("%s, %d events took %d batches", when, producers*sends, batches)
		}
		// They go on lightly, so that each is told a quicker pace before the pause.
		for _, s := range senders {
			c.RunFor(10 * time.Millisecond)
			s.send(nil)
		}
		c.RunFor(time.Second)
	}
}
