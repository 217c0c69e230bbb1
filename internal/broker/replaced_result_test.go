package broker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The lock has one producer's batch. The block that it replaces has another's too, so one order of the two moves the first.
func TestAProducerIsToldIfARecoveryKeptItsBatchAtAnotherOffset(t *testing.T) {
	moved := 0
	for first := range 2 {
		l := startLoaded(t, 4, keepAll())
		var producers [2]*producer.Producer
		for i := range producers {
			core, _ := l.Client(wire.MemberID(i+1), identity.Producer)
			producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { producers[i] = p })
			l.Await("the producer opens", 5*time.Second, func() bool { return producers[i] != nil })
		}
		send := func(p *producer.Producer) producer.Ticket {
			ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1, Number: 1}}})
			if err != nil {
				t.Fatal(err)
			}
			l.RunFor(50 * time.Millisecond)
			return ticket
		}
		p := producers[first]
		var ticket producer.Ticket
		height, goOn, _ := l.decideLock(t, true, func() {
			ticket = send(p)
			send(producers[1-first])
		})
		goOn()
		l.Await("every broker votes", time.Minute, l.AllVoting)
		l.RunFor(20 * time.Second)

		var kept *wire.EventFacts
		core, _ := l.Client(1, identity.Reader)
		asked := &wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: 1, Lane: 1}}}
		query.NewClient(core).Ask(asked, time.Second, func(a *wire.Attested, _ error) { kept = a.GetAnswer().GetEvent() })
		l.RunFor(2 * time.Second)
		_, offsets, err := ticket.Outcome()
		if err != nil || kept.GetHeight() != height || kept.GetSession() != uint64(p.Session()) {
			t.Fatalf("the send ended with %v, and the lock %d did not keep it at offset 0: %v", err, height, kept)
		}
		if offsets[0] != 0 {
			moved++
		}
		if lost := errors.Is(p.GivenUp(), client.ErrHistoryLost); lost != (offsets[0] != 0) {
			t.Errorf("the producer was told offset %d, the log has its event at 0, and it has the error %v", offsets[0], p.GivenUp())
		}
	}
	if moved != 1 {
		t.Errorf("%d of the two orders moved the event", moved)
	}
}
