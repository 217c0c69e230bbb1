package member

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// undoing is for a step that has just made one file, which keeps out others like it, and is about to make more.
// If the step fails, the result removes them all, so that it can be run again.
func undoing(dir, made string, more ...string) func(*error) {
	more = slices.DeleteFunc(more, func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return !errors.Is(err, fs.ErrNotExist)
	})
	return func(failure *error) {
		if *failure == nil {
			return
		}
		for _, name := range append(more, made) {
			if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				*failure = errors.Join(*failure, err)
			}
		}
	}
}
