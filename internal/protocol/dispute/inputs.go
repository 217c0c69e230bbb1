package dispute

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Inputs returns the commit of each lane that a verified event may be a result of. There are several only if the proof lacks an index that it needs.
// The producer's signature covers them, and no batch is appended unless its commit is accepted as it stands.
func (e *Event) Inputs() (inputs []*wire.GroupRecord) {
	var signed wire.SignedRequest
	var request wire.Request
	trailer, err := batch.ParseTrailer(e.Facts.Trailer, len(e.Facts.Leaves)/proof.Size)
	if err != nil || wire.Decode(trailer.Commit, &signed) != nil || wire.Decode(signed.Body, &request) != nil {
		return nil
	}
	commit := request.GetGroup().GetCommit()
	emission, indexes := commit.OpenEmission(), indexesIn(e.Facts, e.Event)
	runs := emission.ResultRuns()
	if runs == nil { // before the eighth rules, a group of one topic took a result whatever other topics it named
		runs = emission.LaneRuns()
	}
	var end uint64
	var listed []uint64
	for _, run := range runs {
		end += run.Results
		within, _ := slices.BinarySearch(indexes, end)
		if indexes = indexes[within:]; within > 0 && run.Lane < uint64(min(len(commit.GetLanes()), len(emission.From))) && !slices.Contains(listed, run.Lane) {
			l := commit.Lanes[run.Lane]
			id := lane.TopicsOf(emission).Lane(l.Strand())
			listed = append(listed, run.Lane)
			inputs = append(inputs, &wire.GroupRecord{Group: emission.Group, Topic: uint32(id.Topic), Worker: commit.Worker, Lane: id.Number, From: emission.From[run.Lane], To: l.Offset})
		}
	}
	return inputs
}

// NeedsIndex reports whether a proof is of a result that equals another lane's in its batch.
func NeedsIndex(p *wire.EventProof) bool {
	e, err := EventOf(p)
	return err == nil && len(e.Inputs()) > 1
}

// TopicName goes by the brokers' word where a verified proof has it, since a cluster file knows only the topics of its time.
func (e *Event) TopicName(c *identity.Cluster, id wire.TopicID) string {
	var attested string
	switch id {
	case e.Lane.Topic:
		attested = e.Facts.TopicName
	case wire.TopicID(e.Facts.InputTopic.GetId()):
		attested = e.Facts.InputTopic.GetName()
	}
	return cmp.Or(attested, identity.TopicName(c.Config, id))
}

// OtherInputTopic returns the topic that a proof's event is a result of, or 0 if that is none or its own.
func OtherInputTopic(p *wire.EventProof) uint32 {
	if e, err := EventOf(p); err == nil {
		if inputs := e.Inputs(); len(inputs) > 0 && wire.TopicID(inputs[0].Topic) != e.Lane.Topic {
			return inputs[0].Topic
		}
	}
	return 0
}

// indexesIn returns the places in its batch that an event may have.
func indexesIn(facts *wire.EventFacts, event lane.Event) (indexes []uint64) {
	leaf := lane.Leaf(new(event.Digest()))
	for i := range uint64(len(facts.Leaves) / proof.Size) {
		if proof.Hash(facts.Leaves[i*proof.Size:]) == leaf && (facts.Index == nil || *facts.Index == i) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
