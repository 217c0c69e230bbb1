package control

import (
	"bytes"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// carriedTag is how much of a carried bundle's hash an opening has. Its number would not do, since a lost block may have ordered a rival.
const carriedTag = 8

// NoteOrdered has an opening say which streams had closed by its proven block, and what its carried blocks order.
func NoteOrdered(opening *wire.Opening, atProven Streams, carried []*Decided) {
	opening.LastStream = uint64(atProven.last)
	for _, d := range carried {
		for _, ref := range d.Bundles {
			opening.CarriedBundles = append(opening.CarriedBundles, ref.Hash[:carriedTag]...)
		}
	}
}

// Cuts is the recoveries that led to an era, oldest first. They say what was kept after retention has removed its chapters.
type Cuts []*identity.Era

// CutsOf takes the openings of an era's ancestors from a chain, as far as that has them.
func CutsOf(era *identity.Era, chain *identity.Chain) (cuts Cuts) {
	passed := chain.Clusters()
	for ; era.Parent != nil; era = era.Parent {
		if i := slices.IndexFunc(passed, func(c *identity.Cluster) bool { return c.Era().ID == era.ID }); era.Terms == nil && i >= 0 {
			cuts = append(cuts, passed[i].Era())
		} else {
			cuts = append(cuts, era)
		}
	}
	slices.Reverse(cuts)
	return slices.DeleteFunc(cuts, func(e *identity.Era) bool { return e.Upgrade })
}

// MayHaveLost reports whether a block that was given up may have ordered a bundle which the log lacks.
// Only the first recovery after its stream opened can tell, since that closed the stream if nothing had.
func (cuts Cuts) MayHaveLost(ref batch.Ref) bool {
	stream := uint64(ref.Stream)
	first := slices.IndexFunc(cuts, func(e *identity.Era) bool { return stream <= e.Serial }) // an era's own streams are all above its serial
	if first < 0 {
		return false
	}
	opening := cuts[first].Terms
	for tag := range slices.Chunk(opening.GetCarriedBundles(), carriedTag) {
		if bytes.Equal(tag, ref.Hash[:carriedTag]) {
			return false
		}
	}
	for _, open := range opening.GetStreams() {
		if open.Id == stream {
			return ref.Number >= open.Next
		}
	}
	return stream > opening.GetLastStream() // every lost block came after it had closed
}
