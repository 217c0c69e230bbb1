package votelog

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// One empty file is named for the log's next sequence number, and renamed with each append, which keeps its birth.
// So a backup has it under a name that is gone, and even a restore over the old files must make it anew.
const bornPrefix = "born"

func bornName(next uint64) string { return fmt.Sprintf("%s-%016x", bornPrefix, next) }

// born is that file, as a folder has it.
type born struct {
	names  []string // more than one only after a restore, or a power loss that kept some renames
	births []uint64
}

func readBorn(folder disk.FS, birthOf func(name string) (uint64, error)) (b born, err error) {
	names, err := folder.List()
	for _, name := range names {
		if strings.HasPrefix(name, bornPrefix) && !strings.HasSuffix(name, disk.TempSuffix) {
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
		n, err := strconv.ParseUint(strings.TrimPrefix(name, bornPrefix+"-"), 16, 64)
		return err == nil && n > next
	})
}

// settleBorn leaves the folder with just one such file.
func settleBorn(folder disk.FS, birthOf func(name string) (uint64, error)) (born, error) {
	b, err := readBorn(folder, birthOf)
	switch {
	case err != nil || len(b.names) == 1:
		return b, err
	case len(b.names) == 0:
		err = disk.WriteFile(folder, bornName(0))
	default:
		err = folder.Remove(b.names[1])
	}
	if err != nil {
		return b, err
	}
	return settleBorn(folder, birthOf)
}

// renameBorn follows a sync of the log. It needs none itself, since an earlier name marks nothing.
func (l *Log) renameBorn() error {
	a, name := l.anchor, bornName(l.next)
	if a == nil || a.born == "" || a.born == name {
		return nil
	}
	err := l.fs.Rename(a.born, name)
	if err == nil {
		a.born = name
	}
	return unlessPassing(err)
}

// postdatesRecords reports whether the file with the last records was made after they were, and so is a copy.
// Nothing else can show that of a log that an earlier release wrote.
func (l *Log) postdatesRecords(a Anchor) (bool, error) {
	_, _, top := l.survey()
	if a.Date == nil || top == 0 {
		return false, nil
	}
	var latest Record
	var date int64
	for r, err := range l.Scan(top - 1) {
		if err != nil {
			return false, err
		}
		if d := a.Date(r); d > date {
			latest, date = r, d
		}
	}
	i := slices.IndexFunc(l.files, func(f file) bool { return f.topHeight >= latest.Height })
	birth, err := a.Birth(l.files[i].Name())
	return date > 0 && birth&(disk.BirthByInode|disk.BirthUnknown) == 0 && int64(birth) > date, err
}
