package private

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const topicKeyDomain = "tallylog/topic-key/1"

var errKeyNotInFile = errors.New("have the member run tallylog cert reading-keys, and hand out the key file again")

// Derive returns one generation of a topic's key, from a member's reading key. It says nothing of that key, or of any other.
func Derive(member *ecdh.PrivateKey, topic string, generation uint32) *ecdh.PrivateKey {
	info := append(le.AppendUint32([]byte(topicKeyDomain), generation), topic...)
	secret, _ := hkdf.Key(sha256.New, member.Bytes(), nil, string(info), 32) // only a wrong size fails, here and below
	key, _ := ecdh.X25519().NewPrivateKey(secret)
	return key
}

// SecretOf returns the secret half of a key, if it is among some or can be derived from one of them, and otherwise nil.
func SecretOf(k identity.TopicKey, held []*ecdh.PrivateKey) *ecdh.PrivateKey {
	is := func(key *ecdh.PrivateKey) bool { return bytes.Equal(key.PublicKey().Bytes(), k.Public) }
	if i := slices.IndexFunc(held, is); i >= 0 {
		return held[i]
	}
	for i := 0; i < len(held) && k.Generation > 0; i++ {
		if derived := Derive(held[i], k.Topic, k.Generation); is(derived) {
			return derived
		}
	}
	return nil
}

// wanted names the key of a member that is one of the readers.
func wanted(c *identity.Cluster, in scope, readers *wire.Readership, member wire.MemberID) identity.TopicKey {
	k := identity.TopicKey{Public: readers.Keys[member]}
	if int(member) < len(readers.Generations) && readers.Generations[member] > 0 {
		k.Topic, k.Generation = c.Topic(in.topic).GetName(), readers.Generations[member]
	}
	return k
}

// key finds the secret half of a reading key. The member may have lost a former key, so the client
// is at fault only if it lacks the one that writers of the topic now use.
func (r *Reader) key(c *identity.Cluster, in scope, k identity.TopicKey) (*ecdh.PrivateKey, error) {
	if err, missed := r.missed.Load(string(k.Public)); missed {
		return nil, err.(error)
	}
	held := *r.keys.Load()
	key := SecretOf(k, held)
	var loaded []*ecdh.PrivateKey
	var err error
	if key == nil && r.load != nil {
		loaded, err = r.load()
		key = SecretOf(k, loaded)
	}
	if key != nil {
		if !slices.Contains(held, key) {
			r.keys.Store(new(append(slices.Clip(held), key)))
		}
		return key, nil
	}
	present, inUse := identity.KeyInForce(c.Member(r.member), c.Topic(in.topic).GetName()), c.Private(in.topic)
	// The event may have overtaken the news of its version, or of its generation.
	if uint64(in.version) > c.Version() || k.Generation > present.Generation && c.Readership(in.topic) == nil {
		present, inUse = k, true
	}
	if !inUse || len(present.Public) == 0 || SecretOf(present, slices.Concat(held, loaded)) != nil {
		former := fmt.Errorf("%w: this client's key file lacks %v, which %w, but %w", ErrUnreadable, k, ErrFormerKey, ErrForOthers)
		r.missed.Store(string(k.Public), former)
		return nil, former
	}
	err = fmt.Errorf("%w: this client lacks %v: %w", ErrNoReadingKey, present, cmp.Or(err, errKeyNotInFile))
	if r.load == nil {
		r.missed.Store(string(k.Public), err)
	}
	return nil, err
}
