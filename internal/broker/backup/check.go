package backup

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Check fails if a folder is a backup of the cluster with anything that its brokers did not sign for. Call it before
// datadir.Open, which makes a backup the broker's own. It reads and hashes all of one, and changes nothing.
func Check(folder disk.FS, genesis *identity.Cluster, known *identity.Chain, log *slog.Logger) error {
	if !datadir.IsBackup(folder) {
		return nil
	}
	v, err := datadir.OpenView(folder)
	if err != nil || v.Label.Cluster != genesis.ID { // which Open refuses
		return err
	}
	log.Info("checking the backup against the brokers' signatures", "height", v.Manifest.Height())
	base, encoded, err := v.LatestCheckpoint()
	if err != nil {
		return err
	} else if base.Height != v.Manifest.Checkpoint {
		return fmt.Errorf("%w: its checkpoint is missing or damaged, so nothing in it can be checked: use another", datadir.ErrBackup)
	}
	chain, _ := identity.NewChain(genesis).Follow(v.Manifest.Chain...) // a false link only fails to help
	t, err := tailAfter(genesis, chain, base, encoded)
	if err != nil {
		return err
	}
	// A checkpoint names the keys under which the blocks after it are checked, so it must first hold under the chain's.
	if base.Height > 0 && !reported(base, t.ordering.Cluster().Era(), append(chain.Clusters(), known.Clusters()...), v.Manifest.Decisions) {
		return datadir.Changed("its checkpoint")
	}
	voted := t.ordering.Cluster().Lost()
	for _, w := range v.Manifest.Decisions {
		if err := identity.NewestRules.Cover(t.ordering.Cluster().Rules()); err != nil {
			return err
		} else if !t.take([]*wire.Agreement{w}) {
			return datadir.Changed(fmt.Sprint("block ", t.Height()+1))
		}
	}
	return v.CheckHistory(lost.Union(voted, t.ordering.Cluster().Lost()))
}

// reported says whether f+1 brokers name a checkpoint in some blocks, under any one of some sets of keys.
func reported(c control.Checkpoint, era *identity.Era, under []*identity.Cluster, blocks []*wire.Agreement) bool {
	return slices.ContainsFunc(under, func(keys *identity.Cluster) bool {
		signers := recovery.Backers{}
		signers.Expect(c)
		for _, w := range blocks {
			signers.AddReports(keys.In(era), w.GetBlock())
			signers.AddReports(keys, w.GetBlock())
		}
		return len(signers[c]) >= keys.Witnesses()
	})
}
