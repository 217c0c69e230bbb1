package identity

import (
	"bytes"
	"cmp"
	"crypto"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	domainPublication Domain = "tallylog/publication/1"

	// MaxTopicKeys bounds one member's. It leaves room for topics that are yet to be made.
	MaxTopicKeys = MaxTopics + 64

	generationAt = 32
	topicAt      = generationAt + 4
)

// TopicKey is the public half of a key to which events are encrypted for one member. One with no topic
// and generation 0 is the member's reading key. If published, that takes the place of the one that was voted.
//
// A configuration lists them by rising topic, each as: key [32], u32 generation, the topic's name.
type TopicKey struct {
	Topic      string
	Generation uint32
	Public     []byte
}

func (k TopicKey) String() string {
	if k.Topic == "" {
		return "the member's reading key " + base64.StdEncoding.EncodeToString(k.Public)
	}
	return fmt.Sprintf("generation %d of the key for topic %s", k.Generation, k.Topic)
}

// EncodeTopicKeys returns the list as a configuration has it.
func EncodeTopicKeys(keys []TopicKey) (entries [][]byte) {
	for _, k := range slices.SortedFunc(slices.Values(keys), func(a, b TopicKey) int { return cmp.Compare(a.Topic, b.Topic) }) {
		entries = append(entries, append(binary.LittleEndian.AppendUint32(slices.Clone(k.Public), k.Generation), k.Topic...))
	}
	return entries
}

func topicKeyOf(entry []byte) TopicKey {
	return TopicKey{string(entry[topicAt:]), binary.LittleEndian.Uint32(entry[generationAt:]), entry[:generationAt:generationAt]}
}

// TopicKeys returns those that a member of a valid configuration has published.
func TopicKeys(m *wire.Member) (keys []TopicKey) {
	for _, entry := range m.GetTopicKeys() {
		keys = append(keys, topicKeyOf(entry))
	}
	return keys
}

// HasTopicKeys reports whether a member may publish any.
func (c *Cluster) HasTopicKeys(m wire.MemberID) bool {
	return c.Rules() >= SixthRules || c.Rules() == FifthRules && !c.Participant(m)
}

// KeyInForce returns the key that writers of a topic use for a member: the topic's own, or else the member's.
func KeyInForce(m *wire.Member, topic string) TopicKey {
	for _, name := range []string{topic, ""} {
		if i, ok := slices.BinarySearchFunc(m.GetTopicKeys(), []byte(name), func(entry, name []byte) int { return bytes.Compare(entry[topicAt:], name) }); ok {
			return topicKeyOf(m.TopicKeys[i])
		}
	}
	return TopicKey{Public: m.GetReadingKey()}
}

// Generations returns those of a topic's keys, as wire.Readership has them.
func Generations(keys [][]byte, topic *wire.Topic, members []*wire.Member) (generations []uint32) {
	for id, key := range keys {
		if g := KeyInForce(members[id], topic.GetName()).Generation; g > 0 && len(key) > 0 {
			if generations == nil {
				generations = make([]uint32, len(keys))
			}
			generations[id] = g
		}
	}
	return generations
}

// checkTopicKeys leaves out what costs a key exchange, since only a publication brings in a key.
func checkTopicKeys(m *wire.Member) error {
	if len(m.TopicKeys) > 0 && len(m.ReadingKey) == 0 {
		return errors.New("topic keys need a reading key that was voted in: see tallylog member reading-keys --help")
	}
	if err := within("topic keys", len(m.TopicKeys), 0, MaxTopicKeys); err != nil {
		return err
	}
	for i, entry := range m.TopicKeys {
		if len(entry) < topicAt || i > 0 && bytes.Compare(m.TopicKeys[i-1][topicAt:], entry[topicAt:]) >= 0 {
			return errors.New("topic keys must be whole, and in rising order of topic")
		}
		if k := topicKeyOf(entry); (k.Topic == "") != (k.Generation == 0) {
			return errors.New("a topic's key has a generation from 1, and the member's has none")
		}
	}
	return nil
}

