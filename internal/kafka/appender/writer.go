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
)

const (
	// enrolledBit is the highest of each id that NewProducerID makes.
	enrolledBit = 1 << 61
	// stretching makes each guess at an id cost about a millisecond.
	stretching = 4096
)

var le = binary.LittleEndian

// NewProducerID makes an id of random bits. It must be enrolled before a client gets it, so that the cluster can tell if it has since forgotten it.
func NewProducerID(random uint64) int64 { return int64(enrolledBit | random%enrolledBit) }

func isRandom(producer int64) bool { return producer/enrolledBit == 1 }

// isEarlier reports whether an id was given out before the sixth rules: a time in nanoseconds, or one with a higher bit.
func isEarlier(producer int64) bool { return !isRandom(producer) && producer > 1<<59 }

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

func (w *Writer) sum(m *mac) uint32 {
	defer w.macs.Put(m)
	defer m.Reset()
	return le.Uint32(m.Sum(m.scratch))
}
