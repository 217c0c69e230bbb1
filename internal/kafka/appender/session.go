package appender

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// openWait bounds one try at opening a session, and openPause parts it from the next.
	openWait, openPause = 10 * time.Second, 100 * time.Millisecond
	// closeWait is how long a session's end is waited for. The cluster frees an idle one by itself.
	closeWait = 5 * time.Second
)

var errRecovered = errors.New("the cluster has been through a recovery")

// Session sends a line's runs through an unnamed producer, which it opens when it has none. It belongs to its client's loop.
type Session struct {
	client   *client.Client
	accepted func() error
	compare  Compare
	line     *Line

	opening  bool
	producer *producer.Producer
	unwatch  [2]func()
	sent     []sent
	// topic is that of the producer's runs, or is mixed.
	topic  string
	closed func() // set once no more runs will come
}

// mixed is no topic's name.
const mixed = "*"

type sent struct {
	run    *Run
	ticket producer.Ticket
}

// Compare finds out whether some stored runs of a topic have any of these events, which are of their lane.
// It must not wait. Later it calls done on the client's loop, with nil if they have none.
type Compare func(topic string, events []lane.Fields, stored []batch.KeptRun, done func(error))

// NewSession returns one that sends nothing while accepted, which must not wait, returns an error.
func NewSession(c *client.Client, accepted func() error, compare Compare) *Session {
	return &Session{client: c, accepted: accepted, compare: compare, line: NewLine()}
}

// Take is that of the line. The runs' events must be fit for a batch, or the producer ends.
func (s *Session) Take(q *Request) {
	s.line.Take(q)
	s.flow()
}

// Abandon is that of the line.
func (s *Session) Abandon(q *Request, err error) {
	s.line.Abandon(q, err)
	s.flow()
}

// Close ends the producer once every run has its answer, and then calls done.
func (s *Session) Close(done func()) {
	s.closed = done
	s.flow()
}

func (s *Session) flow() {
	if s.line.BlockTime = s.client.ProvenTime.Load(); s.line.Waiting() {
		switch err := s.accepted(); {
		case err != nil:
			s.line.Refuse(err)
		case s.producer != nil:
			s.line.Flow(s.send)
		case !s.opening:
			s.open()
		}
	}
	if done := s.closed; done != nil && s.line.Idle() && !s.opening {
		s.closed = nil
		s.end(client.ErrClosed, done)
	}
}

func (s *Session) open() {
	s.opening = true
	producer.Open(producer.Config{Client: s.client, Encrypts: true, Resolved: s.resolved}, openWait, func(p *producer.Producer, err error) {
		resume := func() {
			s.opening = false
			s.flow()
		}
		switch {
		case err == nil:
			// The producer would take its session up again, and send what is in flight into the new history.
			opened := s.client.Recovery()
			changed := func(lost error) {
				if lost != nil || s.client.Recovery() != opened { // and not at an upgrade
					s.fail(errRecovered)
				}
			}
			s.unwatch = [...]func(){s.client.WatchHistory(changed), s.client.WatchWelcome(s.fail)}
			s.producer, s.topic = p, ""
		case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrLimit), errors.Is(err, client.ErrClosed), errors.Is(err, identity.ErrOutdated):
			s.line.Refuse(s.inDoubt(err))
		default:
			s.client.Loop.After(openPause, resume)
			return
		}
		resume()
	})
}

func (s *Session) send(r *Run) bool {
	if len(r.suspects) > 0 {
		s.compare(r.Topic, r.Events, r.suspects, func(err error) {
			s.line.Compared(r, err)
			s.flow()
		})
		return true
	}
	var numbers *batch.Trailer
	if r.Numbered() {
		run := r.numbers()
		if run.Replaces == batch.NoEntry {
			run.Replaces = r.noEntry(s.client.Trust.Cluster().Rules())
		}
		numbers = &batch.Trailer{Writer: r.writer.id, Epoch: uint16(r.ProducerEpoch), Runs: []batch.Run{run}}
	}
	events := r.Events
	if r.packed != nil {
		events = r.packed
	}
	add := func(events []lane.Fields) (producer.Ticket, <-chan struct{}, error) {
		return s.producer.AddRuns(numbers, events)
	}
	if r.fixed {
		add = s.producer.AddFixed
	}
	ticket, room, err := add(events)
	if err != nil {
		s.client.Loop.Post(func() {
			s.line.Refuse(s.inDoubt(err))
			s.fail(err)
		})
	}
	if err != nil || room != nil { // which comes with the next outcome
		return false
	}
	if s.sent = append(s.sent, sent{r, ticket}); s.topic == "" {
		s.topic = r.Topic
	} else if s.topic != r.Topic {
		s.topic = mixed
	}
	return true
}

// resolved is called from within the producer, which must be left alone until that returns.
func (s *Session) resolved(b *producer.Batch) {
	var failure error
	s.line.BlockTime = s.client.ProvenTime.Load()
	for ; len(s.sent) > 0 && s.sent[0].ticket.Batch == b; s.sent = s.sent[1:] {
		run, ticket := s.sent[0].run, s.sent[0].ticket
		s.sent[0] = sent{}
		switch lanes, offsets, err := ticket.Outcome(); {
		case slices.ContainsFunc(lanes, func(number uint32) bool { return number != uint32(run.Partition) }):
			s.line.Land(run, Landing{Offset: batch.Scattered})
		case err == nil:
			s.line.Land(run, Landing{Offset: offsets[0]})
		case errors.Is(err, producer.ErrMoved):
			s.line.Land(run, Landing{Err: ErrUnheardSplit})
		case errors.Is(err, producer.ErrTurnedBack):
			s.line.Land(run, Landing{TurnedBack: true, NoRoom: ticket.NoRoom(), Overtaken: ticket.Overtaken(0), Enrolled: ticket.Enrolled(), Entry: ticket.Entry(0)})
		default:
			// The refusal may be another topic's. The retry will get its own.
			if failure = err; s.topic == mixed || !errors.Is(err, client.ErrDenied) {
				err = fmt.Errorf("%w: %w", kerr.RequestTimedOut, err)
			} else {
				err = s.inDoubt(err)
			}
			s.line.Land(run, Landing{Err: err})
		}
	}
	if failure != nil {
		s.end(failure, func() {})
	}
	s.client.Loop.Post(s.flow)
}

// inDoubt keeps a denial from passing for word that a run is not stored. A gateway that
// the brokers turn away can learn neither a run's outcome, nor whether it is a retry.
func (s *Session) inDoubt(err error) error {
	if errors.Is(err, client.ErrDenied) && (errors.Is(err, client.ErrUnknown) || s.client.Unwelcome() != nil) {
		return fmt.Errorf("%w: %w", kerr.UnknownServerError, err)
	}
	return err
}

func (s *Session) fail(cause error) {
	s.end(cause, func() {})
	s.flow()
}

// end stops the producer, if there is one. Closing its session keeps whatever a relay still has of it from being appended.
func (s *Session) end(cause error, done func()) {
	p := s.producer
	if p == nil {
		done()
		return
	}
	s.producer = nil
	p.Stop(cause)
	for _, unwatch := range s.unwatch {
		unwatch()
	}
	s.client.Submit(p.CloseRequest(), closeWait, func(*wire.Result, error) { done() })
}
