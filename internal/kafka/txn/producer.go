// Package txn decides all that a gateway does for one of Kafka's transactional ids. It is a pure core, with no goroutine, clock or I/O.
//
// A transaction's records wait in memory, and its commit is one batch of a named producer, with the consumer's offsets in its
// trailer. So the log never has an aborted record, and readers need no markers. The producer's cursor is a [Record].
// These rules make every answer true, whichever gateways a client's requests reach, and however late:
//
//   - Only the gateway that stored a term accepts its records, so all that were acknowledged are in one place.
//   - A transaction begins only once the record says that the last is not the latest, and ends with its session.
//   - Any other gateway answers for a term only from a record that it has read or stored since the request came.
//     For that it needs a session, which fences the first one's, so the answer stays true.
//
// The caller makes one call at a time. After each it starts any [Step] that Next returns, and later reports that one's outcome.
// A request that gets ErrWait is made again after each such report, for as long as its client waits.
package txn

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"
)

// These are the answers to requests. Any other is that of a step that failed, after which the client should try again.
var (
	ErrWait = errors.New("the request waits for the cluster")
	// ErrAskAgain and ErrLeftBehind change nothing. The request should come again, after the second on a new connection.
	ErrAskAgain   = errors.New("the request may be a late one of an earlier transaction")
	ErrLeftBehind = errors.New("the connection may have requests of an earlier transaction")
	// ErrAbort says that the transaction never will be committed.
	ErrAbort  = errors.New("the transaction must be aborted")
	ErrFenced = errors.New("another program has taken the transactional id")
	// ErrCommitted refuses an abort.
	ErrCommitted = errors.New("the transaction has been committed")
	// ErrSequence and ErrOutside refuse a batch or offsets, and leave any transaction as it was.
	ErrSequence = errors.New("the batch is not the next of its partition")
	ErrOutside  = errors.New("no open transaction has been told of this")
	// ErrElsewhere also says that the client needs a new term.
	ErrElsewhere = fmt.Errorf("%w: its producer started through another gateway, or before this one did", ErrAbort)

	errNoneOpen  = fmt.Errorf("%w: none is open", ErrAbort)
	errAborted   = errors.New("it has been")
	errContested = errors.New("the producer's session keeps ending, as when several gateways are asked about one transactional id")
)

// maxSteps bounds those for which a request waits.
const maxSteps = 8

// Request is one of a client's. The same value must be given each time that it is made again.
type Request struct {
	Term Term
	// Connection is higher for one that was accepted later, and is never 0. Newest is the highest so far.
	Connection, Newest uint64
	// Renews says that each of the client's transactions has a term of its own, and begins unannounced, as with version 5 of EndTxn.
	Renews bool

	came    bool
	after   uint64 // the steps that had been started by then
	granted Term   // by the last step that was started for it
}

// Step is work for the cluster: to open the producer's session, or else to append a batch in it.
type Step struct {
	Open bool
	// Record is the batch's cursor.
	Record  Record
	Batches []*Batch
	Offsets Offsets // nil unless some move

	commits bool
	grants  bool // its term is to be this gateway's
}

// Outcome is what became of a batch.
type Outcome int

// Only the first two leave the session open.
const (
	Stored Outcome = iota
	TurnedBack
	Refused
	Unknown
)

// Producer is what one gateway knows of a transactional id.
type Producer struct {
	room Room

	record  Record // the last that this gateway has read or stored
	session bool
	step    *Step
	taken   bool // by Next
	// Steps are numbered from 1. These are the last that began, that showed the record, and that failed.
	started, confirmed, failed uint64
	failure                    error

	tried Term // the last that has tried to begin a transaction since its last commit

	// The rest is of the term that this gateway stored, if that is not 0.
	own           Term
	open          *transaction
	committed     bool // its last transaction was
	sequences     map[Partition]int32
	ends, offsets gate
	batches       floor
}

// New returns one that knows nothing.
func New(room Room) *Producer { return &Producer{room: room} }

// Next returns each step once.
func (p *Producer) Next() *Step {
	if p.step == nil || p.taken {
		return nil
	}
	p.taken = true
	return p.step
}

// start begins a step, or the opening of a session if there is none.
func (p *Producer) start(q *Request, step Step) error {
	switch {
	case p.step != nil:
		return ErrWait
	case p.failed > q.after:
		return p.failure
	case p.started-q.after >= maxSteps:
		return errContested
	case !p.session:
		step = Step{Open: true}
	case step.grants:
		q.granted = step.Record.Term
	}
	p.step, p.taken, p.started = &step, false, p.started+1
	return ErrWait
}

