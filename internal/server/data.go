package server

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/backup"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// MarkRestored records that a stopped broker's data may be old, so that it will not
// vote until the others have ordered its rejoin.
func MarkRestored(cfg *config.Broker) error {
	if !config.InUse(cfg.Data) {
		return fmt.Errorf("%s is missing or empty, so nothing was marked: restore or mount it first", cfg.Data)
	}
	return withData(cfg, func(dir *disk.Dir) error {
		s, err := opening(cfg, datadir.Anchor{Birth: dir.Birth}, true).Open(dir)
		if err == nil {
			err = s.Votes.SetMustRejoin(true)
		}
		if err != nil {
			return err
		}
		return s.Votes.AdoptMarked(dir.Birth) // or its broker would refuse what has just been trusted
	})
}

// Adopt takes an operator's word that a stopped broker's data is as one of the first three releases left it.
// It reports whether that was needed. No other folder is spared its mark or its check.
func Adopt(cfg *config.Broker) (needed bool, _ error) {
	if !config.InUse(cfg.Data) {
		return false, fmt.Errorf("%s is missing or empty, so nothing was adopted: mount it first", cfg.Data)
	}
	err := withAnchor(cfg, func(dir *disk.Dir, anchor datadir.Anchor) error {
		if datadir.IsBackup(dir) { // which to open would be to restore it
			return nil
		}
		o := opening(cfg, anchor, false)
		_, err := o.Open(dir)
		if needed = errors.Is(err, backup.ErrUnadopted); !needed {
			return err
		}
		o.Trusted = true
		s, err := o.Open(dir)
		if err != nil {
			return err
		}
		return s.Votes.Adopt(anchor)
	})
	return needed, err
}

// AdoptData keeps stopped brokers' data from being marked if all of it is a copy. It is for a cluster
// that lives in one folder. A copy beside an original was not made with it, and may be older.
func AdoptData(brokers []*config.Broker) error {
	brokers = slices.DeleteFunc(slices.Clone(brokers), func(cfg *config.Broker) bool { return !config.InUse(cfg.Data) })
	for _, cfg := range brokers {
		var original bool
		err := withAnchor(cfg, func(dir *disk.Dir, anchor datadir.Anchor) (err error) {
			original, err = datadir.IsOriginal(dir, anchor)
			return err
		})
		if err != nil || original {
			return err
		}
	}
	for _, cfg := range brokers {
		if err := withAnchor(cfg, func(dir *disk.Dir, anchor datadir.Anchor) error { return datadir.Adopt(dir, anchor) }); err != nil {
			return err
		}
	}
	return nil
}

func opening(cfg *config.Broker, anchor datadir.Anchor, trusted bool) backup.Opening {
	return backup.Opening{
		Genesis: cfg.Genesis, Known: cfg.Chain, Notary: identity.NewNotary(cfg.Cluster, cfg.Credential.Member, cfg.Credential.Signer),
		Anchor: anchor, Records: order.Certified, Trusted: trusted, Log: slog.Default(),
	}
}

type folderUse func(*disk.Dir, datadir.Anchor) error

// withoutAnchor is for a store, which has no votes.
func withoutAnchor(cfg *config.Broker, use folderUse) error {
	return withData(cfg, func(dir *disk.Dir) error { return use(dir, datadir.Anchor{}) })
}

// withAnchor is withData, with the state folder too.
func withAnchor(cfg *config.Broker, use folderUse) error {
	state, err := disk.ShareDir(cfg.State)
	if err != nil {
		return fmt.Errorf("the state folder: %w", err)
	}
	defer func() { _ = state.Close() }()
	return withData(cfg, func(dir *disk.Dir) error {
		return use(dir, datadir.Anchor{
			Folder: state, Name: fmt.Sprintf("voted-%x-%d", cfg.Cluster.ID[:8], cfg.Credential.Member),
			Birth: dir.Birth, OuterBirth: state.Birth,
		})
	})
}

// withData holds the data folder's lock while use runs.
func withData(cfg *config.Broker, use func(*disk.Dir) error) error {
	dir, err := onceFree(disk.ErrLocked, func() (*disk.Dir, error) { return disk.OpenDir(cfg.Data) })
	if err != nil {
		return err
	}
	if err := dir.ActForOwner(); err != nil {
		return errors.Join(err, dir.Close())
	}
	if !datadir.Labelled(dir) {
		if err := cfg.CheckCluster(); err != nil {
			return errors.Join(err, dir.Close())
		}
	}
	if err = use(dir); errors.Is(err, datadir.ErrForeign) {
		err = fmt.Errorf("%s: %w", cfg.Data, err)
	}
	return errors.Join(err, dir.Close())
}

// lockedData says if another process holds the data folder, and never makes one.
func lockedData(cfg *config.Broker) error {
	if _, err := os.Stat(cfg.Data); err == nil {
		return withData(cfg, func(*disk.Dir) error { return nil })
	}
	return nil
}

// CreateData makes the data folder of a broker whose keys the caller has just made.
func CreateData(cfg *config.Broker) error {
	return FoundData(cfg, func() (bool, error) { return true, nil })
}

// FoundData makes that of a broker which may have had one. Once it is made, isSole says whether it is known to be the first.
func FoundData(cfg *config.Broker, isSole func() (bool, error)) error {
	return withData(cfg, func(dir *disk.Dir) (err error) {
		had, err := dir.List()
		if err != nil {
			return err
		}
		defer func() {
			if err != nil { // nothing has voted from it yet, and a part would be refused as a folder in use
				err = errors.Join(err, removeAllBut(dir, had))
			}
		}()
		if err := datadir.Create(dir, cfg.Cluster.ID, cfg.Credential.Member); err != nil {
			return err
		}
		if sole, err := isSole(); err != nil || !sole {
			return err
		}
		return datadir.Vouch(dir, dir.Birth)
	})
}

func removeAllBut(dir *disk.Dir, kept []string) error {
	names, err := dir.List()
	for _, name := range names {
		if !slices.Contains(kept, name) {
			err = errors.Join(err, dir.Remove(name))
		}
	}
	return err
}

// JoinData makes that of a candidate. It is marked, as an empty one is, so its broker votes only after an ordered rejoin.
func JoinData(cfg *config.Broker) error {
	return withData(cfg, func(dir *disk.Dir) error {
		_, err := opening(cfg, datadir.Anchor{Birth: dir.Birth}, false).Open(dir)
		return err
	})
}
