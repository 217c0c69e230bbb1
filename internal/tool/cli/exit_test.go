package cli

import (
	"fmt"
	"testing"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestASessionThatEndedWhileIdleIsNotBadInput(t *testing.T) {
	notFound := client.RefusalError(&wire.Refusal{Code: wire.Refusal_NOT_FOUND})
	for err, want := range map[error]int{notFound: exitUsage, fmt.Errorf("%w: %w", notFound, client.ErrSessionIdled): exitRefused} {
		if got := exitCode(err); got != want {
			t.Errorf("%v: exit code %d, want %d", err, got, want)
		}
	}
}
