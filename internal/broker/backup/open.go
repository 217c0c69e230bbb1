package backup

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// domainStored is for a wire.OfferedCheckpoint that a broker has written to its own folder.
const domainStored identity.Domain = "tallylog/stored-checkpoint/1"

// ErrUnadopted takes an operator's word, since the first three releases signed no checkpoint and kept no anchor.
var ErrUnadopted = errors.New("one of the first three releases wrote the data folder last, so nothing shows whether it is old or forged: " +
	"if it is as that release left it, run tallylog broker adopt, and if it came from a backup or snapshot that you trust, tallylog broker mark-restored")

// Opening opens a broker's data folder, and believes no backup or other copy unchecked, since anyone may have had it.
type Opening struct {
	Genesis *identity.Cluster
	Known   *identity.Chain
	Notary  *identity.Notary
	// Without its Birth, only a backup's label shows a copy. Without its Folder, no folder needs adopting.
	Anchor datadir.Anchor
	// Records returns the certified blocks of a vote log from a height on.
	Records func(votes *datadir.Votes, from uint64) iter.Seq2[*wire.Agreement, error]
	// Trusted takes what nothing proves, but never what is known to be changed.
	Trusted bool
	Log     *slog.Logger
}

// Open leaves it to the caller to anchor the votes, after which the folder no longer counts as a copy.
func (o Opening) Open(folder disk.FS) (*datadir.Dir, error) {
	if err := datadir.MendBackupLabel(folder, o.Genesis.ID); err != nil {
		return nil, err
	}
	wasBackup := datadir.IsBackup(folder)
	if err := o.unlessTrusted(Check(folder, o.Genesis, o.Known, o.Log)); err != nil {
		return nil, err
	}
	dir, err := datadir.Open(folder, o.Genesis.ID, o.Notary.Member)
	if err != nil {
		return nil, err
	}
	notary := o.Notary.In(o.Genesis.Era())
	dir.SignCheckpoints(func(c control.Checkpoint) []byte { return notary.Sign(domainStored, statementOf(c)).Signature })
	if wasBackup {
		return dir, dir.CheckPieces()
	}
	if needs, err := o.needsAdoption(dir); err != nil || needs && !o.Trusted {
		return nil, cmp.Or(err, ErrUnadopted)
	}
	original := o.Anchor.Birth == nil
	if !original {
		original, err = dir.Votes.IsOriginal(o.Anchor.Birth)
	}
	if err != nil || original && !dir.IsUnproved() {
		return dir, err
	}
	if height := dir.Latest().Height; height > 0 {
		o.Log.Info("the data folder is a copy, so it is being checked against the brokers' signatures", "height", height)
	}
	o.Trusted = o.Trusted || original // an earlier start has let it pass
	voted, own, err := o.checkState(dir)
	if err = o.unlessTrusted(err); err != nil {
		return nil, err
	}
	doubt, err := dir.DoubtUnproved(voted, own) // a broker's folder may have gaps, and a backup none
	if doubt != "" {
		o.Log.Warn("some of the copy's history has been changed, so that is fetched again", "such as", doubt)
	}
	return dir, o.unlessTrusted(err)
}

// needsAdoption reports whether a release that kept no anchor may have voted from a folder last. Those knew only retired rules.
func (o Opening) needsAdoption(dir *datadir.Dir) (bool, error) {
	if o.Anchor.Folder == nil || !o.Genesis.Rules().Retired() {
		return false, nil
	}
	if untraceable, err := dir.Votes.Untraceable(o.Anchor); err != nil || !untraceable {
		return false, err
	}
	base, encoded, err := dir.LatestCheckpoint()
	if err != nil {
		return false, err
	}
	t, err := tailAfter(o.Genesis, o.Known, base, encoded)
	return err == nil && t.ordering.Cluster().Rules().Retired(), err
}

func statementOf(c control.Checkpoint) *wire.OfferedCheckpoint {
	return control.Offer{Checkpoint: c}.Wire()
}

func (o Opening) unlessTrusted(err error) error {
	if o.Trusted && errors.Is(err, datadir.ErrUnproved) {
		o.Log.Warn("some of the folder's files do not lead to the brokers' signatures, so they are taken on trust")
		return nil
	}
	return err
}

// checkState fails unless a copy's checkpoint and later blocks are the cluster's. It returns what they have voted lost, and whether the checkpoint counts as this broker's own.
func (o Opening) checkState(dir *datadir.Dir) (voted lost.Set, own bool, _ error) {
	base, encoded, err := dir.LatestCheckpoint()
	stored, chainErr := dir.Votes.Chain()
	if err = errors.Join(err, chainErr); err != nil {
		return voted, false, err
	}
	var links wire.Links
	_ = wire.Decode(stored, &links) // a false link only fails to help
	chain, _ := identity.NewChain(o.Genesis).Follow(links.Links...)
	t, err := tailAfter(o.Genesis, chain, base, encoded)
	if err != nil {
		return voted, false, err
	}
	var records []*wire.Agreement
	decided := map[uint64][]*wire.Agreement{}
	for record, err := range o.Records(dir.Votes, base.Height+1) {
		if err != nil {
			break // nor can the broker read further
		} else if claim, err := agree.Peek(record); err == nil && claim.Kind == agree.Accept && t.course.Keeps(claim) {
			decided[claim.Height] = append(decided[claim.Height], record)
		}
		records = append(records, record)
	}
	voted, keys := t.ordering.Cluster().Lost(), append(chain.Clusters(), o.Known.Clusters()...)
	for identity.NewestRules.Cover(t.ordering.Cluster().Rules()) == nil && len(decided[t.Height()+1]) > 0 {
		if !t.take(decided[t.Height()+1]) {
			err = fmt.Errorf("the data folder is a copy, and nothing proves its block %d: %w", t.Height()+1, datadir.ErrUnproved)
			break
		}
	}
	if own = o.signed(base, dir.Signature(), keys); base.Height > 0 && !own && !reported(base, t.ordering.Cluster().Era(), keys, records) {
		err = fmt.Errorf("the data folder is a copy, and nothing proves its checkpoint: %w", datadir.ErrUnproved)
	}
	return lost.Union(voted, t.ordering.Cluster().Lost()), own, err
}

// signed reports whether any key of the member's broker has signed for a checkpoint.
func (o Opening) signed(c control.Checkpoint, signature []byte, clusters []*identity.Cluster) bool {
	keys := []identity.PublicKey{o.Notary.Key()}
	for _, cluster := range clusters {
		if o.Notary.Member < cluster.Members() {
			keys = append(keys, identity.PublicKey(cluster.Member(o.Notary.Member).GetBrokerKey()))
		}
	}
	return slices.ContainsFunc(slices.Compact(keys), func(key identity.PublicKey) bool {
		return o.Genesis.Verify(key, domainStored, wire.Encode(statementOf(c)), signature)
	})
}
