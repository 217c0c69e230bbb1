package queries

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// To drop a later client's filter would give it records that it did not ask for.
func TestAQueryWithAnUnknownFieldIsRefused(t *testing.T) {
	q := commits(nil)
	q.Attest = false
	q.GetRecords().ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
	if _, err := newRig(1).ask(0, identity.Worker, q); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}
