package private

import (
	"crypto/hpke"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Writer encrypts the events of one producer session. It is safe for concurrent use.
type Writer struct {
	Member  wire.MemberID
	Session wire.SessionID

	mu        sync.Mutex
	envelopes map[wire.TopicID]*envelope
}

// envelope is a secret for one version of the configuration, so that a reader or a key that
// a later one drops has nothing that opens later events.
type envelope struct {
	version uint64
	scope   scope
	secret  secret
	wrapped []byte // with the mark
	used    atomic.Uint64
}

// Encrypt returns the event for the readers that c gives its topic.
func (w *Writer) Encrypt(c *identity.Cluster, f lane.Fields) (lane.Fields, error) {
	e, err := w.envelope(c, f.Lane.Topic)
	if err != nil {
		return lane.Fields{}, err
	}
	value := le.AppendUint64(make([]byte, 0, prefixSize+lane.ContentsOverhead+f.Size()+tagSize), e.used.Add(1))
	context := e.scope.context(f.Lane.Number, f.Timestamp, value)
	key := e.secret.eventKey(context)
	gcm, err := key.cipher()
	if err != nil {
		return lane.Fields{}, err
	}
	hash := key.hash()
	value = f.AppendContents(append(value, hash[:]...))
	value = gcm.Seal(value[:prefixSize], nonce[:], value[prefixSize:], context)
	return lane.Fields{Lane: f.Lane, Timestamp: f.Timestamp, Key: e.wrapped, Value: value}, nil
}

func (w *Writer) envelope(c *identity.Cluster, topic wire.TopicID) (*envelope, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if e := w.envelopes[topic]; e != nil && e.version >= c.Version() {
		return e, nil
	}
	if err := CheckReaders(c, topic); err != nil {
		return nil, err
	}
	e := &envelope{version: c.Version(), scope: scope{c.ID, topic, w.Member, w.Session}, wrapped: []byte(mark)}
	rand.Read(e.secret[:])
	for _, reader := range c.Readers(topic) {
		if err := e.wrapFor(reader, c.Member(reader).GetReadingKey()); err != nil {
			return nil, fmt.Errorf("the reading key of %s: %w", c.Member(reader).GetName(), err)
		}
	}
	if w.envelopes == nil {
		w.envelopes = map[wire.TopicID]*envelope{}
	}
	w.envelopes[topic] = e
	return e, nil
}

func (e *envelope) wrapFor(reader wire.MemberID, readingKey []byte) error {
	public, err := kem.NewPublicKey(readingKey)
	if err != nil {
		return err
	}
	enc, sender, err := hpke.NewSender(public, kdf, aead, e.scope.bytes())
	if err != nil {
		return err
	}
	masked, err := e.secret.masked(sender.Export)
	e.wrapped = append(append(e.wrapped, byte(reader)), readingKey[:hintSize]...)
	e.wrapped = append(append(e.wrapped, enc...), masked[:]...)
	return err
}

// CheckKey refuses a public key to which nothing can be encrypted.
func CheckKey(readingKey []byte) error { return new(envelope).wrapFor(0, readingKey) }

// CheckReaders fails if a private topic's events would be lost to everyone, or with
// ErrNoReadingKey to one of its readers.
func CheckReaders(c *identity.Cluster, topic wire.TopicID) error {
	if !c.Private(topic) {
		return nil
	}
	name := c.Topic(topic).GetName()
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
