package record

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The suffixes carry the formats' versions.
const (
	loadSuffix  = ".load1.gz"
	notesSuffix = ".notes1.jsonl"
	traceSuffix = ".trace1.gz"
)

// Save writes the record into a folder.
func (l *Load) Save(dir string) error {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	if err := errors.Join(gob.NewEncoder(zip).Encode(l), zip.Close()); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, l.Name+loadSuffix), packed.Bytes(), 0o644)
}

// Append adds the note to its server's file in a folder.
func (n Note) Append(dir string) error {
	f, err := os.OpenFile(filepath.Join(dir, n.Server+notesSuffix), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(f).Encode(n), f.Close())
}

// Run is the records of all processes.
type Run struct {
	Loads []*Load
	Notes []Note // in order of time
	// Traces and Hosts are by process. Only the plan knows the hosts.
	Traces map[string][]Mark
	Hosts  map[string]string
}

// Gather reads every record in a folder and the folders below it.
func Gather(dir string) (*Run, error) {
	run := &Run{Traces: map[string][]Mark{}}
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case strings.HasSuffix(path, loadSuffix):
			return read(path, run.readLoad)
		case strings.HasSuffix(path, notesSuffix):
			return read(path, run.readNotes)
		case strings.HasSuffix(path, traceSuffix):
			return read(path, func(in io.Reader) error {
				return run.readTrace(strings.TrimSuffix(filepath.Base(path), traceSuffix), in)
			})
		}
		return nil
	})
	slices.SortStableFunc(run.Notes, func(a, b Note) int { return cmp.Compare(a.At, b.At) })
	return run, err
}

func read(path string, decode func(io.Reader) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(decode(f), f.Close()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (r *Run) readLoad(in io.Reader) error {
	zip, err := gzip.NewReader(in)
	if err != nil {
		return err
	}
	l := &Load{}
	r.Loads = append(r.Loads, l)
	return gob.NewDecoder(zip).Decode(l)
}

func (r *Run) readNotes(in io.Reader) error {
	for lines := json.NewDecoder(in); lines.More(); {
		var n Note
		if err := lines.Decode(&n); err != nil {
			return err
		}
		r.Notes = append(r.Notes, n)
	}
	return nil
}
