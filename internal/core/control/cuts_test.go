package control

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestOnlyWhatALostBlockMayHaveOrderedCountsAsLost(t *testing.T) {
	carried := batch.Ref{Stream: 2, Number: 5, Hash: proof.Hash{1}}
	first, second := &wire.Opening{Streams: []*wire.StreamInfo{{Id: 2, Next: 5}}}, &wire.Opening{}
	NoteOrdered(first, Streams{last: 3}, []*Decided{{Bundles: []batch.Ref{carried}}})
	NoteOrdered(second, Streams{last: 101}, nil)
	cuts := Cuts{{Serial: 100, Terms: first}, {Serial: 200, Terms: second}}
	for ref, want := range map[batch.Ref]bool{
		{Stream: 1, Number: 9}: false,
		{Stream: 2, Number: 4}: false,
		carried:                false,
		{Stream: 2, Number: 5}: true, // a rival of the carried one
		{Stream: 3}:            false,
		{Stream: 4}:            true, // though the second recovery found it closed
		{Stream: 101}:          false,
		{Stream: 102}:          true,
		{Stream: 201}:          false,
	} {
		if got := cuts.MayHaveLost(ref); got != want {
			t.Errorf("bundle %d of stream %d may be lost: %v", ref.Number, ref.Stream, got)
		}
	}
	if unknown := (Cuts{&identity.Era{Serial: 100}, cuts[1]}); !unknown.MayHaveLost(batch.Ref{Stream: 1}) {
		t.Error("a bundle is let go, though the opening that could tell is not at hand")
	}
}
