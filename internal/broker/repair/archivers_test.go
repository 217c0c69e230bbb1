package repair_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func TestArchiversThatReadLargeBundlesGetTheirBudgetAndNoMore(t *testing.T) {
	t.Parallel()
	const sendBytes, size, seconds = 32 << 20, 4_000_000, 12
	for delayed, budget := range map[bool]int{false: seconds * sendBytes, true: seconds * sendBytes / 8} {
		world, keys := simhost.New(1), identitytest.New(4, 1).Cheap()
		trust, target := identity.NewTrust(keys.Cluster), transport.Target{Address: keys.Cluster.Member(0).GetAddress()}
		server := world.Machine(target.Address).Start(trust, keys.Credential(0, identity.Broker))
		store, err := datadir.OpenStore(simhost.NewDisk(1).Mount(), keys.Cluster.ID, 0)
		if err == nil {
			err = store.Append([]*batch.Bundle{{Bytes: make([]byte, size)}})
		}
		if err != nil {
			t.Fatal(err)
		}
		(&repair.Archivers{Loop: server.Loop, Trust: trust, Bundles: store}).Serve(server.Network, sendBytes, func() bool { return delayed })

		archiver, caller, got := world.Machine("archiver").Start(trust, keys.Credential(0, identity.Archiver)), &storelink.Caller{}, 0
		transport.Keep(archiver.Loop, archiver.Network, repair.ArchiverChannel, func() transport.Target { return target }, caller.Open)
		world.RunFor(time.Second)
		var read func([][]byte)
		read = func(last [][]byte) {
			if got += transport.BodySize(last); caller.Conn != nil {
				storelink.NewReading(payloads.Wholes([]payloads.Name{{Size: size}}), make([][]byte, 1), read).Ask([]*storelink.Caller{caller}, true)
			}
		}
		for range 8 {
			read(nil)
		}
		// Each budget begins with a burst.
		if world.RunFor(seconds * time.Second); got < budget || got > budget+64<<20 {
			t.Errorf("with new events late %v, they get %d MiB for a budget of %d", delayed, got>>20, budget>>20)
		}
	}
}
