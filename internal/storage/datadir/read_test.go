package datadir_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/datadir/datadirtest"
)

// indexReads counts the bytes that are read of chapters.
type indexReads struct {
	disk.FS
	bytes *int
}

type indexFile struct {
	disk.File
	bytes *int
}

func (r indexReads) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := r.FS.Open(name, mode)
	if err == nil && strings.HasPrefix(name, "chapter") {
		f = indexFile{f, r.bytes}
	}
	return f, err
}

func (f indexFile) ReadAt(b []byte, offset int64) (int, error) {
	*f.bytes += len(b)
	return f.File.ReadAt(b, offset)
}

func TestALaneReadsLittleOfAChapterThatIsInNoCache(t *testing.T) {
	folder := indexReads{simhost.NewDisk(1).Mount(), new(int)}
	st, tr := create(t, folder), &traffic{}
	for range 20 {
		o := tr.next()
		must(t, st.Bundles.Append(o.Bundles))
		st.History.Add(o)
	}
	_, err := st.WriteCheckpoint(st.History.Cut(), nil)
	must(t, err)
	end := tr.heads[7]
	o := tr.next() // since a start opens the newest
	must(t, st.Bundles.Append(o.Bundles))
	st.History.Add(o)
	_, err = st.WriteCheckpoint(st.History.Cut(), nil)
	must(t, err)
	st = open(t, folder)
	*folder.bytes = 0
	run, err := st.History.ReadLane(lane.ID{Topic: 1, Number: 7}, 0, 1<<20)
	if err != nil || run.After().End < end.End || *folder.bytes > 256<<10 {
		t.Errorf("%d events took %d bytes of the index: %v", len(run.Entries), *folder.bytes, err)
	}
}

func TestDamageToATableThatIsReadUncheckedGivesNoWrongEvent(t *testing.T) {
	const blocks = 200
	script, d := datadirtest.NewScript(identitytest.New(4, 1).Cheap(), blocks, blocks/2, 10), simhost.NewDisk(1)
	must(t, script.Play(create(t, d.Mount()), 0, blocks))
	name, sound := named(t, d.Mount(), "chapter")[0], d.Snapshot()
	_, tableAt, err := disk.ReadChecked(d.Mount(), name)
	must(t, err)
	found := 0
	for at := tableAt + 1000; at < tableAt+1100; at++ {
		d.Restore(sound)
		st := open(t, d.Mount())
		d.FlipBit(name, at)
		if err := script.Verify(st, 0, blocks); err != nil {
			if found++; !errors.Is(err, datadir.ErrDamaged) && !errors.Is(err, datadir.ErrMissing) || st.Usage().MissingBlocks == 0 {
				t.Errorf("with byte %d damaged: %v, and %+v", at, err, st.Usage())
			}
		}
	}
	if found == 0 || found == 100 {
		t.Errorf("%d of 100 bytes mattered", found)
	}
}
