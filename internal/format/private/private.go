// Package private encrypts an event's key, headers and value for the members that read its
// topic. The result is an ordinary event, so brokers order, keep and prove it like any other.
//
// A producer draws a secret, and wraps it for each reader with HPKE. That envelope travels in
// every event, so that any event opens by itself, and a reader unwraps it once. The whole envelope
// follows from the secret, so a reader makes it again, and opens nothing that another cannot.
// Each event has a key of its own, which comes from the secret and can be shown without giving away
// any other. The event holds a hash of that key, so whoever opens it finds the same contents.
//
// Nothing here says who wrote an event: the caller must have checked that, and pass its Origin.
package private

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
)

// An encrypted event has the lane and timestamp of the plain one, and no headers.
//
//	key:   the envelope: mark [8], u32 version of the configuration, HPKE's encapsulated key [32],
//	       and the masked secret [16] for each of that version's readers, by rising id
//	value: u32 number under this envelope, hash of the event's key [32], AES-GCM of the contents
const (
	// mark is not UTF-8, and too long to be met by chance. Its last byte is the version.
	mark = "\xf7\x9c\x00tlp\xc1\x01"

	encapsulatedAt = len(mark) + 4
	slotsAt        = encapsulatedAt + 32
	secretSize     = 16

	numberSize = 4
	prefixSize = numberSize + proof.Size
	tagSize    = 16
)

var (
	// ErrUnreadable is about one event. Unless ErrForOthers is matched too, no reader can open
	// it, and its writer is to blame, so it must hold nothing up.
	ErrUnreadable = errors.New("the event cannot be opened")
	// ErrForOthers means that this client cannot tell what other readers get from the event.
	ErrForOthers = errors.New("other readers may be able to open it")
	// ErrFormerKey goes with ErrForOthers if the event was for this client's member.
	ErrFormerKey = errors.New("was in force then")
	// ErrNoReadingKey is for a member or its operator to mend. No writer can cause it.
	ErrNoReadingKey = errors.New("a reading key is missing")

	errMalformed = fmt.Errorf("%w: its writer encrypted it wrongly", ErrUnreadable)
)

var le = binary.LittleEndian

// Overhead is how many bytes encryption adds to an event for so many readers.
func Overhead(readers int) int {
	return slotsAt + readers*secretSize + prefixSize + lane.ContentsOverhead + tagSize
}

// Encrypted reports whether an event claims to be.
func Encrypted(e lane.Event) bool {
	key, _ := e.KeyValue()
	return Marked(key)
}

// Marked reports whether a plain event with this key would pass for an encrypted one.
func Marked(key []byte) bool { return bytes.HasPrefix(key, []byte(mark)) }

// Version returns that of the configuration whose readers an event names, or 0 for none.
func Version(e lane.Event) uint32 {
	if key, _ := e.KeyValue(); Marked(key) && len(key) >= encapsulatedAt {
		return le.Uint32(key[len(mark):])
	}
	return 0
}

// EventKey opens one event, and says nothing of any other.
type EventKey [32]byte

// eventKey is the one-step derivation of NIST SP 800-56C. Its input has one length, and fits one block.
func (e *envelope) eventKey(laneNumber uint32, timestamp int64, number uint32) EventKey {
	var buf [1 + len(e.root) + 16]byte
	b := append(append(buf[:0], byte(proof.KindEventSecret)), e.root[:]...)
	return sha256.Sum256(le.AppendUint32(le.AppendUint64(le.AppendUint32(b, laneNumber), uint64(timestamp)), number))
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
	number                     uint32
}

func split(e lane.Event) (parts, error) {
	key, value := e.KeyValue()
	if !Marked(key) || e.Packed() || len(key) < slotsAt || len(value) < prefixSize || len(e) != lane.EventOverhead+len(key)+len(value) {
		return parts{}, errMalformed
	}
	return parts{e, key, value[numberSize:prefixSize], value[prefixSize:], le.Uint32(value)}, nil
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
		return gcm.Open(b, nonce[:], p.ciphertext, nil)
	})
	if err != nil {
		return nil, errMalformed
	}
	return plain, nil
}

// Disclose opens an event with its own key, which may be untrusted: no other key opens it.
func Disclose(e lane.Event, key EventKey) (lane.Event, error) {
	p, err := split(e)
	if err != nil {
		return nil, err
	}
	return p.open(key)
}
