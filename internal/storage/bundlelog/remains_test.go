package bundlelog

import (
	"bytes"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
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
