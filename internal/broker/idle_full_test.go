package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// The folders are new, so their ballast is small, and vote logs are freed only at a checkpoint.
func TestAnIdleClusterGoesOnAfterItsDisksFillAllAtOnce(t *testing.T) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30})
	l.appendMany(1, 100)
	l.leaveOn(l.Nodes[2:], 0)
	l.RunFor(10 * time.Minute)
	l.expectRequestsExecuted()
}
