package batch

import (
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A pruned batch keeps one topic's events, and only the leaves of the others, so it has
// the hash and the signature of the whole batch.
//
//	the header of the whole batch, with 0 for its size, which no hash covers
//	for each event: u8 1 and the event, or u8 0 and its leaf [32]
//	trailer, cursor
const (
	leafFollows byte = iota
	eventFollows
)

// PrunedLeafSize is what an event that is left out takes in a pruned batch.
const PrunedLeafSize = 1 + proof.Size

// PrunedSize returns the length of a batch that is pruned to some of its events, given
// their number and their bytes.
func (b *Batch) PrunedSize(events, bytes int) int {
	return headerSize + len(b.Events) + bytes + (len(b.Events)-events)*proof.Size + b.tailSize()
}

// AppendPruned adds to out the batch, pruned to a topic. It calls kept with the index of each of
// that topic's events, and where in out it starts.
func (b *Batch) AppendPruned(out []byte, topic wire.TopicID, kept func(index, at int)) []byte {
	out = append(le.AppendUint32(append(out, b.Signature()...), 0), b.Bytes[termsAt:headerSize]...)
	for i := range b.Events {
		if item := &b.Events[i]; item.Lane.Topic == topic {
			kept(i, len(out)+1)
			out = append(append(out, eventFollows), item.Event...)
		} else {
			out = append(append(out, leafFollows), item.Leaf[:]...)
		}
	}
	return append(b.Trailer.Append(out), b.Cursor...)
}

// ParsePruned reads one pruned batch from untrusted bytes. An item that was left out
// has only its Leaf, and At counts from the start of the bytes.
func ParsePruned(pruned []byte) (*Batch, error) {
	_, count, cursor, ok := readHeader(pruned)
	if !ok || len(pruned) < headerSize+cursor {
		return nil, ErrMalformed
	}
	one := []Batch{{Bytes: pruned, Events: newItems(count)}}
	b := &one[0]
	end := b.parseTerms(pruned)
	rest := pruned[headerSize:end]
	for i := range b.Events {
		item := &b.Events[i]
		switch {
		case len(rest) > proof.Size && rest[0] == leafFollows:
			item.Leaf, rest = proof.Hash(rest[1:]), rest[1+proof.Size:]
		case len(rest) > 0 && rest[0] == eventFollows:
			var err error
			if rest, err = item.cut(rest[1:], uint32(end-len(rest)+1)); err != nil {
				return nil, err
			}
		default:
			return nil, ErrMalformed
		}
	}
	if err := b.parseTrailer(rest); err != nil {
		return nil, err
	}
	hashBatches(one)
	return b, nil
}
