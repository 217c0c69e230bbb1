// Package kept stores the little that a gateway must know after a restart, each part as a file of JSON.
// The caller must Save a value before any client is told what rests on it, and makes one call at a time.
package kept

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/tallyway/tallylog/internal/config"
)

// File holds one value.
type File[T any] struct{ path string }

// Open returns the value that was saved last, or the zero one. It fails if the file cannot be written.
func Open[T any](path string) (f File[T], value T, err error) {
	f.path = path
	text, err := os.ReadFile(path)
	if err == nil {
		if err = json.Unmarshal(text, &value); err != nil {
			err = fmt.Errorf("%s is damaged, so stop the gateway's clients, and then delete it: %w", path, err)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return f, value, err
	}
	return f, value, f.Save(value)
}

// Save returns once the value is on disk.
func (f File[T]) Save(value T) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return config.Replace(f.path, text, 0o600)
}
