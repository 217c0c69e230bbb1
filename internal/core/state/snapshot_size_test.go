package state_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
)

// Every broker encodes, hashes and writes the whole snapshot at each checkpoint, which under load is
// more than once a second. So what one member can keep in it must stay near MemberWindowBytes.
func TestOneMemberCannotKeepFarMoreThanItsWindowInEverySnapshot(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	l := newLog()
	author := l.Keys.Credential(6, identity.Producer)
	events := slices.Repeat([]lane.Fields{event(0, "")}, 4096)
	for range l.Keys.Cluster.Config.GetSettings().GetMaxProducers() {
		l.Send(l.OpenProducerAs(author, "").Next(events...))
	}
	idle(l, 2*time.Minute)
	if size := len(l.Machine.Snapshot().Encode()); size > 2*state.MemberWindowBytes {
		t.Errorf("two minutes after one member's last append, the snapshot has %d MiB", size>>20)
	}
}
