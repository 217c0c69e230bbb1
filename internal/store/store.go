// Package store keeps a broker's votes, bundles, history and checkpoints in one
// folder. Its calls are safe for concurrent use and, unless they say otherwise,
// block: make them off any loop. It starts no goroutine, so the caller must call
// Tend every TendPeriod.
package store

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/disk"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/store/votelog"
	"github.com/tallyway/tallylog/internal/wire"
)

// Votes is agreement's log.
type Votes = votelog.Log

// VoteRecord is one entry of Votes.
type VoteRecord = votelog.Record

// Store is an open data folder. It holds no file open, and needs no closing.
type Store struct {
	Votes *Votes
}

// Create lays out the folder of a broker in a new cluster. It is the only way to get
// a vote log that may be trusted without a rejoin, and refuses a folder in use.
func Create(folder disk.FS, cluster proof.Hash, member wire.MemberID) error {
	names, err := folder.List()
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(names, func(name string) bool { return name != "lost+found" }); i >= 0 {
		return fmt.Errorf("%w: a new cluster needs an empty one, and this holds %s", ErrForeign, names[i])
	}
	if err := disk.WriteFile(folder, labelName, Label{Format, cluster, member}.file()); err != nil {
		return err
	}
	return votelog.Create(folder)
}

// Open recovers a folder. One of another cluster, broker or format is left as it
// is, with ErrForeign. An empty one opens with the must-rejoin mark set.
func Open(folder disk.FS, cluster proof.Hash, member wire.MemberID) (*Store, error) {
	label := Label{Format, cluster, member}
	readable, exact, err := checkLabel(folder, label)
	if err != nil {
		return nil, err
	}
	names, err := sweep(folder)
	if err != nil {
		return nil, err
	}
	s := &Store{}
	if s.Votes, err = votelog.Open(folder, names); err != nil {
		return nil, err
	}
	if !readable {
		if err := s.Votes.SetMustRejoin(true); err != nil {
			return nil, err
		}
	}
	if !exact {
		if err := disk.WriteFile(folder, labelName, label.file()); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// sweep removes half-written files, and returns the names of the rest once they
// are durable: a killed process may have left some unsynced.
func sweep(folder disk.FS) ([]string, error) {
	names, err := folder.List()
	if err != nil {
		return nil, err
	}
	var whole []string
	for _, name := range names {
		if !strings.HasSuffix(name, disk.TempSuffix) {
			whole = append(whole, name)
		} else if err := folder.Remove(name); err != nil {
			return nil, err
		}
	}
	return whole, folder.SyncDir()
}