// Opened takes the outcome of a step that opens.
func (p *Producer) Opened(record Record, err error) {
	if p.step = nil; err != nil {
		p.failed, p.failure = p.started, err
		return
	}
	if p.record, p.session, p.confirmed = record, true, p.started; record.Term != p.own {
		p.disown()
	}
}

// Appended takes the outcome of any other, with the reason if its batch may not be stored.
func (p *Producer) Appended(outcome Outcome, why error) {
	step := p.step
	p.step, p.session = nil, outcome <= TurnedBack
	switch {
	case outcome == Stored:
		if p.record, p.confirmed = step.Record, p.started; step.commits {
			p.finish(true)
		}
		if step.grants {
			p.disown()
			p.own, p.sequences = step.Record.Term, map[Partition]int32{}
		}
	case step.commits && outcome == Unknown: // only the record can tell now
		p.disown()
	case p.open != nil:
		_ = p.open.fail(why)
	}
}

func (p *Producer) disown() {
	if p.open != nil {
		p.open.free()
	}
	p.own, p.open, p.committed, p.sequences, p.ends, p.offsets, p.batches = 0, nil, false, nil, gate{}, gate{}, floor{}
}

func (p *Producer) finish(committed bool) {
	if p.open != nil {
		p.open.free()
	}
	if p.open, p.committed, p.ends.strict, p.offsets.strict = nil, committed, true, true; committed {
		p.tried = 0
	}
}

// Deadline is when Expire should be called, or zero.
func (p *Producer) Deadline() time.Time {
	if p.open == nil || p.open.failure != nil || p.step != nil {
		return time.Time{}
	}
	return p.open.began.Add(p.record.Timeout)
}

// Expire fails a transaction that has been open too long, and returns the reason if it has.
func (p *Producer) Expire(now time.Time) error {
	if deadline := p.Deadline(); deadline.IsZero() || now.Before(deadline) {
		return nil
	}
	return p.open.fail(errTimedOut)
}

// Rest reports whether nothing needs the session. The caller must then close it, if there is one. The term goes on in the next.
func (p *Producer) Rest() bool {
	if p.step != nil || p.open != nil && p.open.failure == nil {
		return false
	}
	p.session = false
	return true
}

// arrive reports whether a request is of this gateway's term.
func (p *Producer) arrive(q *Request) bool {
	if !q.came {
		q.came, q.after = true, p.started
	}
	return q.Term == p.own && p.own != 0
}

// Init gives a new term to the program that has the request's, or if that is 0, fences all others. Only the latter needs a timeout and a random number.
func (p *Producer) Init(q *Request, timeout time.Duration, random uint64) (Term, error) {
	p.arrive(q)
	switch {
	case q.granted != 0 && q.granted == p.own:
		return p.own, nil
	case q.Term == 0:
		first := p.record.next(max(random, 1))
		first.Timeout = timeout
		return 0, p.start(q, Step{Record: first, grants: true})
	case q.Term < p.record.First:
		return 0, ErrFenced
	case q.Term < p.own: // the answer was lost, or the request is late
		return p.own, nil
	case q.Term <= p.record.Term:
		return 0, p.start(q, Step{Record: p.record.next(0), grants: true})
	}
	return 0, cmp.Or(p.confirm(q), ErrFenced)
}

// confirm returns nil once the record is as new as a request.
func (p *Producer) confirm(q *Request) error {
	if p.confirmed > q.after {
		return nil
	}
	return p.start(q, Step{Record: p.record})
}

// foreign refuses a request that only its term's gateway could accept.
func (p *Producer) foreign(q *Request) error {
	if q.Term < p.record.First {
		return ErrFenced
	}
	return ErrElsewhere
}

// begin returns nil once a transaction is open that may yet commit.
func (p *Producer) begin(now time.Time, q *Request) error {
	switch {
	case p.step != nil:
		return ErrWait
	case p.open != nil:
		return p.open.failure
	case !p.session || p.record.Committed:
		begun := p.record
		begun.Committed = false
		return p.start(q, Step{Record: begun})
	}
	p.open, p.committed = &transaction{began: now, added: map[Partition]bool{}, numbered: map[numbered]*Batch{}}, false
	return nil
}

// Add announces records for some partitions, or with none, offsets.
func (p *Producer) Add(now time.Time, q *Request, partitions []Partition) error {
	if p.tried = max(p.tried, q.Term); !p.arrive(q) {
		return p.foreign(q)
	}
	if err := p.ends.pass(q.Connection); err != nil {
		return err
	}
	if err := p.begin(now, q); err != nil {
		return err
	}
	return p.open.add(partitions, p.room)
}

