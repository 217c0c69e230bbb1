package votelog

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// Each folder has an empty file, whose birth its anchor holds. The outer folder's is named for the log's next sequence
// number, and renamed with each append, which keeps its birth. So a backup of both folders has it under a name that is
// gone, and even a restore over the old files must make it anew. The inner one keeps its name, since a copy of a running
// broker's data fails if a file vanishes under it.
const innerBorn = "born"

func (a Anchor) outerBorn() string { return a.Name + "-born" }

func bornName(prefix string, next uint64) string { return fmt.Sprintf("%s-%016x", prefix, next) }

// born is that file, as a folder has it.
type born struct {
	names  []string // more than one only after a restore, or a power loss that kept some renames
	births []uint64
}

func readBorn(folder disk.FS, prefix string, birthOf func(name string) (uint64, error)) (b born, err error) {
	names, err := folder.List()
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && !strings.HasSuffix(name, disk.TempSuffix) {
			birth, birthErr := birthOf(name)
			b.names, b.births, err = append(b.names, name), append(b.births, birth), cmp.Or(err, birthErr)
		}
	}
	return b, err
}

// is reports whether it is the very file that had a birth.
func (b born) is(birth uint64) bool {
	return len(b.births) > 0 && slices.Min(b.births) == birth && slices.Max(b.births) == birth
}

// past reports whether it has outlived a restore of a log that is now at a sequence number.
func (b born) past(next uint64) bool {
	return slices.ContainsFunc(b.names, func(name string) bool {
		n, err := strconv.ParseUint(name[strings.LastIndex(name, "-")+1:], 16, 64)
		return err == nil && n > next
	})
}

// settleBorn leaves the folder with just one such file.
func settleBorn(folder disk.FS, prefix string, birthOf func(name string) (uint64, error)) (born, error) {
	b, err := readBorn(folder, prefix, birthOf)
	switch first := bornName(prefix, 0); {
	case err != nil || len(b.names) == 1:
		return b, err
	case len(b.names) == 0:
		err = cmp.Or(disk.Discard(folder, first+disk.TempSuffix), disk.WriteFile(folder, first))
	default:
		err = folder.Remove(b.names[1])
	}
	if err != nil {
		return b, err
	}
	return settleBorn(folder, prefix, birthOf)
}

// findBorn settles the outer folder's, or notes that there is none.
func (a *anchored) findBorn() error {
	b, err := settleBorn(a.Folder, a.outerBorn(), a.OuterBirth)
	if a.born, a.outer.birth = "", 0; err == nil {
		a.born, a.outer.birth = b.names[0], b.births[0]
	}
	return err
}

// renameBorn follows a sync of the log. It needs none itself, since an earlier name marks nothing.
func (a *anchored) renameBorn() error {
	name := bornName(a.outerBorn(), a.outer.next)
	if a.born == "" || a.born == name {
		return nil
	}
	err := a.Folder.Rename(a.born, name)
	if err == nil {
		a.born = name
	} else if disk.IsFull(err) {
		return nil
	}
	return err
}
