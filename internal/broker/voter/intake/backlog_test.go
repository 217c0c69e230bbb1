package intake

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func TestRelaysThatChatterCannotPutOffPullsForEver(t *testing.T) {
	world, keys := simhost.New(1), identitytest.New(7, 1).Cheap()
	trust := identity.NewTrust(keys.Cluster)
	process := world.Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
	cfg := &Config{Loop: process.Loop, Network: process.Network, Trust: trust}
	puller := newPuller(cfg, noStore, nil)

	// Two hostile relays send all but the ordered bundle, and an honest one has just died.
	decided := &control.Decided{Block: &control.Block{}, Bundles: []batch.Ref{{Stream: 1}, {Stream: 2}, {Stream: 3}}}
	newBacklog(cfg, puller, nil, func(ref batch.Ref) *relayConn {
		r := &relayConn{member: wire.MemberID(ref.Stream), stream: ref.Stream, started: true, heard: cfg.Loop.Now()}
		if ref.Stream != 3 {
			loop.Every(cfg.Loop, 50*time.Millisecond, func() { r.heard = cfg.Loop.Now() })
		}
		return r
	}).add(decided, make([]*held, 3))
	// While three members' bundles are late, it is this broker's link that is full, and pulls would fill it further.
	if world.RunFor(200 * time.Millisecond); len(puller.pulls) > 0 {
		t.Errorf("%d bundles are being pulled already", len(puller.pulls))
	}
	if !world.RunUntil(stuckAfter-200*time.Millisecond, func() bool { return len(puller.pulls) == 3 }) {
		t.Errorf("%d of 3 missing bundles are being pulled", len(puller.pulls))
	}
}

// behindBy returns a backlog whose first blocks lack their bundles, and whose next 400 have one that is being written.
func behindBy(lacking int, later *batch.Bundle) *backlog {
	keys := identitytest.New(4, 1).Cheap()
	trust := identity.NewTrust(keys.Cluster)
	process := simhost.New(1).Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
	cfg := &Config{Loop: process.Loop, Trust: trust, Ready: func(*control.Block, []*batch.Bundle) {}}
	bl := newBacklog(cfg, newPuller(cfg, noStore, nil), newWriter(cfg, nil, nil), func(batch.Ref) *relayConn { return nil })
	for n := range lacking + 400 {
		ref := batch.Ref{Number: uint64(n)}
		if n >= lacking {
			bl.writer.unwritten[ref] = &held{ref: ref, bundle: later}
		}
		bl.add(&control.Decided{Block: &control.Block{}, Bundles: []batch.Ref{ref}}, []*held{bl.writer.unwritten[ref]})
	}
	return bl
}

func TestNewBlocksLeaveMemoryToFetchManyOldOnesAtOnce(t *testing.T) {
	bytes := make([]byte, 1<<20)
	bl := behindBy(3*maxFetches, &batch.Bundle{Bytes: bytes})
	for n := range uint64(maxFetches) {
		pulled := &batch.Bundle{Ref: batch.Ref{Number: n}, Bytes: bytes}
		bl.fill(pulled)
		bl.executed([]*batch.Bundle{pulled})
	}
	if len(bl.puller.pulls) < maxFetches || bl.ahead > maxAhead {
		t.Errorf("%d bundles are being pulled, and %d MiB are in memory", len(bl.puller.pulls), bl.ahead>>20)
	}
}

func TestManifestsThatFitInMemoryAreNotReadBack(t *testing.T) {
	keys := identitytest.New(4, 1).Cheap()
	signer := keys.Credential(0, identity.Producer|identity.Relay)
	whole := batchtest.Bundle(keys.Cluster, signer, 1, 0, batchtest.Batch(keys.Cluster, signer, batch.Terms{}, lane.Fields{Value: make([]byte, 900<<10)}))
	manifest, err := batch.ParseManifest(whole.Manifest())
	if err != nil {
		t.Fatal(err)
	}
	if bl := behindBy(1, manifest); len(bl.wanted) > 1 {
		t.Errorf("%d bundles must be fetched, of which one never came", len(bl.wanted))
	}
}

// askedAt notes the store at which each manifest is sought.
type askedAt struct {
	payloads.Stores
	stores map[batch.Ref]payloads.ID
}

func (a askedAt) ManifestAt(_ loop.Loop, at payloads.ID, n payloads.Name, _ func(payloads.ID, *batch.Bundle)) {
	a.stores[n.Ref] = at
}

func TestABundleIsReadBackFromTheStoreThatSyncedIt(t *testing.T) {
	bl, asked := behindBy(1, &batch.Bundle{Bytes: []byte{0}}), askedAt{stores: map[batch.Ref]payloads.ID{}}
	bl.cfg.Stores, bl.ahead = asked, maxKept
	h := &held{ref: batch.Ref{Stream: 2}, bundle: &batch.Bundle{}, at: 5, synced: true}
	bl.add(&control.Decided{Block: &control.Block{}, Bundles: []batch.Ref{h.ref}}, []*held{h}, nil)
	if at := asked.stores[h.ref]; at != h.at {
		t.Errorf("store %d was asked", at)
	}
}
