package dispute

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAProofFromALaterReleaseIsNotTakenForAForgery(t *testing.T) {
	later := &wire.EventProof{}
	later.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
	for _, p := range []*wire.EventProof{later, {Rules: uint32(identity.NewestRules + 1)}} {
		if _, _, err := Decode(EncodeEvent(p)); !errors.Is(err, identity.ErrOutdated) {
			t.Errorf("got %v", err)
		}
	}
}
