package appender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/semaphore"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/kafka/pool"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

var (
	// Kafka's answer has only the first offset, and only one batch's offsets are sure to follow it.
	errTooLarge = fmt.Errorf("a batch may have %d records and just under %d MiB, decompressed and with %d bytes more for each record, and what a private topic adds to each: %w",
		batch.MaxEvents, batch.MaxBytes>>20, lane.EventOverhead, kerr.MessageTooLarge)
	errEarlierRules = fmt.Errorf("%w: %w", errNotUpgraded, kerr.NotEnoughReplicas)
)

// Appender is safe for concurrent use.
type Appender struct {
	clients   *pool.Pool
	accepted  func() error
	closing   sync.WaitGroup
	prints    *prints
	comparing *semaphore.Weighted

	mu sync.Mutex
	// unnumbered is shared by all connections. It is by topic, since a refusal ends a session.
	unnumbered map[string]*port
}

// New returns an appender that sends nothing while accepted, which must not wait, returns an error. The caller must close it.
func New(clients *pool.Pool, accepted func() error) *Appender {
	return &Appender{clients: clients, prints: newPrints(), accepted: accepted, comparing: semaphore.NewWeighted(maxComparing), unnumbered: map[string]*port{}}
}

// Close gives the runs that nobody waits for a last chance. Every Conn must be closed by then.
func (a *Appender) Close() {
	for _, p := range a.unnumbered {
		a.close(p)
	}
	a.closing.Wait()
}

// port is a session, and the way to its loop.
type port struct {
	*blocking.Conn
	client  *tallylog.Client
	session *Session
	open    context.Context // ends once no more runs will come
	shut    func()
}

func (a *Appender) newPort() *port {
	next := a.clients.Next()
	p := &port{Conn: blocking.Of(next), client: next}
	p.open, p.shut = context.WithCancel(context.Background())
	p.session = NewSession(p.Core, a.accepted, a.compareOn(p))
	return p
}

func (a *Appender) portOf(topic string) *port {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unnumbered[topic] == nil {
		a.unnumbered[topic] = a.newPort()
	}
	return a.unnumbered[topic]
}

func (a *Appender) close(p *port) {
	p.shut()
	closed := make(chan struct{})
	p.Loop.Post(func() { p.session.Close(func() { close(closed) }) })
	a.closing.Go(func() {
		select {
		case <-closed:
		case <-p.Done():
		case <-time.After(closeWait):
		}
	})
}

// Conn appends one connection's runs. It is not safe for concurrent use.
type Conn struct {
	appender  *Appender
	port      *port // for numbered runs
	writer    *Writer
	sightings sightings // of that writer
	moves     *moves
	nudged    map[string]uint32 // by topic, the count of lanes for which it has had errNudge
	doomed    map[uint64]int    // how often records with each print are still to be refused
}

// NewConn costs nothing until it is used. The caller must close it.
func (a *Appender) NewConn() *Conn {
	return &Conn{appender: a, moves: newMoves(), nudged: map[string]uint32{}, doomed: map[uint64]int{}}
}

// Close frees the connection's session once all its runs have their answers.
func (c *Conn) Close() {
	if c.port != nil {
		c.appender.close(c.port)
	}
}

// Append starts appending some runs of one topic, whose events it keeps and changes. It returns a function that waits
// until all have their answers, as they do soon after ctx ends. Runs that have an Err must be given too.
//
// If nobody is to be answered, discard is set, and is told of all that is not stored. Runs are then cut to fit.
func (c *Conn) Append(ctx context.Context, runs []*Run, discard func(error)) (wait func()) {
	var numbered, others []*Run
	var events [][]lane.Fields // of the numbered, which lose them with their answers
	// A key's older records are in the lower partition, if the client has just learnt of a split.
	for _, r := range slices.SortedStableFunc(slices.Values(runs), func(a, b *Run) int { return cmp.Compare(a.Partition, b.Partition) }) {
		if r.Numbered() {
			numbered, events = append(numbered, r), append(events, r.Events)
		} else if r.Err == nil {
			others = append(others, r)
		}
	}
	var waits []func()
	began := time.Now()
	if len(numbered) > 0 {
		if c.port == nil {
			c.port = c.appender.newPort()
		}
		waits = append(waits, c.port.start(ctx, c.prepare(ctx, c.port, numbered, nil)))
	}
	if len(others) > 0 {
		p := c.appender.portOf(others[0].Topic)
		if others = c.prepare(ctx, p, others, discard); len(others) > 0 {
			waits = append(waits, p.start(ctx, others))
		}
	}
	return func() {
		for _, wait := range waits {
			wait()
		}
		c.moves.trip.Store(int64(time.Since(began)))
		var denied []*Run
		for i, r := range numbered {
			if r.denied() && len(events[i]) == 0 {
				r.Err = doubted(r.Err)
			} else if r.denied() {
				r.Events, denied = events[i], append(denied, r)
			}
		}
		for some := range slices.Chunk(denied, batch.MaxAskedEntries) {
			c.port.reviewDenials(ctx, some)
		}
		for _, r := range denied {
			r.Events = nil
		}
		for _, r := range others {
			if r.Err != nil && discard != nil {
				discard(r.Err)
			}
		}
	}
}

