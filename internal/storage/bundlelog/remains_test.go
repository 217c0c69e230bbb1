package bundlelog

import (
	"bytes"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestADamagedBundleKeepsItsSegmentUntilALaterOneExpires(t *testing.T) {
	d := simhost.NewDisk(0)
	fs := d.Mount()
	l, err := Open(Config{FS: fs, Fits: func(int64) bool { return true }})
	if err != nil {
		t.Fatal(err)
	}
	var refs []batch.Ref
	for len(l.series.All()) < 4 {
		b := &batch.Bundle{Ref: batch.Ref{Number: uint64(len(refs) + 1)}, Bytes: bytes.Repeat([]byte{7}, MinSegment*7/8)}
		if err := l.Append([]*batch.Bundle{b}); err != nil {
			t.Fatal(err)
		}
		refs = append(refs, b.Ref)
	}
	place := l.Find(refs[0])
	names, _ := fs.List()
	d.FlipBit(names[0], MinSegment/2)
	if _, err := l.ReadAt(refs[0], place); err == nil {
		t.Fatal("the first bundle is not damaged")
	}
	l.File(refs[1:], 1)
	l.Discard(refs[1:]...)
	if l.Trim(0); len(l.ReadUnchecked(place)) != int(place.Size) {
		t.Error("its remains are gone before any history has expired")
	}
	l.Trim(1)
	if l.Trim(1); l.Covers(place) {
		t.Error("its segment outlasts the later ones")
	}
}

func reopen(t *testing.T, d *simhost.Disk) *Log {
	fs := d.Mount()
	names, _ := fs.List()
	l, err := Open(Config{FS: fs, Names: names, Fits: func(int64) bool { return true }})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func add(t *testing.T, l *Log, number byte) *batch.Bundle {
	b := &batch.Bundle{Ref: batch.Ref{Number: uint64(number)}, Bytes: bytes.Repeat([]byte{number}, 5000)}
	if err := l.Append([]*batch.Bundle{b}); err != nil {
		t.Fatal(err)
	}
	return b
}

// withAnotherTag returns a disk whose last bundle has no byte of its segment's tag.
func withAnotherTag(t *testing.T) (*simhost.Disk, *batch.Bundle) {
	d := simhost.NewDisk(0)
	l := reopen(t, d)
	add(t, l, 1)
	b := add(t, l, 2)
	for i := range int64(8) {
		d.FlipBit(l.series.All()[0].Name(), int64(l.Find(b.Ref).Offset)+i)
	}
	return d, b
}

// A frame of a file's earlier use looks the same, so it must not pass for a bundle that is held, or for damage.
func TestABundleWithAnotherTagIsOnlyRemainsAndOutlastsTheNextWrite(t *testing.T) {
	d, b := withAnotherTag(t)
	l := reopen(t, d)
	if add(t, l, 3); l.Find(b.Ref).Exists() || l.Holes() > 0 {
		t.Error("it counts as held, or as damage")
	}
	if size, read := l.Remains(b.Ref); int(size) != len(b.Bytes) || !bytes.Equal(read(), b.Bytes) {
		t.Error("its bytes are gone")
	}
}

// Only memory has it, once the next write has taken its place.
func TestABundleWithAnotherTagOutlastsASecondStart(t *testing.T) {
	known.Bug(t)
	d, b := withAnotherTag(t)
	add(t, reopen(t, d), 3)
	if size, _ := reopen(t, d).Remains(b.Ref); size == 0 {
		t.Error("its bytes are gone")
	}
}
