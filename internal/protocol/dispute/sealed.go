package dispute

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// In a proof from an archive, brokers attest only the topic's last seal, and paths lead to that from the event's batch and its commits.

// Settles reports whether a record that follows the commit of an offset, with only rejections between, ends the
// search for a rejection of it. Execution records those of a commit straight after it, in order.
func Settles(r *wire.GroupRecord, offset uint64) bool {
	return r.Kind != wire.GroupRecord_REJECTION || r.From > offset || r.Rejection().Covers(offset)
}

// verifySealed stands for the attestations of the event and of its records. It takes the hash of the event's batch.
func (e *Event) verifySealed(c *identity.Cluster, p *wire.EventProof, batch proof.Hash) error {
	s, facts := p.Sealed, proto.CloneOf(e.Facts)
	for _, page := range Pages(p) {
		if err := evidence.VerifyAttested(c, page); err != nil {
			return err
		}
	}
	last, _ := proof.ToHash(s.Head.Answer.GetSeal())
	if !extract.Is(s.Last, last) || !extract.HasTrees(s.Last) || wire.TopicID(s.Last.Topic) != e.Lane.Topic || len(p.Records) > 0 {
		return errors.New("its seal is not the one that brokers signed")
	}
	e.Facts, facts.TopicName, facts.Dictionary = facts, s.Head.Answer.Topic.GetName(), s.Dictionary.GetAnswer().GetDictionary()
	facts.InputTopic = nil // no broker has signed it
	if number, _ := e.Event.Packing(); uint32(number) != facts.Dictionary.GetNumber() {
		return errors.New("it lacks the event's dictionary")
	}
	if !e.inBatch(s, batch) {
		return errors.New("the event does not lead to the seal that brokers signed")
	}
	for _, commit := range s.Commits {
		if !e.takeCommit(s.Last, commit) {
			return errors.New("a group's records are of another event, are not all there, or do not lead to the seal that brokers signed")
		}
	}
	return nil
}

// under reports whether a true seal covers that of some leaves, each of which has a path.
func under(last *wire.ExtractSeal, l *wire.SealedLeaves) bool {
	return extract.HasTrees(l.GetSeal()) && l.Seal.Disk > 0 && len(l.Leaves) > 0 && len(l.Leaves) == len(l.Paths) &&
		proof.Audit(extract.Last(l.Seal).Hash, l.Seal.Number-1, last.Number, l.SealPath, extract.Root(last).OrNil())
}

func (e *Event) inBatch(s *wire.Sealed, hash proof.Hash) bool {
	l, block := s.Batch, extract.Block{Height: e.Facts.Height, Time: e.Facts.Time}
	if !under(s.Last, l) || len(l.Leaves) != 1 {
		return false
	}
	places, leaf := extract.Places(l.Leaves[0]), lane.Leaf(new(e.Event.Digest()))
	if !proof.Audit(block.Leaf(block.Digest(hash, e.Facts.Signature, e.Origin.Member, places)), l.First, l.Seal.BatchCount, l.Paths[0], l.Seal.Batches) {
		return false
	}
	for index, offset := range places.All() {
		if offset == e.Offset && proof.Hash(e.Facts.Leaves[index*proof.Size:]) == leaf {
			e.Facts.Index = new(uint64(index))
			return true
		}
	}
	return false
}

func (e *Event) takeCommit(last *wire.ExtractSeal, l *wire.SealedLeaves) bool {
	if !under(last, l) {
		return false
	}
	for i, encoded := range l.Leaves {
		r, index := &wire.GroupRecord{}, l.First+uint64(i)
		if !proof.Audit(proof.Sum(proof.KindSealRecord, encoded), index, l.Seal.RecordCount, l.Paths[i], l.Seal.Records) || wire.Decode(encoded, r) != nil {
			return false
		}
		covers := r.Kind == wire.GroupRecord_COMMIT && r.Lane == e.Lane.Number && r.From <= e.Offset && e.Offset < r.To
		settled := i > 0 && Settles(r, e.Offset) || index == l.Seal.RecordCount-1
		if i == 0 && !covers || settled != (i == len(l.Leaves)-1) {
			return false
		} else if (i == 0 || r.Kind == wire.GroupRecord_REJECTION) && e.addRecord(r) != nil {
			return false
		}
	}
	return true
}
