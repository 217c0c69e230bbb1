package load

import (
	"context"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// Session is one producer's connection. Send and Outcome are called from one goroutine each.
type Session interface {
	// Send copies the events, and does not wait for their outcome.
	Send(ctx context.Context, events []tallylog.Event) error
	// Outcome waits for the oldest send that it has not yet reported, and appends its positions.
	Outcome(ctx context.Context, positions []tallylog.Position) ([]tallylog.Position, error)
	Close()
}

// Peer is another log that takes the load in Tallylog's place, to be compared with it.
type Peer interface {
	// Open starts a producer. At most window sends, and two more, will await their outcomes.
	Open(member, window int) (Session, error)
	// Work passes a worker's events to handle until ctx ends, as it does when the worker is to depart.
	Work(ctx context.Context, w scenario.Worker, handle tallylog.Handler) error
}

// session is a Session of Tallylog.
type session struct {
	client   *tallylog.Client
	producer *tallylog.Producer
	pending  chan tallylog.Pending
}

func (p *process) open(ctx context.Context, member, sender int, name string, window int) (Session, error) {
	if p.Peer != nil {
		return p.Peer.Open(member, window)
	}
	client, err := p.dial(ctx, sender, p.atSite(member))
	if err != nil {
		return nil, err
	}
	p.sample(member, client)
	s := &session{client: client, pending: make(chan tallylog.Pending, window+2)}
	if s.producer, err = client.OpenProducer(ctx, name); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) Send(ctx context.Context, events []tallylog.Event) error {
	pending, err := s.producer.Send(ctx, nil, events...)
	if err == nil {
		s.pending <- pending
	}
	return err
}

func (s *session) Outcome(ctx context.Context, positions []tallylog.Position) ([]tallylog.Position, error) {
	return (<-s.pending).AppendTo(ctx, positions)
}

func (s *session) Close() { _ = s.client.Close() }
