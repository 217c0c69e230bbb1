package identity

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// readingKeySize is that of an X25519 public key.
const readingKeySize = 32

// Private reports whether producers encrypt a topic's events: whether its readers are not all the members.
func (c *Cluster) Private(topic wire.TopicID) bool {
	t := c.Topic(topic)
	return t != nil && len(t.Readers) < c.Size() && c.Rules() >= ThirdRules
}

// Readers lists the members that may read a topic.
func (c *Cluster) Readers(topic wire.TopicID) (readers []wire.MemberID) {
	for _, id := range c.Topic(topic).GetReaders() {
		if c.MayRead(wire.MemberID(id), topic) {
			readers = append(readers, wire.MemberID(id))
		}
	}
	return readers
}

// NamesReadingKeys reports whether any member of a configuration has one.
func NamesReadingKeys(config *wire.Cluster) bool {
	return slices.ContainsFunc(config.GetMembers(), func(m *wire.Member) bool { return len(m.GetReadingKey()) > 0 })
}

func checkReadingKey(key []byte) error {
	if len(key) != 0 && len(key) != readingKeySize {
		return errors.New("the reading key must be 32 bytes")
	}
	return nil
}
