package batch

import (
	"cmp"
	"crypto"
	"iter"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
)

// MaxEventBytes is the room for encoded events and a trailer in one batch.
const MaxEventBytes = MaxBytes - headerSize - MaxCursor

// Builder encodes events straight into a batch's bytes. Its caller keeps within
// MaxEvents, MaxEventBytes and MaxCursor.
type Builder struct {
	bytes      []byte
	draft      *[]byte // holds them until they are sealed
	events     int
	encrypted  bool // some event claims to be
	dictionary lane.DictionaryNumber
	newest     int64 // of their timestamps, and 0
	dated      bool
}

// A batch's size is not known until it is sealed, so it grows in memory that is used again, up to maxDraft.
const maxDraft = 256 << 10

var drafts = sync.Pool{New: func() any { return new([]byte) }}

// NewBuilder starts a batch with room for about size bytes of events.
func NewBuilder(size int) *Builder {
	draft := drafts.Get().(*[]byte)
	return &Builder{bytes: slices.Grow((*draft)[:0], headerSize+size+MaxCursor)[:headerSize], draft: draft}
}

// Add appends one event.
func (b *Builder) Add(event *lane.Fields) {
	start := len(b.bytes)
	b.bytes = event.Append(b.bytes)
	b.dictionary = max(b.dictionary, dictionaryFor(b.bytes[start:]))
	b.events, b.newest = b.events+1, max(b.newest, event.Timestamp)
	b.encrypted = b.encrypted || private.Marked(event.Key)
}

// Date has the batch say its newest timestamp, if it has room. That needs the eighth rules.
func (b *Builder) Date() { b.dated = true }

// Events yields those that were added, even once the batch is sealed.
func (b *Builder) Events() iter.Seq[lane.Event] {
	return func(yield func(lane.Event) bool) {
		rest := b.bytes[headerSize:]
		for range b.events {
			var e lane.Event
			if e, rest, _ = lane.CutEvent(rest); !yield(e) { // Add encoded it
				return
			}
		}
	}
}

// Seal hashes and signs the batch. The builder must not be used again.
func (b *Builder) Seal(c *identity.Cluster, signer crypto.Signer, terms Terms) (*Batch, error) {
	trailer := *cmp.Or(terms.Trailer, &Trailer{})
	if b.dictionary > 0 {
		trailer.Dictionary, terms.Trailer = b.dictionary, &trailer
	}
	if b.dated && b.events > 0 && len(b.bytes)+trailer.Size()+dateSize+len(terms.Cursor) <= MaxBytes {
		trailer.Dated, trailer.Newest, terms.Trailer = true, b.newest, &trailer
	}
	b.bytes = append(terms.Trailer.Append(b.bytes), terms.Cursor...)
	terms.append(le.AppendUint32(b.bytes[:signatureSize], uint32(len(b.bytes))), b.events)
	if cap(b.bytes) <= maxDraft {
		*b.draft, b.bytes = b.bytes, slices.Clone(b.bytes)
	}
	drafts.Put(b.draft)
	b.draft = nil
	sealed, err := Parse(b.bytes)
	if err != nil {
		return nil, err
	}
	signature, err := c.Sign(signer, domainBatch, sealed.Hash[:])
	copy(sealed.Bytes, signature)
	return sealed, err
}

// SignedIn returns a copy of a sealed batch with a signature of c's era. Its hash stays the same, so it is still appended only once.
func (b *Batch) SignedIn(c *identity.Cluster, signer crypto.Signer) (*Batch, error) {
	signature, err := c.Sign(signer, domainBatch, b.Hash[:])
	if err != nil {
		return nil, err
	}
	return Parse(slices.Concat(signature, b.Bytes[signatureSize:]))
}
