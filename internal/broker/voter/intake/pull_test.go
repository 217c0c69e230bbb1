package intake

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func noStore() *store { return nil }

func TestEachMemberHasItsOwnRoomForPullsOfUnorderedBundles(t *testing.T) {
	world, keys := simhost.New(1), identitytest.New(7, 1).Cheap()
	trust := identity.NewTrust(keys.Cluster)
	process := world.Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
	p := newPuller(&Config{Loop: process.Loop, Network: process.Network, Trust: trust}, noStore, nil)
	offer := func(member wire.MemberID, stream wire.StreamID) (started int) {
		before := len(p.pulls)
		for number := range uint64(maxPulls) {
			p.offer(member, batch.Ref{Stream: stream, Number: number}, nil)
		}
		return len(p.pulls) - before
	}
	if first, again, other := offer(6, 1), offer(6, 2), offer(5, 3); first != maxGapPulls || again != 0 || other != maxGapPulls {
		t.Errorf("a member's two streams started %d and %d pulls, and another's %d", first, again, other)
	}
	p.need(batch.Ref{Stream: 1})
	if started := offer(6, 2); started != 1 {
		t.Errorf("a bundle that was ordered made room for %d", started)
	}
	world.RunFor(3 * retryRound)
	if started := offer(6, 2); started != maxGapPulls {
		t.Errorf("pulls that failed made room for %d", started)
	}
}
