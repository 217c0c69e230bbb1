package control

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Dictionaries are all that any topic has had, oldest first. The configuration has only their hashes, since it
// travels whole. The list is never changed in place.
type Dictionaries []*wire.Dictionary

// Numbered returns one, or nil.
func (d Dictionaries) Numbered(number lane.DictionaryNumber) *wire.Dictionary {
	if number == 0 || int(number) > len(d) {
		return nil
	}
	return d[number-1]
}

// Hashed returns one, or nil.
func (d Dictionaries) Hashed(hash []byte) *wire.Dictionary {
	return d.Numbered(lane.DictionaryNumber(1 + slices.IndexFunc(d, func(x *wire.Dictionary) bool { return bytes.Equal(x.Hash, hash) })))
}

// with adds those of a proposal that its topics name.
func (d Dictionaries) with(op *wire.Propose) Dictionaries {
	for _, offered := range op.GetDictionaries()[:min(len(op.GetDictionaries()), identity.MaxDictionaries)] {
		hash := sha256.Sum256(offered)
		names := func(t *wire.Topic) bool { return bytes.Equal(t.Dictionary, hash[:]) }
		if len(d) < identity.MaxDictionaries && len(offered) <= identity.MaxDictionarySize && d.Hashed(hash[:]) == nil && slices.ContainsFunc(op.GetNext().GetTopics(), names) {
			d = append(slices.Clip(d), &wire.Dictionary{Number: uint32(len(d) + 1), Hash: hash[:], Bytes: offered})
		}
	}
	return d
}

// checkDictionaries refuses a proposal that gives a topic one which the cluster would not have. If another
// proposal takes the last place first, the topic's values stay plain.
func (s *State) checkDictionaries(op *wire.Propose, next *identity.Cluster) *wire.Refusal {
	all := s.dictionaries.with(op)
	for _, t := range next.Config.GetTopics() {
		if len(t.Dictionary) > 0 && !bytes.Equal(t.Dictionary, s.cluster.Topic(wire.TopicID(t.Id)).GetDictionary()) && all.Hashed(t.Dictionary) == nil {
			return wire.Refuse(wire.Refusal_LIMIT, "topic %s needs a dictionary that comes with the proposal and has at most %d bytes, and a cluster can have %d in all",
				t.Name, identity.MaxDictionarySize, identity.MaxDictionaries)
		}
	}
	return nil
}
