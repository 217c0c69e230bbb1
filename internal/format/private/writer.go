package private

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ErrUnconfirmed asks the caller to describe the cluster, and to try again.
var ErrUnconfirmed = errors.New("the cluster has yet to confirm who reads the topic")

// Writer encrypts the events of one producer session. It is safe for concurrent use.
type Writer struct {
	Member  wire.MemberID
	Session wire.SessionID
	// Rand is nil but in a simulation.
	Rand io.Reader
	// Unpack is for an event that was packed before its topic became private. Its length would tell brokers of its contents.
	Unpack func(lane.Event) (lane.Event, error)

	mu     sync.Mutex
	topics map[wire.TopicID]*current
	drawn  []*envelope // all that it has used
	floor  uint64      // envelopes of earlier versions are replaced
}

// current is the envelope in use for a topic. It lasts while the readers and their keys do, so a
// reader or a key that is dropped has nothing that opens later events.
type current struct {
	*envelope
	keys    [][]byte
	version uint64 // that it names
	checked uint64 // the latest version that had those keys
	used    uint32
}

// Encrypt returns the event for the readers that c gives its topic. Its value is at the end of the
// buffer, which is returned too.
func (w *Writer) Encrypt(buffer []byte, c *identity.Cluster, f lane.Fields) (lane.Fields, []byte, error) {
	if f.Packed {
		plain, err := w.Unpack(f.Append(nil))
		if err != nil {
			return lane.Fields{}, buffer, err
		}
		_, f.Value = plain.KeyValue()
	}
	e, number, err := w.next(c, f.Lane.Topic)
	if err != nil {
		return lane.Fields{}, buffer, err
	}
	key := e.eventKey(f.Count.With(f.Lane.Number), f.Timestamp, number)
	gcm, err := key.cipher()
	if err != nil {
		return lane.Fields{}, buffer, err
	}
	hash, start := key.hash(), len(buffer)
	buffer = slices.Grow(buffer, prefixSize+lane.ContentsOverhead+f.Size()+tagSize)
	buffer = f.AppendContents(append(le.AppendUint32(buffer, number), hash[:]...))
	buffer = gcm.Seal(buffer[:start+prefixSize], nonce[:], buffer[start+prefixSize:], nil)
	return lane.Fields{Lane: f.Lane, Count: f.Count, Choice: f.Choice, Timestamp: f.Timestamp, Key: e.bytes, Value: buffer[start:]}, buffer, nil
}

// Renew has later events name no earlier version than this one, even where the readers are the same.
func (w *Writer) Renew(version uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.floor = version
}

// Plain opens an event that this writer encrypted, and returns any that is in the clear as it is.
func (w *Writer) Plain(e lane.Event) (lane.Event, error) {
	if !Encrypted(e) {
		return e, nil
	}
	p, err := split(e)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	drawn := w.drawn
	w.mu.Unlock()
	for _, own := range slices.Backward(drawn) {
		if bytes.Equal(own.bytes, p.envelope) {
			return p.open(own.eventKey(e.Count().With(e.Lane().Number), e.Timestamp(), p.number))
		}
	}
	return nil, errMalformed
}

// next returns a topic's envelope, and a number that is new under it.
func (w *Writer) next(c *identity.Cluster, topic wire.TopicID) (*envelope, uint32, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := w.topics[topic]
	if e != nil && e.checked < c.Version() && slices.EqualFunc(e.keys, c.ReadingKeys(topic), bytes.Equal) {
		e.checked = c.Version()
	}
	if e == nil || e.checked < c.Version() || e.version < min(w.floor, c.Version()) || e.used == math.MaxUint32 {
		var err error
		if e, err = w.draw(c, topic); err != nil {
			return nil, 0, err
		}
		if w.topics == nil {
			w.topics = map[wire.TopicID]*current{}
		}
		w.topics[topic], w.drawn = e, append(w.drawn, e.envelope)
	}
	e.used++
	return e.envelope, e.used, nil
}

func (w *Writer) draw(c *identity.Cluster, topic wire.TopicID) (*current, error) {
	if err := CheckReaders(c, topic); err != nil {
		return nil, err
	}
	readers := c.Readership(topic)
	if readers == nil {
		return nil, ErrUnconfirmed
	}
	var s secret
	if _, err := io.ReadFull(cmp.Or(w.Rand, rand.Reader), s[:]); err != nil {
		return nil, err
	}
	e, err := s.wrap(scope{c.ID, topic, w.Member, w.Session, uint32(c.Version())}, readers)
	if err != nil {
		return nil, fmt.Errorf("a reading key for topic %s: %w", c.Topic(topic).GetName(), err)
	}
	return &current{envelope: e, keys: readers.Keys, version: c.Version(), checked: c.Version()}, nil
}

// CheckReaders fails if a private topic's events would be lost to everyone, or with
// ErrNoReadingKey to one of its readers.
func CheckReaders(c *identity.Cluster, topic wire.TopicID) error {
	if !c.Private(topic) {
		return nil
	}
	name := c.Topic(topic).GetName()
	if name == "" {
		return fmt.Errorf("topic %s has been deleted", identity.TopicName(c.Config, topic))
	}
	if keyless := Keyless(c, topic); len(keyless) > 0 {
		return fmt.Errorf("%w: topic %s is private, and the cluster has none for %s: see tallylog member reading-keys --help",
			ErrNoReadingKey, name, strings.Join(keyless, ", "))
	}
	if len(c.Readers(topic)) == 0 {
		return fmt.Errorf("topic %s has no reader, so nobody could ever open its events", name)
	}
	return nil
}

// Keyless names the readers of a private topic that have no reading key.
func Keyless(c *identity.Cluster, topic wire.TopicID) (names []string) {
	for _, reader := range c.Readers(topic) {
		if m := c.Member(reader); c.Private(topic) && len(m.GetReadingKey()) == 0 {
			names = append(names, m.GetName())
		}
	}
	return names
}
