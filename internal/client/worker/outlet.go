package worker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// outlet is the unnamed producer session through which a worker's results go, one batch at a time.
// It is opened once any are expected, and again whenever it ends.
type outlet struct {
	holder     *Holder
	producer   *producer.Producer
	cancelOpen func() // set while it is being opened
	everOpened bool
	fresh      bool // the session has had no result yet
	ticket     producer.Ticket
	done       func(*wire.GroupResult, error) // set while a batch is on its way
}

// ready reports whether send may be called. If not, the worker's session is told when that may have changed.
func (o *outlet) ready() bool {
	if o.producer == nil && o.cancelOpen == nil {
		o.open()
	}
	return o.producer != nil && o.done == nil
}

// openIfExpected spares the lanes of a new worker two ordered requests, if a topic shows that its group emits.
func (o *outlet) openIfExpected() {
	c := o.holder.Client
	takesResults := func(t *wire.Topic) bool { return string(t.OnlyFrom) == o.holder.Group }
	if c.Credential.Peer.Roles.Has(identity.Producer) && slices.ContainsFunc(c.Trust.Cluster().Config.Topics, takesResults) {
		o.open()
	}
}

func (o *outlet) open() {
	h := o.holder
	config := producer.Config{Client: h.Client, Encrypts: true, Resolved: func(*producer.Batch) {
		_, _, err := o.ticket.Outcome()
		o.resolve(o.ticket.Commit(), err)
	}}
	o.cancelOpen = producer.Open(config, requestDeadline, func(p *producer.Producer, err error) {
		switch {
		case err == nil:
			o.producer, o.cancelOpen, o.everOpened, o.fresh = p, nil, true, true
			o.wake()
		case errors.Is(err, client.ErrLimit) && !o.everOpened:
			h.Stop(fmt.Errorf("opening a producer for the worker's results: %w", err))
		default: // a worker that is no longer welcome stops by itself
			o.cancelOpen = h.Client.Loop.After(h.jitter(joinPause), o.open).Stop
		}
	})
}

func (o *outlet) wake() {
	if s := o.holder.session; s != nil {
		s.emit()
	}
}

// send calls done with the outcome. If that is unknown, the commit counts as not accepted, and the next one finds out.
func (o *outlet) send(commit *wire.Commit, emission *wire.Emission, events []lane.Fields, done func(*wire.GroupResult, error)) {
	c := o.holder.Client
	o.done, emission.Session = done, uint64(o.producer.Session())
	commit.Emission = wire.Encode(emission)
	// With no date, it can never be ordered by itself.
	request, err := c.Credential.SignRequest(c.Trust.Cluster().In(c.SigningEra()), groupRequest(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}))
	if err == nil {
		o.ticket, _, err = o.producer.AddCommit(wire.Encode(request.Signed), events) // an empty buffer has room
	}
	if err != nil {
		o.resolve(nil, err)
	}
}

func (o *outlet) resolve(result *wire.GroupResult, err error) {
	h := o.holder
	h.Client.Loop.Post(func() {
		if h.stopped {
			return
		}
		if err != nil && !errors.Is(err, producer.ErrTurnedBack) {
			if o.fresh && refusesResults(err) { // and not for the age of the session or its certificate
				h.Stop(fmt.Errorf("appending the worker's results: %w", err))
				return
			}
			o.close()
		}
		done := o.done
		o.done, o.fresh = nil, false
		done(result, err)
		o.wake()
	})
}

func refusesResults(err error) bool {
	return errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrSessionIdled)
}

func (o *outlet) close() {
	if o.cancelOpen != nil {
		o.cancelOpen()
	}
	if p := o.producer; p != nil {
		o.producer = nil
		p.Abandon()
		// If this fails, the cluster frees the session's place once it is idle.
		o.holder.Client.Submit(p.CloseRequest(), requestDeadline, func(*wire.Result, error) {})
	}
}