// enter returns nil if a request may put something in the open transaction.
func (p *Producer) enter(now time.Time, q *Request) error {
	switch {
	case !p.arrive(q):
		return p.foreign(q)
	case q.Renews:
		return p.begin(now, q)
	case p.open == nil, p.step != nil && p.step.commits:
		return ErrOutside
	}
	return p.open.failure
}

// Produce keeps a batch, unless it has already.
func (p *Producer) Produce(now time.Time, q *Request, b *Batch) error {
	if err := cmp.Or(p.enter(now, q), p.batches.pass(q.Connection)); err != nil {
		return err
	}
	switch t, kept := p.open, p.open.numbered[numbered{b.Partition, b.Sequence}]; {
	case b.Err != nil:
		return t.fail(b.Err)
	case !q.Renews && !t.added[b.Partition]:
		return ErrOutside
	case kept != nil && kept.sameAs(b):
		return nil
	case kept != nil:
		return t.fail(errRenumbered)
	case (p.sequences[b.Partition]-b.Sequence)<<1 > 0: // sequences wrap at 2^31
		return ErrOutside
	case b.Sequence != p.sequences[b.Partition]:
		return ErrSequence
	}
	err := p.open.keep(b, p.room)
	if err == nil {
		p.sequences[b.Partition] = (b.Sequence + int32(len(b.Events))) & math.MaxInt32
	}
	return err
}

// Stake has the transaction commit the offsets that stake returns. That is given any earlier ones, and leaves them to be dropped if it fails.
func (p *Producer) Stake(now time.Time, q *Request, stake func(began time.Time, earlier Offsets) (Offsets, error)) error {
	if err := p.enter(now, q); err != nil {
		return err
	}
	if !q.Renews {
		if err := p.offsets.pass(q.Connection); err != nil {
			return err
		}
	}
	t := p.open
	offsets, err := stake(t.began, t.offsets)
	if err != nil {
		return t.fail(err)
	}
	t.offsets = offsets
	return nil
}

// End commits or aborts. It returns the term in which the client goes on.
func (p *Producer) End(now time.Time, q *Request, commit bool) (Term, error) {
	if !p.arrive(q) {
		return p.recall(q, commit)
	}
	if !q.Renews {
		if err := p.ends.pass(q.Connection); err != nil {
			return 0, err
		}
	} else if commit { // a transaction that nothing announces may be empty
		if err := p.begin(now, q); err != nil {
			return 0, err
		}
	}
	_ = p.Expire(now) // which leaves its reason
	switch t := p.open; {
	case p.step != nil:
		return 0, ErrWait
	case !commit && q.Renews:
		p.open = cmp.Or(t, new(transaction))
		_ = p.open.fail(errAborted) // so that no late request begins another in the term
		return p.goOn(q)
	case t == nil && p.committed && !commit && p.tried != q.Term:
		return 0, ErrCommitted
	case !commit:
		p.finish(false)
		p.offsets.doubt()
		p.batches = floor{q.Newest, q.Connection}
		return q.Term, nil
	case t == nil && p.committed:
		return q.Term, nil
	case t == nil:
		return 0, errNoneOpen
	case t.failure != nil:
		return 0, t.failure
	case t.offsets != nil && !t.offsets.Move() && t.events > 0:
		return 0, t.fail(errNothingMoves)
	}
	step := Step{Record: p.record, Batches: p.open.ordered(), commits: true, grants: q.Renews}
	if step.Record.Committed = true; q.Renews {
		step.Record = step.Record.next(0)
	}
	if offsets := p.open.offsets; offsets != nil && offsets.Move() {
		step.Offsets = offsets
	}
	return 0, p.start(q, step)
}

// recall answers for a term whose transaction is not here.
func (p *Producer) recall(q *Request, commit bool) (Term, error) {
	if q.Term >= p.record.Term {
		if err := p.confirm(q); err != nil {
			return 0, err
		}
	}
	r := p.record
	committed, zombie := q.Term == r.Won || q.Term == r.Term && r.Committed, q.Term < r.First || q.Term > r.Term
	switch {
	case q.Term == 0, q.Term < r.Won, zombie && (!commit || !committed):
		return 0, ErrFenced
	case zombie && q.Renews: // in the same term, its next transaction would pass for this one
		return q.Term + 1, nil
	case zombie:
		return q.Term, nil
	case commit && !committed:
		return 0, ErrElsewhere
	case !commit && committed && p.tried != q.Term:
		return 0, ErrCommitted
	}
	return p.goOn(q)
}

// goOn returns the term for a client's next transaction.
func (p *Producer) goOn(q *Request) (Term, error) {
	if !q.Renews {
		return q.Term, nil
	}
	return p.Init(q, 0, 0)
}
