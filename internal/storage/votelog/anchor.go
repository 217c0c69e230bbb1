package votelog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// Nothing in a log can show that it is an old copy. So it is anchored to two things that a restore
// leaves behind: a file outside its folder, which says how far it has come, and the births of some
// files, which no copy shares. A checked file in each folder holds them.
const (
	anchorName = "anchor"
	// syncEvery is the calls of Tend between tries at a file that is missing.
	syncEvery = 10
)

// Anchor is where a log keeps its outer file.
type Anchor struct {
	// Folder must not be restored with the log's own.
	Folder disk.FS
	Name   string
	// Birth and OuterBirth are disk.Dir.Birth, for the log's folder and for Folder.
	Birth, OuterBirth func(name string) (uint64, error)
}

type anchored struct {
	Anchor
	outer anchorFile // as it should be
	born  string     // the name that the outer folder's empty file has now
	// These say that a file must be written whole. Log.appending guards them.
	outerDue, innerDue bool
	// made says that an outer file has existed in this run. Though it is out of reach now, it may come back.
	made bool

	tended atomic.Uint64
}

type anchorFile struct {
	found, damaged bool
	generation     uint64 // rises whenever the log is marked
	birth          uint64 // of the empty file beside it
	// Only the outer file has these: the log's next sequence number, and the number and birth of its last file.
	next, tail, tailBirth uint64
}

func (a *anchorFile) fields() []*uint64 {
	return []*uint64{&a.generation, &a.birth, &a.next, &a.tail, &a.tailBirth}
}

func (a anchorFile) section() (b []byte) {
	for _, field := range a.fields() {
		b = le.AppendUint64(b, *field)
	}
	return b
}

// write first clears away what a crash left of an earlier one, since nothing sweeps the outer folder.
func (a anchorFile) write(folder disk.FS, name string) error {
	if err := disk.Discard(folder, name+disk.TempSuffix); err != nil {
		return err
	}
	return disk.WriteChecked(folder, name, a.section(), nil)
}

func readAnchor(folder disk.FS, name string) (anchorFile, error) {
	a := anchorFile{found: true}
	switch section, _, err := disk.ReadChecked(folder, name); {
	case errors.Is(err, fs.ErrNotExist):
		return anchorFile{}, nil
	case errors.Is(err, disk.ErrDamaged) || err == nil && len(section) != len(a.section()):
		a.damaged = true
	case err != nil:
		return anchorFile{}, err
	default:
		for i, field := range a.fields() {
			*field = le.Uint64(section[8*i:])
		}
	}
	return a, nil
}

// Anchor marks the log if it may be an old copy, and then says why. Call it once, straight after Open.
// A log that has never been anchored is trusted only if it has no votes, and the outer file knows of none.
func (l *Log) Anchor(a Anchor) (suspicion string, err error) {
	t, err := l.examine(a)
	if err != nil {
		return "", err
	}
	inner, outer := t.inner, t.outer
	if !l.MustRejoin() {
		if suspicion = l.suspicion(t); suspicion == "" && t.unnoted && !inner.found {
			suspicion = "neither folder says how far the broker has voted"
		}
	}
	if err := l.SetMustRejoin(l.MustRejoin() || suspicion != ""); err != nil {
		return "", err
	}
	l.anchor = &anchored{Anchor: a, outer: anchorFile{generation: inner.generation}, made: outer.found, outerDue: true, innerDue: !inner.found}
	if l.MustRejoin() {
		l.anchor.outer.generation = max(inner.generation, outer.generation) + 1 // or another backup could pass for this one's future
		l.anchor.innerDue = true
	}
	if err = l.raise(); disk.IsFull(err) {
		l.behind.Store(true)
	} else if err != nil {
		return "", err
	}
	return suspicion, l.writeAnchors()
}

// AnchorIsBehind reports whether Anchor had no room to bring the outer file up to date. Not even a vote of
// an earlier run may then be sent until an Append has succeeded, if only of no records. It does not block.
func (l *Log) AnchorIsBehind() bool { return l.behind.Load() }

// writeAnchors writes the files that are due. One that there is no room or folder for stays due,
// since a broker that could not run could not free any room.
func (l *Log) writeAnchors() (err error) {
	l.appending.Lock()
	defer l.appending.Unlock()
	a := l.anchor
	// The outer file comes first, so that a crash in between marks no sound log.
	if a.outerDue {
		err = a.writeOuter()
	}
	// The inner one does not wait for room there. Without it, the missing outer file would mark nothing.
	if err = unlessPassing(err); err == nil && a.innerDue {
		err = writeInner(l.fs, a.outer.generation, a.Birth)
		a.innerDue = err != nil
	}
	return unlessPassing(err)
}

func writeInner(folder disk.FS, generation uint64, birthOf func(name string) (uint64, error)) error {
	born, err := settleBorn(folder, innerBorn, birthOf)
	if err != nil {
		return err
	}
	return anchorFile{generation: generation, birth: born.births[0]}.write(folder, anchorName)
}

// raise follows a sync of the log, so the outer file is never ahead. No vote may be sent while that file is behind.
func (l *Log) raise() (err error) {
	a := l.anchor
	if a == nil {
		return nil
	}
	if tail, _, _ := l.survey(); tail.Number != a.outer.tail {
		if a.outer.tailBirth, err = a.Birth(tail.Name()); err != nil {
			return err
		}
		a.outer.tail = tail.Number
	}
	if a.outer.next = l.next; a.lacksOuter() || !a.outerDue && a.overwrite() == nil && a.renameBorn() == nil {
		return nil
	}
	if err := a.writeOuter(); err != nil {
		return fmt.Errorf("the state folder can no longer say how far the broker has voted: %w", err)
	}
	return nil
}

// lacksOuter reports whether there has been no room for the outer file, so that only a seal can prove a frame synced.
func (a *anchored) lacksOuter() bool { return a != nil && !a.made }

func (a *anchored) writeOuter() error {
	err := a.findBorn()
	if err == nil {
		err = a.outer.write(a.Folder, a.Name)
	}
	if disk.IsFull(err) && a.overwrite() == nil { // one that is there already can do without room
		err = nil
	}
	a.outerDue, a.made = err != nil, a.made || err == nil
	if err != nil {
		return err
	}
	return a.renameBorn()
}

// overwrite works in place, since the outer file fits one sector.
func (a *anchored) overwrite() error {
	return disk.With(a.Folder, a.Name, disk.Cached, func(f disk.File) error {
		_, err := f.WriteAt(disk.Checked(a.outer.section()), 0)
		if err != nil {
			return err
		}
		return f.Sync()
	})
}

func (l *Log) tendAnchor() error {
	a := l.anchor
	if a == nil || a.tended.Add(1)%syncEvery != 0 {
		return nil
	}
	// An idle log, too, must notice that a file is gone.
	exists := func(name string) error {
		return disk.With(a.Folder, name, disk.Cached, func(disk.File) error { return nil })
	}
	l.appending.Lock()
	err := exists(a.Name)
	a.outerDue = a.outerDue || err != nil || a.born == "" || exists(a.born) != nil
	l.appending.Unlock()
	return cmp.Or(unlessPassing(err), l.writeAnchors())
}

// unlessPassing drops the errors that a later write may get past. A missing outer file marks the log, and so is safe.
func unlessPassing(err error) error {
	if err == nil || disk.IsFull(err) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("noting how far the broker has voted: %w", err)
}
