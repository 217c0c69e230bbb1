// Package private encrypts an event's key, headers and value for the members that read its
// topic. The result is an ordinary event, so brokers order, keep and prove it like any other.
//
// A producer draws a secret, and wraps it for each reader with HPKE. That envelope travels in
// every event, so that any event opens by itself, and a reader unwraps it once. Each event has a
// key of its own, which comes from the secret and can be shown without giving away any other.
// The event holds a hash of that key, so whoever opens it finds the same contents.
//
// Nothing here says who wrote an event: the caller must have checked that, and pass its Origin.
package private

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// An encrypted event has the lane and timestamp of the plain one, and no headers.
//
//	key:   mark [8], then the envelope, which has a slot for each reader:
//	       u8 member, start of its reading key [3], HPKE's encapsulated key [32], masked secret [16]
//	value: u64 number under this envelope, hash of the event's key [32], AES-GCM of the contents
const (
	// mark is not UTF-8, and too long to be met by chance. Its last byte is the version.
	mark = "\xf7\x9c\x00tlp\xc1\x01"

	hintSize     = 3
	encapsulated = 32
	secretSize   = 16
	slotSize     = 1 + hintSize + encapsulated + secretSize

	numberSize = 8
	prefixSize = numberSize + proof.Size
	tagSize    = 16
)

const domain = "tallylog/private/1"

var (
	// ErrUnreadable is about one event. Its writer may be to blame, so it must hold nothing up.
	ErrUnreadable = errors.New("the event cannot be opened")
	// ErrNoReadingKey is for a member or its operator to mend. No writer can cause it.
	ErrNoReadingKey = errors.New("a reading key is missing")

	errMalformed = fmt.Errorf("%w: its writer encrypted it wrongly", ErrUnreadable)
)

var (
	le   = binary.LittleEndian
	kem  = hpke.DHKEM(ecdh.X25519())
	kdf  = hpke.HKDFSHA256()
	aead = hpke.ExportOnly()
)

// Overhead is how many bytes encryption adds to an event for so many readers.
func Overhead(readers int) int {
	return len(mark) + readers*slotSize + prefixSize + lane.ContentsOverhead + tagSize
}

// Encrypted reports whether an event claims to be.
func Encrypted(e lane.Event) bool {
	key, _ := e.KeyValue()
	return Marked(key)
}

// Marked reports whether a plain event with this key would pass for an encrypted one.
func Marked(key []byte) bool { return bytes.HasPrefix(key, []byte(mark)) }

// scope is what an envelope is good for. A writer that copies another's event gets one that
// does not open, so it can neither claim the contents nor have a reader disclose them.
type scope struct {
	cluster proof.Hash
	topic   wire.TopicID
	member  wire.MemberID
	session wire.SessionID
}

func scopeOf(c *identity.Cluster, e lane.Event, origin lane.Origin) scope {
	return scope{c.ID, e.Lane().Topic, origin.Member, origin.Producer}
}

func (s scope) bytes() []byte {
	b := append(make([]byte, 0, 128), domain...)
	b = append(b, s.cluster[:]...)
	return le.AppendUint64(le.AppendUint32(le.AppendUint32(b, uint32(s.topic)), uint32(s.member)), uint64(s.session))
}

// context is all that an event's key and ciphertext are bound to.
func (s scope) context(laneNumber uint32, timestamp int64, number []byte) []byte {
	return append(le.AppendUint64(le.AppendUint32(s.bytes(), laneNumber), uint64(timestamp)), number...)
}

type secret [secretSize]byte

// masked hides a secret for one reader, or reveals it. It needs no tag, since a wrong secret
// gives keys that do not match their hashes.
func (s secret) masked(export func(label string, size int) ([]byte, error)) (secret, error) {
	mask, err := export(domain, secretSize)
	for i := range mask {
		s[i] ^= mask[i]
	}
	return s, err
}

// EventKey opens one event, and says nothing of any other.
type EventKey [32]byte

func (s *secret) eventKey(context []byte) (key EventKey) {
	mac := hmac.New(sha256.New, s[:])
	mac.Write(context)
	mac.Sum(key[:0])
	return key
}

// hash commits to the key. AES-GCM alone does not: one ciphertext can be made to open under two.
func (k *EventKey) hash() proof.Hash { return proof.Sum(proof.KindEventKey, k[:]) }

// nonce can be fixed, since a key encrypts one event.
var nonce [12]byte

func (k *EventKey) cipher() (cipher.AEAD, error) {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// parts is an encrypted event, taken apart.
type parts struct {
	event                      lane.Event
	envelope, hash, ciphertext []byte
	context                    []byte
}

func split(s scope, e lane.Event) (parts, error) {
	key, value := e.KeyValue()
	envelope, marked := bytes.CutPrefix(key, []byte(mark))
	if !marked || len(envelope)%slotSize != 0 || len(envelope) > identity.MaxMembers*slotSize ||
		len(value) < prefixSize || len(e) != lane.EventOverhead+len(key)+len(value) {
		return parts{}, errMalformed
	}
	context := s.context(e.Lane().Number, e.Timestamp(), value[:numberSize])
	return parts{e, envelope, value[numberSize:prefixSize], value[prefixSize:], context}, nil
}

func (p *parts) open(key EventKey) (lane.Event, error) {
	if key.hash() != proof.Hash(p.hash) {
		return nil, errMalformed
	}
	gcm, err := key.cipher()
	if err != nil {
		return nil, err
	}
	plain, err := p.event.WithContents(len(p.ciphertext), func(b []byte) ([]byte, error) {
		return gcm.Open(b, nonce[:], p.ciphertext, p.context)
	})
	if err != nil {
		return nil, errMalformed
	}
	return plain, nil
}

// Disclose opens an event with its own key, which may be untrusted: no other key opens it.
func Disclose(c *identity.Cluster, e lane.Event, origin lane.Origin, key EventKey) (lane.Event, error) {
	p, err := split(scopeOf(c, e, origin), e)
	if err != nil {
		return nil, err
	}
	return p.open(key)
}
