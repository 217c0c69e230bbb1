package dispute

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Inputs returns the commit of the lane that a verified event is a result of, or nil if it is none.
// The producer's signature covers that, and no batch is appended unless its commit is accepted as it stands.
func (e *Event) Inputs() *wire.GroupRecord {
	var signed wire.SignedRequest
	var request wire.Request
	trailer, err := batch.ParseTrailer(e.Facts.Trailer, len(e.Facts.Leaves)/proof.Size)
	if err != nil || wire.Decode(trailer.Commit, &signed) != nil || wire.Decode(signed.Body, &request) != nil {
		return nil
	}
	commit := request.GetGroup().GetCommit()
	emission, index := commit.OpenEmission(), int64(indexIn(e.Facts, e.Event))
	for i := range min(len(commit.GetLanes()), len(emission.GetFrom()), len(emission.GetResults())) {
		if index -= int64(emission.Results[i]); index < 0 {
			l := commit.Lanes[i]
			return &wire.GroupRecord{Group: emission.Group, Topic: emission.Topic, Worker: commit.Worker, Lane: l.Lane, From: emission.From[i], To: l.Offset}
		}
	}
	return nil
}

// indexIn returns an event's place in its batch, or -1.
func indexIn(facts *wire.EventFacts, event lane.Event) int {
	leaf := lane.Leaf(new(event.Digest()))
	return slices.IndexFunc(slices.Collect(slices.Chunk(facts.Leaves, proof.Size)), func(b []byte) bool { return proof.Hash(b) == leaf })
}
