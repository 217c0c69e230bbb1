package dispute_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
)

// Whoever checks such a file would believe that all of it holds.
func TestOneProofDoesNotPassForSeveralThatWereJoinedBadly(t *testing.T) {
	proof := dispute.EncodeEvidence(&wire.Evidence{})
	if _, _, err := dispute.Decode(proof); err != nil {
		t.Fatal(err)
	}
	for _, file := range [][]byte{
		slices.Concat(bytes.TrimSpace(proof), proof, proof),
		slices.Concat(proof, []byte("\ufeff"), proof),
		slices.Concat(proof, proof[:len(proof)-10]),
	} {
		if _, _, err := dispute.Decode(file); err == nil {
			t.Errorf("one proof was read from\n%s", file)
		}
	}
}