func (p *port) start(ctx context.Context, runs []*Run) (wait func()) {
	done := make(chan struct{})
	q := &Request{Runs: runs, Done: func() { close(done) }}
	p.Loop.Post(func() { p.session.Take(q) })
	stop := context.AfterFunc(ctx, func() { p.Loop.Post(func() { p.session.Abandon(q, ctx.Err()) }) })
	return func() {
		defer stop()
		select {
		case <-done:
		case <-p.Done():
			for _, r := range runs {
				if !r.answered {
					r.Err = cmp.Or(r.Err, client.ErrClosed)
				}
			}
		}
	}
}

// prepare refuses what the cluster would, since a batch that the cluster refuses ends the session.
func (c *Conn) prepare(ctx context.Context, p *port, runs []*Run, discard func(error)) (ready []*Run) {
	first := slices.IndexFunc(runs, func(r *Run) bool { return r.Err == nil })
	if first < 0 {
		return runs
	}
	topic, err := p.admit(runs[first])
	unknown := func(r *Run) bool {
		return r.Err == nil && r.Counts[0] > p.Cluster().Topic(topic).GetLanes()
	}
	if err != nil || slices.ContainsFunc(runs, unknown) { // the configuration may have changed since the client last heard of it
		if _, err = p.Describe(ctx); err == nil {
			topic, err = p.admit(runs[first])
		}
	}
	overhead := p.client.Overhead(runs[first].Topic)
	for _, r := range runs {
		for i := range r.Events {
			r.Events[i].Lane = lane.ID{Topic: topic, Number: uint32(r.Partition)}
		}
		switch r.Err = cmp.Or(r.Err, err, ctx.Err()); {
		case r.Err != nil:
		case discard != nil:
			ready = append(ready, r.cut(overhead, discard)...)
			continue
		case fit(r.Events, overhead) < len(r.Events):
			r.Err = errTooLarge
		case !r.Numbered():
			r.fixed = true
		default:
			if c.writer == nil || c.writer.producer != r.ProducerID {
				c.writer, c.sightings = NewWriter(p.Cluster(), r.ProducerID), sightings{}
			}
			c.writer.Claim(r, overhead > 0)
			r.needsEntry = r.mayBeForgotten()
			if r.seemsNew = isRandom(r.ProducerID) && !r.needsEntry; !p.mayRead(topic) || r.mustMove(p.Cluster().Topic(topic).GetLanes()) {
				c.appender.prints.add(r)
			}
		}
		ready = append(ready, r)
	}
	config := p.Cluster().Topic(topic)
	if err == nil && runs[first].Numbered() && runs[first].Rebuilds {
		err = c.checkRedealt(ctx, ready, config)
	}
	moving := c.moves.moving
	for _, r := range ready {
		if r.Err = cmp.Or(r.Err, err); r.Err == nil && r.Numbered() {
			r.Err = c.moves.admit(r, len(runs), config, time.Now())
		}
		r.pack(p)
	}
	// Its client would rebuild the runs that were stored too. Only those from before the split must get through.
	if runs[first].Rebuilds && moving == c.moves.moving && slices.ContainsFunc(ready, func(r *Run) bool { return errors.Is(r.Err, errStillMoving) }) {
		for _, r := range ready {
			r.Err = cmp.Or(r.Err, errStillMoving)
		}
	}
	return ready
}

// pack leaves Events plain, since repeats are known by those.
func (r *Run) pack(p *port) {
	if r.Err == nil && len(p.Cluster().TopicNamed(r.Topic).GetDictionary()) > 0 {
		r.packed = slices.Clone(r.Events)
		for i := range r.packed {
			p.Pack(&r.packed[i])
		}
	}
}

// admit returns the id of a run's topic, if it may be sent under the configuration that the client has.
func (p *port) admit(r *Run) (wire.TopicID, error) {
	cluster, credential := p.Cluster(), p.Core.Credential
	id := wire.TopicID(cluster.TopicNamed(r.Topic).GetId())
	switch denial := cmp.Or(credential.Peer.Denial(identity.KindTopic, r.Topic), batch.CheckSource(cluster.Topic(id), "")); {
	case id == 0:
		return 0, fmt.Errorf("topic %q: %w", r.Topic, client.ErrNotFound)
	case denial != nil:
		return 0, client.RefusalError(denial)
	case !cluster.MayWrite(credential.Member, id):
		return 0, fmt.Errorf("this member is %w to write topic %q", client.ErrDenied, r.Topic)
	case r.Numbered() && cluster.Rules() < identity.SixthRules:
		return 0, errEarlierRules
	case r.Numbered() && isEarlier(r.ProducerID):
		return 0, errEarlierID
	}
	return id, private.CheckReaders(cluster, id)
}

// fit returns how many of the first events make one run, if encryption adds so much to each.
func fit(events []lane.Fields, overhead int) int {
	size := (&batch.Trailer{Runs: make([]batch.Run, 1)}).Size()
	for n := range events {
		one := events[n].Size() + overhead
		if size += lane.EventOverhead + one; size > batch.MaxEventBytes || one > lane.MaxEventSize || n == batch.MaxEvents {
			return n
		}
	}
	return len(events)
}

// cut returns the parts of a run that is not numbered, less the events that encryption makes too large.
func (r *Run) cut(overhead int, discard func(error)) (parts []*Run) {
	for events := r.Events; len(events) > 0; {
		n := fit(events, overhead)
		if n > 0 {
			parts = append(parts, &Run{Numbering: r.Numbering, Topic: r.Topic, Partition: r.Partition, Events: events[:n]})
		} else {
			discard(fmt.Errorf("a record has %d bytes, and with what a private topic adds the most is %d", events[0].Size(), lane.MaxEventSize))
		}
		events = events[max(n, 1):]
	}
	return parts
}
