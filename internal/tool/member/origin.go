package member

import (
	"bytes"
	"cmp"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// originFile shows that a member's folder is the one in which its keys were made, and no copy.
// It lists the clusters for which that folder has made a vote log.
const originFile = "origin"

// createOrigin is for a folder whose broker's key has just been made.
func createOrigin(folder string) error {
	dir, err := disk.ShareDir(folder)
	if err != nil {
		return err
	}
	return cmp.Or(disk.CreateStamped(dir, dir.Birth, originFile), dir.Close())
}

// SpendOrigin returns true at most once for a cluster, and only in the very folder that Create made.
func SpendOrigin(folder string, cluster proof.Hash) (bool, error) {
	dir, err := disk.ShareDir(folder)
	if err != nil {
		return false, err
	}
	defer func() { _ = dir.Close() }()
	spent, original, err := disk.Stamped(dir, dir.Birth, originFile)
	if !original || bytes.Contains(spent, cluster[:]) {
		return false, err
	}
	return true, disk.Stamp(dir, dir.Birth, originFile, append(spent, cluster[:]...))
}
