package intake

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestRelaysThatChatterCannotPutOffPullsForEver(t *testing.T) {
	world, keys := simhost.New(1), identitytest.New(7, 1).Cheap()
	trust := identity.NewTrust(keys.Cluster)
	process := world.Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
	cfg := &Config{Loop: process.Loop, Network: process.Network, Trust: trust}
	puller := newPuller(cfg, noStore, nil)

	// Two hostile relays send all but the ordered bundle, and an honest one has just died.
	decided := &control.Decided{Block: &control.Block{}, Bundles: []batch.Ref{{Stream: 1}, {Stream: 2}, {Stream: 3}}}
	newBacklog(cfg, puller, nil).add(decided, make([]*held, 3), func(ref batch.Ref) *relayConn {
		r := &relayConn{member: wire.MemberID(ref.Stream), stream: ref.Stream, started: true, heard: cfg.Loop.Now()}
		if ref.Stream != 3 {
			loop.Every(cfg.Loop, 50*time.Millisecond, func() { r.heard = cfg.Loop.Now() })
		}
		return r
	})
	// While three members' bundles are late, it is this broker's link that is full, and pulls would fill it further.
	if world.RunFor(200 * time.Millisecond); len(puller.pulls) > 0 {
		t.Errorf("%d bundles are being pulled already", len(puller.pulls))
	}
	if !world.RunUntil(stuckAfter-200*time.Millisecond, func() bool { return len(puller.pulls) == 3 }) {
		t.Errorf("%d of 3 missing bundles are being pulled", len(puller.pulls))
	}
}
