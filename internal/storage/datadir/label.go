package datadir

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
)

const (
	// Format is the version of every file in a broker's folder.
	Format = 2
	// StoreFormat is that of a store's folder, so that no release takes one for a broker's.
	StoreFormat = 3
	// BackupFormat is that of a backup, which is no member's until a broker opens it.
	BackupFormat = 4
	// oldestFormat is the first whose files this build reads as they are. Open gives such a
	// folder a new label, so that the build that made it does not misread what is added.
	oldestFormat = 1
)

// The label is one line of text, written twice so that damage to one copy costs
// nothing. The line's shape is the same in every format.
//
//	tallylog format 2 cluster HEX member 0 crc HEX
const (
	labelName   = "label"
	labelFormat = "tallylog format %d cluster %x member %d"
)

// ErrForeign is returned for a folder that is not this broker's to use.
var ErrForeign = errors.New("wrong data folder")

// Label says whose data a folder holds.
type Label struct {
	Format  int
	Cluster proof.Hash
	Member  wire.MemberID
}

func (l Label) line() []byte {
	text := fmt.Appendf(nil, labelFormat, l.Format, l.Cluster[:], l.Member)
	return fmt.Appendf(text, " crc %08x\n", disk.Checksum(0, text))
}

func (l Label) file() []byte { return bytes.Repeat(l.line(), 2) }

// parseLabel returns the first sound copy.
func parseLabel(data []byte) (Label, bool) {
	for _, from := range []int{0, max(bytes.LastIndex(data, []byte("tallylog")), 0)} {
		var l Label
		var cluster []byte
		if _, err := fmt.Sscanf(string(data[from:]), labelFormat, &l.Format, &cluster, &l.Member); err != nil {
			continue
		}
		l.Cluster, _ = proof.ToHash(cluster)
		if bytes.HasPrefix(data[from:], l.line()) {
			return l, true
		}
	}
	return Label{}, false
}

// checkLabel refuses a folder with another label. It reports whether the label can
// still be read, and whether it is exactly as written.
func checkLabel(folder disk.FS, want Label) (readable, exact bool, err error) {
	data, err := disk.ReadFile(folder, labelName)
	if err != nil && !errors.Is(disk.AsDamage(labelName, err), ErrDamaged) {
		return false, false, err
	}
	got, readable := parseLabel(data)
	if readable {
		return true, bytes.Equal(data, want.file()), cmp.Or(got.checkFormat(), got.checkOwner(want))
	}
	// A voter's folder may have lost its label, and a store would trim its bundles without its chapters.
	names, err := folder.List()
	if err == nil && slices.ContainsFunc(names, want.foreignFile) {
		err = want.otherKind()
	}
	return false, false, err
}

// Labelled reports whether a folder names its cluster, and so opens for no other.
func Labelled(folder disk.FS) bool {
	_, readable := labelOf(folder)
	return readable
}

func labelOf(folder disk.FS) (_ Label, readable bool) {
	data, _ := disk.ReadFile(folder, labelName) // Open reports a failure
	return parseLabel(data)
}

// IsStore reports whether the folder is a store's.
func (l Label) IsStore() bool { return l.Format == StoreFormat }

// IsBackup reports whether the folder is a backup.
func (l Label) IsBackup() bool { return l.Format == BackupFormat }

// foreignFile reports whether only the other kind of folder has a file.
func (l Label) foreignFile(name string) bool {
	if l.IsStore() {
		return strings.HasPrefix(name, checkpointPrefix) || strings.HasPrefix(name, "votes-")
	}
	return name == restartName
}

func (l Label) otherKind() error {
	if l.IsStore() {
		return fmt.Errorf("%w: it is a broker's, and a store needs a folder of its own", ErrForeign)
	}
	return fmt.Errorf("%w: it is a store's, and a broker needs a folder of its own", ErrForeign)
}

func (l Label) checkFormat() error {
	if l.Format < oldestFormat || l.Format > BackupFormat {
		return fmt.Errorf("%w: it has format %d, and this version of tallylog reads formats %d to %d: upgrade tallylog", ErrForeign, l.Format, oldestFormat, BackupFormat)
	}
	return nil
}

func (l Label) checkOwner(want Label) error {
	switch {
	case l.Cluster != want.Cluster:
		return fmt.Errorf("%w: it belongs to another cluster, %s, not to %s", ErrForeign, l.Cluster, want.Cluster)
	case want.IsBackup() && !l.IsBackup():
		return fmt.Errorf("%w: it is a broker's or store's, and a backup needs a folder of its own", ErrForeign)
	case l.IsBackup() && want.IsStore():
		return fmt.Errorf("%w: it is a backup, which goes in the broker's folder, and a store needs a folder of its own", ErrForeign)
	case l.IsStore() != want.IsStore():
		return want.otherKind()
	case l.Member != want.Member && !l.IsBackup():
		return fmt.Errorf("%w: it belongs to broker %d, not to broker %d", ErrForeign, l.Member, want.Member)
	}
	return nil
}
