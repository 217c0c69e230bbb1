package votelog

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// few is a folder that lists only the files which a log looks for by name. A real listing may have millions of chapters.
type few struct {
	disk.FS
	possible []string
}

// fewOf takes the names that a folder has now.
func fewOf(folder disk.FS, names []string) few {
	possible := []string{bornName(innerBorn, 0), pledgeName, rollName, unenrolledName}
	for _, name := range names {
		if strings.HasPrefix(name, innerBorn) {
			possible = append(possible, name)
		}
	}
	slices.Sort(possible)
	return few{folder, slices.Compact(possible)}
}

// List counts a file that cannot be opened, whose reader then learns why.
func (f few) List() ([]string, error) {
	return slices.DeleteFunc(slices.Clone(f.possible), func(name string) bool {
		return errors.Is(disk.With(f.FS, name, disk.Cached, func(disk.File) error { return nil }), fs.ErrNotExist)
	}), nil
}
