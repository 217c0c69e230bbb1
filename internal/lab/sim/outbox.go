package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/check"
)

const (
	requestDeadline = 5 * time.Second
	retryPause      = 100 * time.Millisecond
	keySize         = 5
	pollEvery       = 20 * time.Millisecond
)

// outbox is an application's growing table of rows. Its program sends them under a
// name, and after any failure resumes from the cursor that the cluster gives back.
type outbox struct {
	run      *run
	index    int
	rows     []lane.Fields
	stored   int // rows known to be appended
	sessions []*session
}

// session is one opening of an outbox's producer.
type session struct {
	*outbox
	client   *client.Client
	producer *producer.Producer
	notes    *check.Producer
	next     int // row
	pending  []send
	err      error // that ended it
}

type send struct {
	row     int
	content check.Content
	ticket  producer.Ticket
	at      time.Duration
}

// rowID is an event's key.
type rowID struct{ outbox, row int }

func (id rowID) key() []byte {
	return binary.BigEndian.AppendUint32([]byte{byte(id.outbox)}, uint32(id.row))
}

func parseRowID(key []byte) rowID {
	var b [keySize]byte
	copy(b[:], key)
	return rowID{int(b[0]), int(binary.BigEndian.Uint32(b[1:]))}
}

func (r *run) addOutbox(index int) {
	o := &outbox{run: r, index: index}
	r.outboxes = append(r.outboxes, o)
	r.addClient(o.name(), identity.Producer, o.open)
	var work func()
	work = func() {
		if !r.calm {
			o.grow()
			r.After(time.Duration(r.rand.ExpFloat64()*float64(r.plan.rowGap)), work)
		}
	}
	work()
}

func (o *outbox) name() string { return fmt.Sprint("outbox-", o.index) }

func (o *outbox) grow() {
	r := o.run
	for range 1 + r.rand.IntN(r.plan.rowsAtOnce) {
		o.rows = append(o.rows, lane.Fields{
			Lane:  lane.ID{Topic: identitytest.TopicID, Number: r.rand.Uint32N(r.plan.lanes)},
			Key:   rowID{o.index, len(o.rows)}.key(),
			Value: bytes.Repeat([]byte{byte(r.rand.Uint32())}, min(r.rand.IntN(1<<r.rand.IntN(r.plan.sizeBits)), lane.MaxEventSize-keySize)),
		})
	}
}

func (o *outbox) open(n *node, c *client.Client) {
	s, process := &session{outbox: o, client: c, notes: o.run.history.Producer(o.name())}, n.process
	again := func() {
		// A process that has been replaced must not fence its successor for ever.
		if n.process != process {
			process.Kill()
			return
		}
		c.Loop.After(retryPause, func() { o.open(n, c) })
	}
	openProducer(producer.Config{Client: c, Name: o.name(), Resolved: s.resolved}, again, func(p *producer.Producer, cursor int) {
		s.producer, s.next = p, cursor
		unwatch := c.WatchThroughRelay(p.Informed, func(error) {})
		o.sessions, o.stored = append(o.sessions, s), max(o.stored, s.next)
		s.poll(func() {
			unwatch()
			again()
		})
	})
}

// openProducer is for one whose cursor, if it has any, is a count of rows.
func openProducer(config producer.Config, failed func(), opened func(p *producer.Producer, cursor int)) {
	producer.Open(config, requestDeadline, func(p *producer.Producer, err error) {
		if err != nil {
			failed()
			return
		}
		cursor, _ := binary.Uvarint(p.Cursor())
		opened(p, int(cursor))
	})
}

// poll sends the new rows, until the session fails.
func (s *session) poll(failed func()) {
	var ticker loop.Timer
	ticker = loop.Every(s.client.Loop, cmp.Or(s.run.plan.pollEvery, pollEvery), func() {
		if err := s.sendRows(); err != nil {
			s.run.log.Info("producer failed", "name", s.name(), "error", err)
			ticker.Stop()
			failed()
		}
	})
}

func (s *session) sendRows() error {
	for s.err == nil && s.next < len(s.rows) {
		event := s.rows[s.next]
		event.Timestamp = int64(s.producer.Session()) // so that each attempt can be told apart
		ticket, full, err := s.producer.Add(binary.AppendUvarint(nil, uint64(s.next+1)), []lane.Fields{event})
		if err != nil || full != nil {
			return err
		}
		content := check.ContentOf(uint32(s.client.Credential.Member), event.Timestamp, event.Key, event.Value)
		s.pending = append(s.pending, send{s.next, content, ticket, s.run.Elapsed()})
		s.next++
	}
	return s.err
}

func (s *session) resolved(b *producer.Batch) {
	for ; len(s.pending) > 0 && s.pending[0].ticket.Batch == b; s.pending = s.pending[1:] {
		sent := s.pending[0]
		lanes, offsets, err := sent.ticket.Outcome()
		if r, took := s.run, s.run.Elapsed()-sent.at; r.life != nil && err != nil || r.life.undisturbed() && took > time.Second {
			r.violate(Seamless, "an append took %v, with the error %v", took, err)
		}
		switch s.err = err; {
		case err == nil:
			s.notes.Acknowledged(lanes[0], offsets[0], sent.content)
			s.stored = max(s.stored, sent.row+1)
			s.run.result.Acknowledged++
		case errors.Is(err, client.ErrRefused) == errors.Is(err, client.ErrUnknown):
			s.run.violate(check.RefusedIsFinal, "a failure must be either refused or unknown: %v", err)
		case errors.Is(err, client.ErrRefused):
			s.notes.Refused(sent.content)
		default:
			s.notes.Unknown(sent.content)
		}
	}
}

// unsentOutbox returns one that has rows left to append, or nil.
func (r *run) unsentOutbox() *outbox {
	for _, o := range r.outboxes {
		if o.stored < len(o.rows) {
			return o
		}
	}
	return nil
}

// abandon notes the sends whose process never learnt their outcome.
func (o *outbox) abandon() {
	for _, s := range o.sessions {
		for _, sent := range s.pending {
			s.notes.Unknown(sent.content)
		}
	}
}

// judgeRows checks, at the end, that the lanes hold each row once and in order.
func (r *run) judgeRows() {
	found := map[rowID]bool{}
	for number, events := range r.delivered {
		next := map[int]int{} // by outbox
		for offset := range uint64(len(events)) {
			key, _ := events[offset].KeyValue()
			id := parseRowID(key)
			if found[id] || id.row < next[id.outbox] {
				r.violate(ExactlyOnce, "lane %d: row %d of outbox %d at offset %d is a repeat, or out of order", number, id.row, id.outbox, offset)
			}
			found[id], next[id.outbox] = true, id.row+1
		}
	}
	for _, o := range r.outboxes {
		for row := range o.rows {
			if !found[rowID{o.index, row}] {
				r.violate(ExactlyOnce, "row %d of outbox %d is in no lane", row, o.index)
			}
		}
	}
}
