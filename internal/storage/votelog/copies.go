package votelog

import (
	"errors"

	"github.com/tallyway/tallylog/internal/host/disk"
)

// traces is what the two folders show of a restore.
type traces struct {
	inner, outer        anchorFile
	outerBorn           born
	copied, outerCopied bool
	// unnoted says that the log has votes of which the outer file knows nothing, as after a release that kept none.
	unnoted bool
}

func (l *Log) examine(a Anchor) (t traces, err error) {
	var errs [5]error
	var born born
	t.inner, errs[0] = readAnchor(l.fs, anchorName)
	t.outer, errs[1] = readAnchor(a.Folder, a.Name)
	born, errs[2] = readBorn(l.fs, innerBorn, a.Birth)
	t.outerBorn, errs[3] = readBorn(a.Folder, a.outerBorn(), a.OuterBirth)
	t.outerCopied = t.outer.birth != 0 && !t.outerBorn.is(t.outer.birth)
	t.copied = t.inner.found && !born.is(t.inner.birth)

	// An earlier release keeps no anchor up, so a restore after it has run may replace nothing but the log's own files.
	if tail, ok := l.series.Find(t.outer.tail); ok {
		var birth uint64
		birth, errs[4] = a.Birth(tail.Name())
		t.copied = t.copied || birth != t.outer.tailBirth
	}
	_, _, top := l.survey()
	t.unnoted = top > 0 && (!t.outer.found || l.opened > t.outer.next+1) // a crash leaves it one frame behind at most
	return t, errors.Join(errs[:]...)
}

// suspicion says what shows that the log may be old, if anything does.
func (l *Log) suspicion(t traces) string {
	switch inner, outer := t.inner, t.outer; {
	case inner.damaged || outer.damaged:
		return "a file that says how far the broker has voted is damaged"
	case outer.found && (outer.generation != inner.generation || outer.next > l.opened), t.outerBorn.past(l.opened):
		return "the broker has voted since this data folder was as it is now"
	case t.copied:
		return "the data folder is a copy, or its file system can no longer show that it is not"
	case t.outerCopied:
		return "the state folder is a copy, or its file system can no longer show that it is not"
	case inner.found && !outer.found:
		return "the file that says how far the broker has voted is missing"
	}
	return ""
}

// Untraceable reports whether the log has votes that no anchor followed, and no sign of being old. Only its operator can tell whether it is.
func (l *Log) Untraceable(a Anchor) (bool, error) {
	t, err := l.examine(a)
	return t.unnoted && !l.MustRejoin() && l.suspicion(t) == "", err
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
	return t.inner.found && !t.inner.damaged && !t.copied && !t.outerCopied, err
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
	return unlessPassing(l.adopt(a, t))
}

// Adopt takes an operator's word that an Untraceable log has all its votes.
func (l *Log) Adopt(a Anchor) error {
	t, err := l.examine(a)
	if err != nil {
		return err
	}
	return l.adopt(a, t)
}

// adopt writes the outer file first. A crash after the inner one alone would mark the log.
func (l *Log) adopt(a Anchor, t traces) error {
	if err := (anchorFile{generation: t.outer.generation, next: max(t.outer.next, l.next)}).write(a.Folder, a.Name); err != nil {
		return err
	}
	return writeInner(l.fs, t.inner.generation, a.Birth)
}
