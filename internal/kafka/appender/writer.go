package appender

import (
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"strconv"
	"sync"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
)

const (
	// randomBit is set in each id that NewProducerID makes. Earlier releases took theirs from the clock, and none has it.
	randomBit = 1 << 62
	// stretching makes each guess at an id cost about a millisecond.
	stretching = 4096
)

var le = binary.LittleEndian

// NewProducerID makes an id of random bits.
func NewProducerID(random uint64) int64 { return int64(randomBit | random%randomBit) }

// Writer is a Kafka producer as the cluster knows it. Brokers see its runs' notes, against which they could try guesses
// at a private event. So the notes have a key, which comes from the producer's id, and brokers see only a slow hash of that.
type Writer struct {
	producer int64
	id       batch.WriterID
	macs     sync.Pool // under its key, since most runs are shorter than the making of one
}

// NewWriter gives the same in every gateway and every release, or retries would be stored again.
func NewWriter(c *identity.Cluster, producer int64) *Writer {
	salt := append([]byte("tallylog/writer/1"), c.ID[:]...)
	secret, _ := pbkdf2.Key(sha256.New, strconv.FormatInt(producer, 10), salt, stretching, sha256.Size) // it fails only for odd sizes
	w := &Writer{producer: producer, id: batch.WriterID(le.Uint64(secret))}
	w.macs.New = func() any { return &mac{Hash: hmac.New(sha256.New, secret[8:])} }
	return w
}

type mac struct {
	hash.Hash
	scratch []byte
}

// add takes bytes that were appended to scratch.
func (m *mac) add(b []byte) {
	m.Write(b)
	m.scratch = b[:0]
}

func (w *Writer) sum(m *mac) half {
	defer w.macs.Put(m)
	defer m.Reset()
	return half(m.Sum(m.scratch))
}

// half is half a note.
type half [len(batch.Note{}) / 2]byte

// Claim readies one of the writer's runs for a line. Its note is a digest of its records without their
// timestamps, which some clients give anew to a retry, and then the mark of its last record.
func (w *Writer) Claim(r *Run, private bool) {
	if r.writer = w; private && w.producer&randomBit == 0 {
		return
	}
	// With the numbers in it, equal runs do not look alike.
	m := w.macs.Get().(*mac)
	m.add(le.AppendUint32(le.AppendUint32(le.AppendUint16(append(m.scratch, 'd'), uint16(r.ProducerEpoch)), uint32(r.Sequence)), uint32(r.Partition)))
	for i := range r.Events {
		e := &r.Events[i]
		m.add(e.AppendContents(le.AppendUint32(m.scratch, uint32(e.Size()))))
	}
	digest, mark := w.sum(m), w.mark(&r.Events[len(r.Events)-1])
	copy(r.note[copy(r.note[:], digest[:]):], mark[:])
}

// mark tells one record from another, in any epoch.
func (w *Writer) mark(e *lane.Fields) half {
	m := w.macs.Get().(*mac)
	m.add(e.Append(append(m.scratch, 'm')))
	return w.sum(m)
}

func markOf(note batch.Note) half { return half(note[len(half{}):]) }

// sameDigest takes an empty note for any.
func sameDigest(a, b batch.Note) bool {
	return half(a[:]) == half(b[:]) || a == batch.Note{} || b == batch.Note{}
}
