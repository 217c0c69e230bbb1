package producer_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func (s *sender) addRun(writer batch.WriterID, first uint32, e lane.Fields) producer.Ticket {
	s.t.Helper()
	ticket, room, err := s.AddRuns(&batch.Trailer{Writer: writer, Runs: []batch.Run{{Lane: e.Lane, Events: 1, First: first, Replaces: batch.NoEntry}}}, []lane.Fields{e})
	if err != nil || room != nil {
		s.t.Fatalf("the run was not taken: %v", err)
	}
	return ticket
}

func (s *sender) wantOffset(ticket producer.Ticket, want uint64) {
	s.t.Helper()
	if err := s.outcome(ticket); err != nil {
		s.t.Fatal(err)
	}
	if _, offsets, _ := ticket.Outcome(); offsets[0] != want {
		s.t.Fatalf("offset %d, want %d", offsets[0], want)
	}
}

func TestRunsThatAreTurnedBackLeaveTheSessionWorking(t *testing.T) {
	s := open(t, start(t), 0, "")
	e, elsewhere := s.event(1)[0], lane.Fields{Lane: lane.ID{Topic: 1, Number: 1}}
	s.wantOffset(s.addRun(1, 0, e), 0)
	fresh, repeat, other := s.addRun(1, 0, elsewhere), s.addRun(1, 0, e), s.addRun(2, 0, e)
	plain := s.send(nil)
	if fresh.Batch != repeat.Batch || other.Batch == repeat.Batch || plain.Batch == other.Batch {
		t.Fatal("a batch must join the runs of one writer, and nothing else")
	}
	if err := s.outcome(repeat); !errors.Is(err, producer.ErrTurnedBack) || repeat.NoRoom() {
		t.Fatalf("the repeat: %v", err)
	}
	if fresh.Entry(0).Stamp() != batch.NoEntry || repeat.Entry(0).Stamp() != batch.StampOf(0, 1) {
		t.Errorf("entries %x and %x", fresh.Entry(0), repeat.Entry(0))
	}
	s.wantOffset(other, 1)
	s.wantOffset(plain, 2)
}

// Brokers of the last release could not parse it.
func TestNoRunIsOrderedBeforeTheVote(t *testing.T) {
	for name, stores := range map[string][]int{"without stores": {0}, "with stores": {1}} {
		t.Run(name, func(t *testing.T) {
			c := startPrivate(t, identitytest.Stores(stores...), func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })
			s := open(t, c, 0, "")
			early := s.addRun(1, 0, s.event(1)[0])
			if c.RunFor(2 * time.Second); final(early) {
				t.Fatal("the batch has an outcome")
			}
			s.change(func(c *wire.Cluster) { c.Rules = uint32(identity.FifthRules) })
			s.wantOffset(early, 0)
		})
	}
}

func TestAProducerThatEncryptsSendsNoPrivateRunInTheClear(t *testing.T) {
	c := startPrivate(t)
	s := open(t, c, 0, "")
	s.Producer = nil
	producer.Open(producer.Config{Client: s.core, Encrypts: true}, 5*time.Second, func(p *producer.Producer, _ error) { s.Producer = p })
	c.Await("the producer opens", 10*time.Second, func() bool { return s.Producer != nil })
	e := lane.Fields{Lane: lane.ID{Topic: secretTopic}, Value: []byte(secretText)}
	s.wantOffset(s.addRun(1, 0, e), 0)
	s.change(addReader)
	s.wantOffset(s.addRun(1, 1, e), 1)
	s.expectSecretOnNoDisk()
}

// A Kafka client has only five requests in flight, so each wait here makes its next records wait too.
func TestTheRestOfALargeRequestDoesNotWaitForThePace(t *testing.T) {
	c, r, senders := inStep(t)
	c.RunFor(time.Second)
	s, before := senders[0], r.Figures().Batches
	s.addRun(1, 0, lane.Fields{Lane: lane.ID{Topic: 1, Number: 10}, Value: make([]byte, 130<<10)})
	rest := s.addRun(1, 0, lane.Fields{Lane: lane.ID{Topic: 1, Number: 11}})
	s.wantOffset(rest, 0)
	c.RunFor(100 * time.Millisecond) // the figures are a tick old
	if waited := rest.Batch.Waited(); waited > time.Millisecond/2 || r.Figures().Batches != before+2 {
		t.Errorf("the last of %d batches waited %v", r.Figures().Batches-before, waited)
	}
}

func TestARunsResultDoesNotWaitForLaterOnes(t *testing.T) {
	proofs := func(send func(*sender, int)) (n int) {
		c, s := crowded(t, func(m *wire.ToProducer) {
			if m.Result != nil {
				n++
			}
		})
		for i := range 100 {
			send(s, i)
			c.RunFor(5 * time.Millisecond)
		}
		return n
	}
	plain := proofs(func(s *sender, _ int) { s.send(nil) })
	numbered := proofs(func(s *sender, i int) { s.addRun(batch.WriterID(i+1), 0, s.event(1)[0]) })
	if 2*numbered < 3*plain {
		t.Errorf("runs got their results in %d messages, and plain batches in %d", numbered, plain)
	}
}
