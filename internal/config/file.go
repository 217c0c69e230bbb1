// Package config reads and writes the files that people edit or hand around: the
// cluster file, members' cards, keys, and the settings of brokers, relays and clients.
//
// All are TOML or PEM. An unknown setting is an error, and a relative path is
// relative to the file that holds it. Every error names its file.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallyway/tallylog/internal/format/pemtext"
)

// Modes of the files that Create and Replace write.
const (
	Public fs.FileMode = 0o644
	Secret fs.FileMode = 0o600
)

// maxFile is far above any real file. Files come from other members too.
const maxFile = 16 << 20

// ReadText reads a file of bounded size, without its byte-order mark.
func ReadText(path string) ([]byte, error) {
	saved, err := ReadSaved(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return text, err
}

// ReadPEM reads a PEM file of bounded size, whose parts may each have been saved in another way.
func ReadPEM(path string) ([]byte, error) {
	saved, err := ReadSaved(path)
	if err != nil {
		return nil, err
	}
	text, err := pemtext.Tidy(saved)
	return text, in(path, err)
}

// ReadSaved reads a file of bounded size, byte for byte.
func ReadSaved(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	saved, err := io.ReadAll(io.LimitReader(f, maxFile+1))
	if len(saved) > maxFile {
		return nil, fmt.Errorf("%s is larger than %s", path, Size(maxFile))
	}
	return saved, err
}

// Read decodes a TOML file into a struct.
func Read(path string, into any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	return Decode(path, text, into)
}

// Decode is like Read, for a file's text.
func Decode(path string, text []byte, into any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown setting %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := malformed.Position()
		// The library would name the first byte of such a character, as if that were one.
		if r := runeAt(text, line, column); r >= utf8.RuneSelf {
			return fmt.Errorf("%s:%d:%d: %#U cannot stand here: if it is a pasted no-break space or curly quote, type a plain one", path, line, column, r)
		}
		// It would also name a field and a type of Go's.
		if unfit, ok := strings.CutPrefix(err.Error(), "toml: cannot decode TOML "); ok {
			kind, _, _ := strings.Cut(unfit, " into ")
			return fmt.Errorf("%s:%d: the setting %q cannot be a TOML %s: text goes in quotes, lists in brackets, and numbers, true and false in neither", path, line, strings.Join(malformed.Key(), "."), kind)
		}
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	return in(path, err)
}

// runeAt takes a line and a byte of it, both counted from 1.
func runeAt(text []byte, line, column int) (r rune) {
	if lines := bytes.SplitN(text, []byte("\n"), line+1); line <= len(lines) && column <= len(lines[line-1]) {
		r, _ = utf8.DecodeRune(lines[line-1][column-1:])
	}
	return r
}

// Encode returns the TOML of one of this package's structs.
func Encode(file any) []byte {
	text, err := toml.Marshal(file)
	if err != nil {
		panic("config: " + err.Error()) // only a type that TOML cannot hold fails
	}
	return text
}

// Create writes a file that must not exist yet. It appears whole or not at all.
func Create(path string, content []byte, mode fs.FileMode) error {
	err := write(path, content, mode, os.Link)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w, and is left as it is", path, fs.ErrExist)
	}
	return err
}

// Replace writes a file so that a reader sees either the old content or the new.
func Replace(path string, content []byte, mode fs.FileMode) error {
	return write(path, content, mode, os.Rename)
}

func write(path string, content []byte, mode fs.FileMode, publish func(from, to string) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), ".tallylog-*")
	if err != nil {
		return in(path, errors.Unwrap(err))
	}
	defer func() { _ = os.Remove(f.Name()) }()
	_, err = f.Write(content)
	if err := errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return in(path, err)
	}
	if err := publish(f.Name(), path); err != nil {
		return in(path, errors.Unwrap(err))
	}
	return syncName(path)
}

// makeFolder durably makes a private one, and any above it.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cmp.Or(makeFolder(filepath.Dir(path)), os.MkdirAll(path, 0o700), syncName(path))
}

func syncName(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Beside resolves a path that a file holds.
func Beside(file, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file), path)
}

// in names the file in err, if there is one.
func in(path string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}

func required(name, value string) error {
	if value == "" {
		return fmt.Errorf("the setting %q is missing", name)
	}
	return nil
}
