package private

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"slices"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// cachedSecrets has room for the producers of a large cluster, in about 4 MB.
const cachedSecrets = 1 << 14

var (
	errNotForMember = fmt.Errorf("%w: it was not encrypted for this member, which may not have been a reader then", ErrUnreadable)
	// ErrUnknownKey is also what an honest event gives under a configuration that is older than its own.
	ErrUnknownKey = fmt.Errorf("%w: it was encrypted for a key that is not this member's present one, and that this client lacks", ErrUnreadable)
)

// Reader opens events for one member. It is safe for concurrent use.
type Reader struct {
	member  wire.MemberID
	load    func() ([]*ecdh.PrivateKey, error)
	keys    atomic.Pointer[[]*ecdh.PrivateKey]
	secrets *lru.Cache[unwrapping, secret]
}

type unwrapping struct {
	scope scope
	slot  [slotSize]byte
}

// NewReader starts with some of a member's reading keys. It calls load for them anew when it
// needs the member's present key, and that is not among them.
func NewReader(member wire.MemberID, keys []*ecdh.PrivateKey, load func() ([]*ecdh.PrivateKey, error)) *Reader {
	r := &Reader{member: member, load: load}
	r.keys.Store(&keys)
	r.secrets, _ = lru.New[unwrapping, secret](cachedSecrets) // only a size below 1 fails
	return r
}

// Open returns the plain form of any event and, if it was encrypted, the key that discloses it.
// It unwraps at most one slot, whatever the event holds.
func (r *Reader) Open(c *identity.Cluster, e lane.Event, origin lane.Origin) (lane.Event, EventKey, error) {
	if !Encrypted(e) {
		return e, EventKey{}, nil
	}
	s := scopeOf(c, e, origin)
	p, err := split(s, e)
	if err != nil {
		return nil, EventKey{}, err
	}
	for slot := range slices.Chunk(p.envelope, slotSize) {
		if wire.MemberID(slot[0]) != r.member {
			continue
		}
		secret, err := r.unwrap(c, unwrapping{s, [slotSize]byte(slot)})
		if err != nil {
			return nil, EventKey{}, err
		}
		key := secret.eventKey(p.context)
		plain, err := p.open(key)
		return plain, key, err
	}
	return nil, EventKey{}, errNotForMember
}

func (r *Reader) unwrap(c *identity.Cluster, u unwrapping) (secret, error) {
	if s, ok := r.secrets.Get(u); ok {
		return s, nil
	}
	hint, enc, masked := u.slot[1:][:hintSize], u.slot[1+hintSize:][:encapsulated], u.slot[slotSize-secretSize:]
	key, err := r.key(c, u.scope.topic, hint)
	if err != nil {
		return secret{}, err
	}
	private, err := hpke.NewDHKEMPrivateKey(key)
	if err != nil {
		return secret{}, err
	}
	recipient, err := hpke.NewRecipient(enc, private, kdf, aead, u.scope.bytes())
	if err != nil {
		return secret{}, errMalformed
	}
	s, err := secret(masked).masked(recipient.Export)
	if err == nil {
		r.secrets.Add(u, s)
	}
	return s, err
}

// key finds the reading key that starts with hint. Any writer can name a key that never existed,
// so the client is at fault only if it lacks the one that honest writers of the topic now use.
func (r *Reader) key(c *identity.Cluster, topic wire.TopicID, hint []byte) (*ecdh.PrivateKey, error) {
	keys, present := *r.keys.Load(), c.Member(r.member).GetReadingKey()
	lacksPresent := func() bool { return c.Private(topic) && len(present) > 0 && startingWith(keys, present) == nil }
	if lacksPresent() {
		loaded, err := r.load()
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNoReadingKey, err)
		}
		keys = loaded
		r.keys.Store(&loaded)
	}
	switch key := startingWith(keys, hint); {
	case key != nil:
		return key, nil
	case lacksPresent():
		return nil, fmt.Errorf("%w: add the member's reading.key to the end of this client's key file", ErrNoReadingKey)
	}
	return nil, ErrUnknownKey
}

// startingWith returns nil if no key's public half does.
func startingWith(keys []*ecdh.PrivateKey, start []byte) *ecdh.PrivateKey {
	for _, key := range keys {
		if bytes.HasPrefix(key.PublicKey().Bytes(), start) {
			return key
		}
	}
	return nil
}
