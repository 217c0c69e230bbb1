package intake

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// noDisk takes every bundle, and keeps none.
type noDisk struct{ payloads.Stores }

func (noDisk) Keep(l loop.Loop, _ payloads.ID, _ wire.MemberID, _ *batch.Bundle, done func(error)) {
	l.Post(func() { done(nil) })
}
func (noDisk) Discard(...batch.Ref) {}

func TestAMemberPaysOnlyForBundlesThatItAbandoned(t *testing.T) {
	const member, size = 3, 1 << 20
	for name, c := range map[string]struct {
		sinceOrdered time.Duration
		close        func(*streams, control.Streams)
		charged      float64
	}{
		"it closes a stream that could move": {time.Second, (*streams).follow, size + disk.Align}, // its frame takes one more page
		"nobody's bundles are being ordered": {control.StreamIdle, (*streams).follow, 0},
		"a checkpoint is installed":          {time.Second, (*streams).jump, 0},
	} {
		world, keys := simhost.New(1), identitytest.New(7, 1).Cheap()
		log, relay := statetest.New(keys), keys.Credential(member, identity.Relay)
		var view control.Streams
		log.Executed = func(d *control.Decided, _ *state.Outcome) { view = d.Streams }
		reopen := func() wire.StreamID {
			open := &wire.OpenStream{Address: "relay:7400", Key: relay.Peer.Key[:]}
			return wire.StreamID(log.Do(relay, &wire.Request{Op: &wire.Request_OpenStream{OpenStream: open}}).GetStream().GetId())
		}
		id := reopen()

		trust := identity.NewTrust(keys.Cluster)
		process := world.Machine("broker:7400").Start(trust, keys.Credential(0, identity.Broker))
		cfg := &Config{Loop: process.Loop, Trust: trust, Stores: noDisk{}, Streams: view}
		shares := newShares(cfg)
		ss := newStreams(cfg, newWriter(cfg, newStores(cfg), func(*held) {}), shares)
		ss.order(batch.Ref{Stream: id})
		b := &batch.Bundle{Ref: batch.Ref{Stream: id, Number: 2}, Key: relay.Peer.Key, Bytes: make([]byte, size)}
		if !ss.admit(&held{ref: b.Ref, bundle: b, member: member}, false) {
			t.Fatal("the bundle was not taken")
		}
		world.RunFor(c.sinceOrdered)
		reopen()
		c.close(ss, view)
		if charged := maxUnordered - shares.of(member).abandoned.TokensAt(world.Now()); charged != c.charged || *ss.unordered.Of(member) != 0 {
			t.Errorf("%s: %v bytes were charged, and %d are still held", name, charged, *ss.unordered.Of(member))
		}
	}
}
