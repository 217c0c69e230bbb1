package simhost_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// sixteenPages differ from each other.
func sixteenPages() (content []byte) {
	for i := range byte(16) {
		content = append(content, bytes.Repeat([]byte{'a' + i}, disk.Align)...)
	}
	return content
}

func namelessFile(t *testing.T) (*simhost.Process, disk.File) {
	t.Helper()
	p := newBare().onCores(nil)
	f, err := p.Disk.Create("file", disk.Cached)
	if err == nil {
		_, err = f.WriteAt(sixteenPages(), 0)
	}
	if p.Machine.Disk.HarmNameless(simhost.Erased) {
		t.Fatal("a file with a name was harmed")
	}
	if err := errors.Join(err, p.Disk.Remove("file")); err != nil {
		t.Fatal(err)
	}
	return p, f
}

func TestARemovedFileKeepsItsRoomUntilItIsClosed(t *testing.T) {
	for name, end := range map[string]func(*simhost.Process, disk.File){
		"a close":      func(_ *simhost.Process, f disk.File) { _ = f.Close() },
		"a kill":       func(p *simhost.Process, _ disk.File) { p.Kill() },
		"a power loss": func(p *simhost.Process, _ disk.File) { p.Machine.PowerLoss() },
	} {
		p, f := namelessFile(t)
		d := p.Machine.Disk
		if free, total, _ := d.Mount().Space(); total-free != 16*disk.Align || !d.NamelessHas([]byte("ccc")) {
			t.Errorf("before %s, it takes %d bytes", name, total-free)
		}
		if end(p, f); d.NamelessHas([]byte("ccc")) {
			t.Errorf("it outlasts %s", name)
		}
	}
}

func TestEachHarmShowsInANamelessFile(t *testing.T) {
	for _, harm := range []simhost.Harm{simhost.Flipped, simhost.Shifted, simhost.Erased, simhost.Blocked} {
		p, f := namelessFile(t)
		p.Machine.Disk.HarmNameless(harm)
		got := make([]byte, 16*disk.Align)
		_, _ = f.ReadAt(got, 0)
		_, err := f.WriteAt([]byte("more"), int64(len(got)))
		if blocked := harm == simhost.Blocked; slices.Equal(got, sixteenPages()) != blocked || disk.IsFull(err) != blocked {
			t.Errorf("%s: its bytes are the same: %t; a write gives %v", harm, slices.Equal(got, sixteenPages()), err)
		}
	}
}
