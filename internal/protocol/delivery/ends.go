package delivery

import (
	"bytes"
	"crypto/sha256"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A worker of several topics must learn that a quiet one has nothing earlier than the event in hand. So each part
// that it is sent states where all the strands of its lane ended at some height, under the same signature as its head.

// Ends is such a statement.
type Ends struct {
	Height uint64
	// Offsets has one for each of the group's topics.
	Offsets [lane.MaxGroupTopics]uint64
}

// Append encodes the statement for a group with so many topics.
func (e *Ends) Append(b []byte, topics int) []byte {
	b = le.AppendUint64(b, e.Height)
	for _, offset := range e.Offsets[:topics] {
		b = le.AppendUint64(b, offset)
	}
	return b
}

// EndsLeaf hashes an encoded statement about a lane.
func EndsLeaf(topics lane.Topics, number uint32, ends []byte) proof.Hash {
	var buf [2 + 4 + 4*lane.MaxGroupTopics + 8*(1+lane.MaxGroupTopics)]byte
	b := le.AppendUint32(append(buf[:0], byte(proof.KindLaneEnds), byte(len(topics))), number)
	for _, topic := range topics {
		b = le.AppendUint32(b, uint32(topic))
	}
	return sha256.Sum256(append(b, ends...))
}

// OpenEnds returns an untrusted part's statement, if its leaf is the first sibling on the part's path.
func OpenEnds(topics lane.Topics, p *wire.FeedPart) (e Ends, ok bool) {
	if len(p.Ends) != 8*(1+len(topics)) {
		return e, false
	}
	e.Height = le.Uint64(p.Ends)
	for place := range topics {
		e.Offsets[place] = le.Uint64(p.Ends[8*(1+place):])
	}
	leaf := EndsLeaf(topics, lane.NumberOf(p.Strand()), p.Ends)
	return e, bytes.HasPrefix(p.Path.GetSiblings(), leaf[:])
}
