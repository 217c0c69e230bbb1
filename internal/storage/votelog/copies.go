package votelog

import (
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// traces is what the two folders show of a restore.
type traces struct {
	inner, outer        anchorFile
	outerBorn           born
	copied, outerCopied bool
	// judged is false if nothing could have shown that the log is a copy.
	judged bool
}

func (l *Log) examine(a Anchor) (t traces, err error) {
	var errs [6]error
	var born born
	t.inner, errs[0] = readAnchor(l.fs, anchorName)
	t.outer, errs[1] = readAnchor(a.Folder, a.Name)
	born, errs[2] = readBorn(l.fs, innerBorn, a.Birth)
	t.outerBorn, errs[3] = readBorn(a.Folder, a.outerBorn(), a.OuterBirth)
	t.outerCopied = t.outer.birth != 0 && !t.outerBorn.is(t.outer.birth)
	t.copied, t.judged = t.inner.found && !born.is(t.inner.birth), t.inner.found

	// An earlier release keeps no anchor up, so a restore after it has run may replace nothing but the log's own files.
	if tail, ok := l.series.Find(t.outer.tail); ok {
		var birth uint64
		birth, errs[4] = a.Birth(tail.Name())
		t.copied = t.copied || birth != t.outer.tailBirth
	}
	// A crash leaves the outer file one frame behind at most. More are an earlier release's.
	if !t.inner.found || t.outer.found && l.opened > t.outer.next+1 {
		var birth, date int64
		birth, date, errs[5] = l.dateLastFile(a)
		// A change of owner looks the same, and costs a rejoin. An empty log is spared that, since peers must enrol it.
		tail, _, top := l.survey()
		overwritten := top > 0 && (a.Rewritten || slices.Contains(a.Overwritten, tail.Name()))
		t.copied, t.judged = t.copied || overwritten || birth > date, t.judged || birth > 0
	}
	return t, errors.Join(errs[:]...)
}

// dateLastFile returns when the file with the last records was made, and when they were, or zeros if it cannot tell.
// Only a copy is made after its records.
func (l *Log) dateLastFile(a Anchor) (birth, date int64, err error) {
	_, _, top := l.survey()
	if a.Date == nil || top == 0 {
		return 0, 0, nil
	}
	var latest Record
	for r, err := range l.Scan(top - 1) {
		if err != nil {
			return 0, 0, err
		}
		if d := a.Date(r); d > date {
			latest, date = r, d
		}
	}
	i := slices.IndexFunc(l.files, func(f file) bool { return f.topHeight >= latest.Height })
	made, err := a.Birth(l.files[i].Name())
	if date == 0 || made&(disk.BirthByInode|disk.BirthUnknown) != 0 {
		return 0, 0, err
	}
	return int64(made), date, err
}

// examineClosed changes nothing.
func examineClosed(folder disk.FS, a Anchor) (*Log, traces, error) {
	names, err := folder.List()
	if err != nil {
		return nil, traces{}, err
	}
	l, err := newLog(folder, names)
	if err == nil {
		_, err = l.load()
	}
	if err != nil {
		return nil, traces{}, err
	}
	l.opened = l.next
	t, err := l.examine(a)
	return l, t, err
}

// IsOriginal reports whether a closed log is known to have the very files that it wrote.
func IsOriginal(folder disk.FS, a Anchor) (bool, error) {
	_, t, err := examineClosed(folder, a)
	return t.judged && !t.inner.damaged && !t.copied && !t.outerCopied, err
}

// IsOriginal reports whether the log's folder is the one in which it was last anchored. It may yet be an old snapshot of that.
func (l *Log) IsOriginal(birthOf disk.BirthOf) (bool, error) {
	inner, innerErr := readAnchor(l.fs, anchorName)
	born, err := readBorn(l.fs, innerBorn, birthOf)
	return inner.found && !inner.damaged && born.is(inner.birth), errors.Join(innerErr, err)
}

// AdoptMarked has a marked log take its files for the originals. The mark stays.
func (l *Log) AdoptMarked(birthOf disk.BirthOf) error {
	inner, err := readAnchor(l.fs, anchorName)
	if err != nil || !l.MustRejoin() {
		return err
	}
	return unlessPassing(writeInner(l.fs, inner.generation, birthOf))
}

// Adopt has a closed log take its files for the originals. That is safe only if all brokers' folders were copied together.
// Any other sign that it is old still marks it.
func Adopt(folder disk.FS, a Anchor) error {
	l, t, err := examineClosed(folder, a)
	if err != nil || t.inner.damaged || t.outer.damaged || t.inner.found && !t.outer.found {
		return err
	}
	if err = (anchorFile{generation: t.outer.generation, next: max(t.outer.next, l.next)}).write(a.Folder, a.Name); err == nil {
		err = writeInner(folder, t.inner.generation, a.Birth)
	}
	return unlessPassing(err)
}
