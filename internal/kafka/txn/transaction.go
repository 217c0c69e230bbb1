package txn

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
)

const (
	// MaxBytes leaves room in one batch for the commit of the offsets.
	MaxBytes = worker.MaxResultBytes
	// MaxTimeout bounds how long a dead program's transaction takes memory, and keeps its lanes' offsets in doubt.
	MaxTimeout = time.Minute
	// A record, a header or a partition takes about itemBytes of memory beyond its bytes, and the request that brought it loanBytes.
	itemBytes, loanBytes = 96, 512
)

var (
	errTooLarge = fmt.Errorf("a transaction may have %d records and %d bytes, uncompressed and with %d more for each record, and what a private topic adds",
		batch.MaxEvents, MaxBytes, lane.EventOverhead)
	errNoRoom       = errors.New("the gateway's memory for open transactions is full")
	errRenumbered   = errors.New("a batch has the sequences of an earlier one, and other records")
	errTimedOut     = errors.New("it was open for longer than transaction.timeout.ms")
	errNothingMoves = errors.New("it has records, but the group has committed all its offsets already, so they may be repeats")
)

// Partition is one that a client has named. A split may put its records in other lanes.
type Partition struct {
	Topic  string
	Number int32
}

// Batch is one of a client's. It must not share memory with a request.
type Batch struct {
	Partition
	Sequence int32
	Events   []lane.Fields
	// Bytes is what they would take in one of the cluster's batches.
	Bytes int
	// Err says that they cannot be stored.
	Err error
}

// Offsets are those of one consumer, which a transaction is to commit.
type Offsets interface {
	// Move reports whether any is above the group's.
	Move() bool
	// Drop is called once, when the transaction is over or can no longer commit.
	Drop()
}

// Room lends memory, if there is any.
type Room func(bytes int) (repay func(), ok bool)

type numbered struct {
	Partition
	sequence int32
}

// transaction is one that is open. It lives no longer than the session in which it began.
type transaction struct {
	began   time.Time
	failure error // why it can only be aborted

	added         map[Partition]bool
	batches       []*Batch
	numbered      map[numbered]*Batch
	events, bytes int
	loans         []func()

	offsets Offsets
}

// fail keeps the first reason, and frees all that the transaction holds.
func (t *transaction) fail(why error) error {
	if t.failure == nil {
		t.failure = fmt.Errorf("%w: %w", ErrAbort, why)
		t.free()
	}
	return t.failure
}

func (t *transaction) free() {
	for _, repay := range t.loans {
		repay()
	}
	if t.offsets != nil {
		t.offsets.Drop()
	}
	t.added, t.batches, t.numbered, t.loans, t.offsets = nil, nil, nil, nil, nil
}

func (t *transaction) keep(b *Batch, room Room) error {
	if t.events, t.bytes = t.events+len(b.Events), t.bytes+b.Bytes; t.events > batch.MaxEvents || t.bytes > MaxBytes {
		return t.fail(errTooLarge)
	}
	items := len(b.Events)
	for i := range b.Events {
		items += len(b.Events[i].Headers)
	}
	err := t.borrow(b.Bytes+items*itemBytes, room)
	if err == nil {
		t.batches, t.numbered[numbered{b.Partition, b.Sequence}] = append(t.batches, b), b
	}
	return err
}

func (t *transaction) add(partitions []Partition, room Room) error {
	before := len(t.added)
	for _, partition := range partitions {
		t.added[partition] = true
	}
	if len(t.added) == before {
		return nil
	}
	return t.borrow((len(t.added)-before)*itemBytes, room)
}

func (t *transaction) borrow(bytes int, room Room) error {
	repay, ok := room(loanBytes + bytes)
	if !ok {
		return t.fail(errNoRoom)
	}
	t.loans = append(t.loans, repay)
	return nil
}

// ordered returns the batches as they are to be appended. A client that has just learnt of a split has a key's older records in the lower partition.
func (t *transaction) ordered() []*Batch {
	return slices.SortedStableFunc(slices.Values(t.batches), func(a, b *Batch) int { return cmp.Compare(a.Number, b.Number) })
}

// sameAs leaves out timestamps, since the gateway dates a record that has none.
func (b *Batch) sameAs(other *Batch) bool {
	return slices.EqualFunc(b.Events, other.Events, func(e, f lane.Fields) bool { return bytes.Equal(e.AppendContents(nil), f.AppendContents(nil)) })
}
