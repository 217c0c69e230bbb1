package pull_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestPullsPassOverAStoreThatHasFallenSilent(t *testing.T) {
	world, keys := simhost.New(1), identitytest.New(4, 1, identitytest.Stores(2)).Cheap()
	start := func(member wire.MemberID, store int) (*simhost.Process, pull.Config) {
		trust := identity.NewTrust(keys.Cluster)
		p := world.Machine(keys.Cluster.Stores(member)[store]).Start(trust, keys.Credential(member, identity.Broker))
		return p, pull.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Self: member}
	}
	var frozen *simhost.Process
	for store := range 2 {
		p, cfg := start(1, store)
		pull.Supply(cfg, func(_ batch.Ref, _ *wire.Pull, _ func(int), done func([]byte)) { p.Loop.Post(func() { done(nil) }) })
		frozen = p
	}
	_, cfg := start(0, 0)
	peers := pull.NewPeers(cfg)
	peers.Follow(true)
	world.RunFor(time.Second)
	frozen.Freeze()

	unanswered := func(pulls int) int {
		for number := range uint64(pulls) {
			peers.Ask(1, pull.For(batch.Ref{Number: number}), func(*batch.Bundle) { pulls-- })
		}
		world.RunFor(500 * time.Millisecond)
		return pulls
	}
	if first, later := unanswered(2), unanswered(32); first != 1 || later != 0 {
		t.Errorf("%d of the first pulls went unanswered, and %d of the later", first, later)
	}
}
