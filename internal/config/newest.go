package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// newestSuffix names the copy of a cluster file in which clients keep the changes of keys that they
// have seen. They would otherwise trust replaced keys again at each start.
const newestSuffix = ".newest"

// spareCopy returns where the user's clients keep that copy if they cannot write beside their file, and whether it is there.
func (k Known) spareCopy() (path string, exists bool, err error) {
	folder, err := os.UserConfigDir()
	if err != nil {
		return "", false, err
	}
	path = filepath.Join(folder, "tallylog", k.Cluster.ID.String()+newestSuffix)
	_, err = os.Stat(path)
	return path, err == nil, nil
}

// CanRemember reports whether there is a place for that copy. It writes nothing.
func (k Known) CanRemember() bool {
	if writable(filepath.Dir(k.path)) {
		return true
	}
	spare, _, err := k.spareCopy()
	if err != nil {
		return false
	}
	for folder := filepath.Dir(spare); ; folder = filepath.Dir(folder) { // those that are missing would be made
		if _, err := os.Stat(folder); !errors.Is(err, fs.ErrNotExist) {
			return writable(folder)
		}
	}
}

// writable reports whether files can be made in a folder.
func writable(folder string) bool { return unix.Access(folder+"/.", unix.W_OK|unix.X_OK) == nil }

// Newest returns the latest copy, if it is of the same cluster and later than the file. It is checked like any cluster file.
// If nothing proves whose keys are in force, the error names both.
func (k Known) Newest() (Known, error) {
	newest, doubt, err := k.readCopies()
	if err = cmp.Or(err, doubt); err != nil {
		return k, err
	}
	return newest, nil
}

// readCopies passes over a copy that is undecided, and tells of it in doubt.
func (k Known) readCopies() (newest Known, doubt, err error) {
	paths := []string{k.path + newestSuffix}
	if spare, exists, _ := k.spareCopy(); exists { // a user with no such folder has kept nothing there
		paths = append(paths, spare)
	}
	newest, from := k, k.path
	for _, path := range paths {
		kept, err := LoadCluster(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
			return k, nil, fmt.Errorf("%w: it may hold newer keys, so delete it only once you have a file from tallylog cluster export", err)
		case kept.Cluster.ID != k.Cluster.ID:
			continue
		}
		switch kept.rankAgainst(newest) {
		case yields:
		case supersedes:
			kept.path, kept.filed, kept.keptInTerm = k.path, &k, kept.ClusterFile.Recovered().Term()
			kept.ClusterFile = kept.ClusterFile.After(k.ClusterFile.Recovered()).AfterUnlisted(k.ClusterFile.Unlisted)
			kept.ClusterFile.Noted = k.ClusterFile.Noted
			newest, from = kept, path
		case undecided:
			doubt = fmt.Errorf("%s has a change of keys that %s lacks, and nothing proves whether a recovery gave it up: "+
				"delete %[1]s if %[3]s is a new file from your own member's tallylog cluster export, and otherwise get such a file first", path, from, k.path)
		}
	}
	return newest, doubt, nil
}

// Filed returns what the cluster file itself proves.
func (k Known) Filed() Known {
	if k.filed != nil {
		return *k.filed
	}
	return k
}

// Outranks reports whether the kept copy is later than a version that brokers show, and
// no recovery that they tell of can have given it up.
func (k Known) Outranks(version uint64, recoveries control.Recoveries) bool {
	return k.filed != nil && version < k.Cluster.Version() && recoveries.Term() <= k.keptInTerm
}

// Remember keeps the proofs of the changes after Filed, which lead to a version, for the next client that loads the cluster file.
func (k Known) Remember(changes []*wire.MembersChange, version uint64, recoveries control.Recoveries, unlisted uint64) error {
	filed := k.Filed()
	// Another client may have written since.
	kept, doubt, err := filed.readCopies()
	if err != nil || kept.Outranks(version, recoveries) || kept.filed == nil && doubt == nil && len(changes) == 0 {
		return err
	}
	text := Encode(filed.ClusterFile.Noting(filed.claimedRecovery()).Listing(recoveries, unlisted).With(changes))
	beside := Replace(k.path+newestSuffix, text, Public)
	spare, exists, err := k.spareCopy()
	if beside == nil && !exists { // one that exists must follow, or it could outlast a recovery
		return nil
	}
	if err == nil {
		err = os.MkdirAll(filepath.Dir(spare), 0o700)
	}
	if err == nil {
		err = Replace(spare, text, Public)
	}
	if err != nil {
		return errors.Join(beside, err)
	}
	return nil
}
