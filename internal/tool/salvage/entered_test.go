package salvage

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Its checkpoint is from before the recovery, and its vote log is empty.
func TestABackupHasEnteredTheEraOfItsManifestsLastBlock(t *testing.T) {
	const serial = 1 << 32
	keys, disk := identitytest.New(4, 1), simhost.NewDisk(0)
	opening := identitytest.Opening(keys.Cluster, serial, 5, 5)
	chain, err := identity.NewChain(keys.Cluster).Follow(identitytest.Certify(keys.Cluster, opening, keys.Notary(0), keys.Notary(1), keys.Notary(2)))
	if err == nil {
		_, err = datadir.Open(disk.Mount(), keys.Cluster.ID, 0)
	}
	view, unopened := datadir.OpenView(disk.Mount())
	if err != nil || unopened != nil {
		t.Fatal(err, unopened)
	}
	view.Manifest = &datadir.Manifest{Decisions: []*wire.Agreement{{Carried: &wire.Carried{Era: serial, Height: 6}}}}
	if new(History).enteredBy(view, chain, nil) != chain {
		t.Error("the export would end at the recovery")
	}
}
