package disk

import (
	"container/list"
	"fmt"
	"sync"
	"time"
)

// HungAfter is how long a call may last. A disk that is merely overloaded takes a few seconds.
const HungAfter = 10 * time.Second

// Watch knows which calls to its folders have yet to return. It is safe for concurrent use.
type Watch struct {
	now  func() time.Time
	mu   sync.Mutex
	open list.List // of calls, oldest first
}

type call struct {
	what  string
	began time.Time
}

// NewWatch takes a steady clock.
func NewWatch(now func() time.Time) *Watch { return &Watch{now: now} }

// Hung says which call has lasted for HungAfter, or is empty. It may be called on nil.
func (w *Watch) Hung() string {
	if w == nil {
		return ""
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if first := w.open.Front(); first != nil {
		if c, _ := first.Value.(call); w.now().Sub(c.began) >= HungAfter {
			return fmt.Sprintf("its disk has left %s unfinished for %v", c.what, w.now().Sub(c.began).Round(time.Second))
		}
	}
	return ""
}

func (w *Watch) begin(what string) *list.Element {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.open.PushBack(call{what, w.now()})
}

func (w *Watch) end(e *list.Element) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open.Remove(e)
}

// Folder returns one whose calls are watched, or nil for none.
func (w *Watch) Folder(folder FS) FS {
	if folder == nil {
		return nil
	}
	return watched{folder, w}
}

type watched struct {
	FS
	watch *Watch
}

func (f watched) Create(name string, mode Mode) (File, error) {
	defer f.watch.end(f.watch.begin("the making of a file"))
	return f.file(f.FS.Create(name, mode))
}

func (f watched) Open(name string, mode Mode) (File, error) {
	defer f.watch.end(f.watch.begin("the opening of a file"))
	return f.file(f.FS.Open(name, mode))
}

func (f watched) file(file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{file, f.watch}, nil
}

func (f watched) Rename(from, to string) error {
	defer f.watch.end(f.watch.begin("a renaming"))
	return f.FS.Rename(from, to)
}

func (f watched) Remove(name string) error {
	defer f.watch.end(f.watch.begin("a removal"))
	return f.FS.Remove(name)
}

func (f watched) SyncDir() error {
	defer f.watch.end(f.watch.begin("a sync"))
	return f.FS.SyncDir()
}

func (f watched) Space() (free, total int64, err error) {
	defer f.watch.end(f.watch.begin("a count of its space"))
	return f.FS.Space()
}

type watchedFile struct {
	File
	watch *Watch
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.watch.end(f.watch.begin("a read"))
	return f.File.ReadAt(p, offset)
}

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.watch.end(f.watch.begin("a write"))
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Allocate(size int64) error {
	defer f.watch.end(f.watch.begin("a write"))
	return f.File.Allocate(size)
}

func (f watchedFile) Truncate(size int64) error {
	defer f.watch.end(f.watch.begin("a write"))
	return f.File.Truncate(size)
}

func (f watchedFile) Sync() error {
	defer f.watch.end(f.watch.begin("a sync"))
	return f.File.Sync()
}
