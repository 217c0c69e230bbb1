package producer

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestARefusalThatARecoveryLeftInDoubtKeepsItsCause(t *testing.T) {
	err := unknown(doubtedRefusal{client.RefusalError(wire.Refuse(wire.Refusal_FENCED, "it was opened again"))})
	for target, want := range map[error]bool{client.ErrUnknown: true, client.ErrFenced: true, client.ErrRefused: false, client.ErrHistoryLost: false} {
		if errors.Is(err, target) != want {
			t.Errorf("%q matches %q: %t", err, target, !want)
		}
	}
}