func namesTopicKeys(config *wire.Cluster) bool {
	return slices.ContainsFunc(config.GetMembers(), func(m *wire.Member) bool { return len(m.GetTopicKeys()) > 0 })
}

// Publish signs, with a member's CA, the topic keys that it is to have in the version after c.
func (c *Cluster) Publish(ca crypto.Signer, m wire.MemberID, entries [][]byte) (*wire.Request, error) {
	p := &wire.Publication{Member: uint32(m), Version: c.Version() + 1, TopicKeys: entries}
	var err error
	p.Signature, err = c.Sign(ca, domainPublication, wire.Encode(p))
	return &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{Publication: wire.Encode(p)}}}, err
}

// OpenPublication checks only that a member's CA has signed an untrusted publication.
func (c *Cluster) OpenPublication(m wire.MemberID, encoded []byte) (*wire.Publication, error) {
	p := new(wire.Publication)
	// A decoder's own words may differ between builds, and a refusal is hashed.
	if wire.DecodeAtMost(MaxTopicKeys+3, encoded, p) != nil {
		return nil, fmt.Errorf("a publication must be whole, and list at most %d topic keys", MaxTopicKeys)
	}
	body := wire.Encode(&wire.Publication{Member: uint32(m), Version: p.Version, TopicKeys: p.TopicKeys})
	if !c.SignedByCA(m, domainPublication, body, p.Signature) {
		return nil, errors.New("a publication must be signed by its member's CA")
	}
	return p, nil
}

// SignedByCA reports whether a signature is of a CA that counts for a member.
func (c *Cluster) SignedByCA(m wire.MemberID, d Domain, body, signature []byte) bool {
	return slices.ContainsFunc(c.members[m].issuers, func(ca PublicKey) bool { return c.Verify(ca, d, body, signature) })
}

// Publishing returns a version, which is the next or else c's own, in which a member has these topic keys.
func (c *Cluster) Publishing(version uint64, m wire.MemberID, entries [][]byte) (*Cluster, error) {
	config := proto.CloneOf(c.Config)
	config.Version = version
	config.Members[m].TopicKeys = entries
	next, err := c.Next(config)
	if err != nil {
		return nil, err
	}
	for _, k := range TopicKeys(next.Member(m)) {
		if err := checkReadingKey(k.Public); err != nil {
			return nil, err
		}
		if err := CheckName("topic", k.Topic); err != nil && k.Topic != "" {
			return nil, err
		}
	}
	return next, nil
}

// inheritTopicKeys is for a configuration that nothing shares yet. A member loses its own when a vote replaces its
// CA, whose thief may have published them, or the reading key from which they came.
func (c *Cluster) inheritTopicKeys(old *Cluster) {
	if old.Rules() >= SixthRules { // or a proposer could choose a newcomer's
		for _, m := range c.Config.Members {
			m.TopicKeys = nil
		}
	}
	for id := range min(c.Members(), old.Members()) {
		before, m := old.Member(id), c.Member(id)
		if m.TopicKeys = nil; keepsReadingKey(before, m) && c.SharesIssuer(old, id) {
			m.TopicKeys = before.TopicKeys
		}
	}
}

func keepsReadingKey(before, after *wire.Member) bool {
	return bytes.Equal(after.ReadingKey, before.ReadingKey) || bytes.Equal(after.ReadingKey, KeyInForce(before, "").Public)
}

// differsOnlyInTopicKeys allows for a proof of new keys, which leads to a version without showing what was published before it.
func (c *Cluster) differsOnlyInTopicKeys(config *wire.Cluster) bool {
	if config.GetVersion() != c.Version() || len(config.GetMembers()) != len(c.members) {
		return false
	}
	same := proto.CloneOf(config)
	for id, m := range same.Members {
		m.TopicKeys = c.Config.Members[id].TopicKeys
	}
	return proto.Equal(same, c.Config)
}
