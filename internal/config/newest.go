package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// newestSuffix names the copy of a cluster file in which clients keep the changes of keys and the recoveries
// that they have seen. They would otherwise trust replaced keys, and a dead era, again at each start.
const newestSuffix = ".newest"

// mendedSuffix ends some copies that the sixth release wrote. They may have the only record of a change of keys.
const mendedSuffix = "-mended"

// spareCopy returns where the user's clients keep that copy if they cannot write beside their file, and whether it is there.
func (k Known) spareCopy(suffix string) (path string, exists bool, err error) {
	folder, err := os.UserConfigDir()
	if err != nil {
		return "", false, err
	}
	path = filepath.Join(folder, "tallylog", k.Cluster.ID.String()+newestSuffix+suffix)
	_, err = os.Stat(path)
	return path, err == nil, nil
}

// CanRemember reports whether there is a place for that copy. It writes nothing.
func (k Known) CanRemember() bool {
	if writable(filepath.Dir(k.path)) {
		return true
	}
	spare, _, err := k.spareCopy("")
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
func writable(folder string) bool {
	var room unix.Statfs_t
	full := unix.Statfs(folder, &room) == nil && (room.Blocks > 0 && room.Bavail == 0 || room.Files > 0 && room.Ffree == 0)
	return !full && unix.Access(folder+"/.", unix.W_OK|unix.X_OK) == nil
}

// Newest returns the latest copy, if it is of the same cluster and later than the file. It is checked like any cluster file.
// If nothing proves whose keys are in force, the error names both.
func (k Known) Newest() (Known, error) {
	newest, doubt, err := k.readCopies()
	if err = cmp.Or(err, doubt); err != nil {
		return k, err
	}
	return newest, nil
}

// copies returns the paths that may have one.
func (k Known) copies() []string {
	paths := []string{k.path + newestSuffix, k.path + newestSuffix + mendedSuffix}
	for _, suffix := range []string{"", mendedSuffix} {
		if spare, exists, _ := k.spareCopy(suffix); exists { // a user with no such folder has kept nothing there
			paths = append(paths, spare)
		}
	}
	return paths
}

// readCopies passes over a copy that is undecided, and tells of it in doubt.
func (k Known) readCopies() (newest Known, doubt, err error) {
	newest, from := k, k.path
	for _, path := range k.copies() {
		kept, err := LoadCluster(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue
		case err != nil:
			return k, nil, fmt.Errorf("%w: it may hold newer keys, so delete it only once you have a file from tallylog cluster export", err)
		case kept.Cluster.ID != k.Cluster.ID:
			continue
		}
		switch later, settled := kept.outranks(newest); {
		case !settled:
			doubt = fmt.Errorf("%s has a change of keys that %s lacks, and nothing proves whether a recovery gave it up: "+
				"delete %[1]s if %[3]s is a new file from your own member's tallylog cluster export, and otherwise get such a file first", path, from, k.path)
		case later:
			kept.path, kept.filed, kept.ClusterFile = k.path, &k, kept.ClusterFile.After(k.ClusterFile.Doubts())
			newest, from = kept, path
		case kept.Cluster.Stage() == newest.Cluster.Stage() && kept.Confirmed.After(newest.Confirmed):
			newest.Confirmed = kept.Confirmed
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

// outranks reports whether a kept copy is later than a file, and whether anything settles that. Whichever
// claims to be the later must prove it under the other's keys, or a thief of replaced keys could bring those back.
func (k Known) outranks(file Known) (later, settled bool) {
	later, err := k.Chain.Outranks(file.Chain)
	if _, unproven := file.Chain.Outranks(k.Chain); err != nil || unproven != nil {
		return false, false
	}
	// A recovery of an earlier release could give up a change of keys, and left no certificate.
	own, filed := k.Chain.BrokersChanges(), file.Chain.BrokersChanges()
	shared := min(len(own), len(filed))
	forked := !slices.EqualFunc(own[:shared], filed[:shared], func(a, b *wire.MembersChange) bool { return proto.Equal(a.Proposal, b.Proposal) })
	noEra := k.Cluster.Era().Parent == nil && file.Cluster.Era().Parent == nil
	if noEra && (forked || later && file.ClusterFile.Doubts().Term() > k.ClusterFile.Doubts().Term()) {
		return false, slices.EqualFunc(k.Cluster.Config.GetMembers(), file.Cluster.Config.GetMembers(), identity.SameKeys)
	}
	return later, true
}

// Distrust has the next client ask a quorum before it believes the file or its copies, after a change could not be kept. It takes no room.
func (k Known) Distrust() {
	for _, path := range append(k.copies(), k.path) {
		_ = os.Chtimes(path, time.Time{}, time.Unix(1, 0)) // it may be missing, or another user's
	}
}

// Remember keeps a chain that goes on from Filed's, with the first era's recoveries, for the next client that loads the cluster file.
func (k Known) Remember(chain *identity.Chain, doubts control.Recoveries, confirmed time.Time) error {
	filed := k.Filed()
	// Another client may have written since.
	kept, _, err := filed.readCopies()
	if err != nil || cmp.Or(chain.Cluster().Stage().Compare(kept.Cluster.Stage()), confirmed.Compare(kept.Confirmed)) <= 0 {
		return err
	}
	text := filed.ClusterFile.After(doubts).With(chain).Dated(confirmed)
	write := func(path string) error {
		if err := Replace(path, text, Public); err != nil {
			return err
		}
		return os.Chtimes(path, confirmed, confirmed)
	}
	beside := write(k.path + newestSuffix)
	spare, exists, err := k.spareCopy("")
	if beside == nil && !exists { // one that exists must follow, or it could contradict the other
		return nil
	}
	if err == nil {
		err = makeFolder(filepath.Dir(spare))
	}
	if err == nil {
		err = write(spare)
	}
	if err != nil {
		return errors.Join(beside, err)
	}
	return nil
}
