package datadir_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// cramped is a folder with no room for some files: for their names, or for a sync of their names.
type cramped struct {
	disk.FS
	unnamed, unsynced string // prefixes
	failSync          bool
}

func (c *cramped) Rename(from, to string) error {
	if c.unnamed != "" && strings.HasPrefix(to, c.unnamed) {
		return syscall.ENOSPC
	}
	c.failSync = c.unsynced != "" && strings.HasPrefix(to, c.unsynced)
	return c.FS.Rename(from, to)
}

func (c *cramped) SyncDir() error {
	if c.failSync {
		c.failSync = false
		return syscall.ENOSPC
	}
	return c.FS.SyncDir()
}

func openStoreOn(t *testing.T, folder disk.FS) *datadir.Store {
	t.Helper()
	s, err := datadir.OpenStore(folder, cluster, 0)
	must(t, err)
	return s
}

func tendStore(t *testing.T, s *datadir.Store, times int) {
	t.Helper()
	for range times {
		must(t, s.Tend())
		must(t, s.Trim(0))
	}
}

// The new places have their name although their write has failed, so a restart may find either file.
func TestCompactionKeepsBothCopiesWhileItsPlacesAreInDoubt(t *testing.T) {
	script := newScript(litteredBlocks, 1000)
	l := newLittered(t, script, true)
	folder := l.disk.Snapshot()
	for tends := range 8 {
		d := simhost.NewDisk(1)
		d.Restore(folder)
		s := openStoreOn(t, &cramped{FS: d.Mount(), unsynced: "places"})
		for i := range uint64(tends) {
			tendStore(t, s, 1)
			for j := range uint64(40) {
				litter(t, s, 100+40*i+j)
			}
		}
		_, _, verify := l.restart(t, d)
		if err := verify(script); err != nil {
			t.Errorf("after %d tendings, a read gives %v", tends, err)
		}
	}
}

// The restart file has the last chapter's bundles as loose, and a restart finds later copies of them,
// which compaction had made and not yet put in the chapter's places.
func TestARestartKeepsTheSegmentsOfBundlesThatWereFiledSinceItsManifest(t *testing.T) {
	script := newScript(10, 1000)
	d, voter := simhost.NewDisk(1), createVoter(t, simhost.NewDisk(0))
	folder := &cramped{FS: d.Mount()}
	s := openStoreOn(t, folder)
	for _, o := range script.Blocks {
		for i := uint64(0); i < 10 && o.Height > 5; i++ {
			litter(t, s, 10*o.Height+i)
		}
		must(t, s.Append(o.Bundles))
		must(t, script.Execute(voter, o))
	}
	for i := range uint64(10) {
		litter(t, s, 1000+i)
	}
	heights := voter.Checkpoints()
	_, err := offer(voter, heights[0], s)
	must(t, err)
	folder.unnamed = "restart"
	if _, err = offer(voter, heights[1], s); !errors.Is(err, datadir.ErrFull) {
		t.Fatalf("filing with no room for the restart file gives %v", err)
	}
	folder.unnamed = "places"
	tendStore(t, s, 1)

	s = openStore(t, d)
	must(t, s.Trim(0))
	s.Discard(s.Loose()...) // as the voter orders, since their blocks are long past
	f, err := voter.Filing(heights[1])
	must(t, err)
	for _, name := range f.Lacking(nil) {
		if _, err := s.ReadBundle(name); err != nil {
			t.Errorf("bundle %d of the chapter: %v", name.Index, err)
		}
	}
}

// overtaken runs something once, when a segment has been opened to be read through the page cache.
type overtaken struct {
	disk.FS
	by func()
}

func (o *overtaken) Open(name string, mode disk.Mode) (disk.File, error) {
	f, err := o.FS.Open(name, mode)
	if by := o.by; by != nil && mode == disk.Cached && strings.HasPrefix(name, "bundles") {
		o.by = nil
		by()
	}
	return f, err
}

func TestAReadThatCompactionOvertakesFindsItsBytes(t *testing.T) {
	l := newLittered(t, newScript(litteredBlocks, 1000), true)
	folder := &overtaken{FS: l.disk.Mount()}
	s := openStoreOn(t, folder)
	var parts []payloads.Part
	var want [][]byte
	for _, height := range l.voter.Checkpoints() {
		f, err := l.voter.Filing(height)
		must(t, err)
		for _, name := range f.Lacking(nil) {
			bundle, err := s.ReadBundle(name)
			must(t, err)
			parts, want = append(parts, payloads.Part{Name: name, At: 1, Length: 10}), append(want, bundle[1:11])
		}
	}
	slices.Reverse(parts) // the oldest segment is left to retention
	slices.Reverse(want)
	parts, want = parts[len(parts)/2:], want[len(want)/2:]
	folder.by = func() {
		tendStore(t, s, 10)
		for i := range uint64(100) { // which use the emptied segments again
			litter(t, s, 100+i)
		}
	}
	got, err := s.ReadParts(parts)
	must(t, err)
	for i := range parts {
		if !bytes.Equal(got[i], want[i]) {
			t.Errorf("part %d is %x, and should be %x", i, got[i], want[i])
		}
	}
}

// A segment that was released too soon still has its bytes, so the folder goes on taking bundles until it is used again.
func TestNoFaultBesideCompactionAndNewBundlesLosesHistory(t *testing.T) {
	script := newScript(litteredBlocks, 1000)
	faults := map[string]func(*simhost.Disk, int){"power loss": (*simhost.Disk).PowerLossAt, "failed sync": (*simhost.Disk).FailSyncAt}
	step := 1
	if testing.Short() {
		step = 17
	}
	churn := func(s *datadir.Store, tend func() error) (err error) {
		for i := uint64(0); i < 8 && err == nil; i++ {
			b := &batch.Bundle{Ref: batch.Ref{Stream: 1 << 31, Number: i}, Bytes: make([]byte, 2*litterBytes)}
			if err = tend(); err == nil {
				err = s.Append([]*batch.Bundle{b})
			}
			s.Discard(s.Loose()...)
		}
		return err
	}
	for name, fault := range faults {
		for _, alone := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, in a store's folder: %v", name, alone), func(t *testing.T) {
				t.Parallel()
				l := newLittered(t, script, alone)
				folder := l.disk.Snapshot()
				for n, failed := 1, true; failed; n += step {
					d := simhost.NewDisk(uint64(n))
					d.Restore(folder)
					s, tend, _ := l.restart(t, d)
					fault(d, n)
					failed = churn(s, tend) != nil
					fault(d, 0)
					// The process starts again on what the system has cached, and the power goes only later.
					for range 2 {
						s, tend, verify := l.restart(t, d)
						must(t, churn(s, tend))
						if err := verify(script); err != nil {
							t.Fatalf("operation %d: a read gives %v", n, err)
						}
						d.PowerLoss()
					}
				}
			})
		}
	}
}

func TestReadsBesideCompactionMissNothing(t *testing.T) {
	script := newScript(litteredBlocks, 1000)
	for _, alone := range []bool{false, true} {
		l := newLittered(t, script, alone)
		s, tend, verify := l.restart(t, l.disk)
		done := make(chan error, 1)
		go func() {
			var err error
			for i := uint64(0); i < 50 && err == nil; i++ {
				b := &batch.Bundle{Ref: batch.Ref{Stream: 1 << 31, Number: i}, Bytes: make([]byte, litterBytes)}
				err = errors.Join(tend(), s.Append([]*batch.Bundle{b}))
				s.Discard(b.Ref)
			}
			done <- err
		}()
		for len(done) == 0 {
			if err := verify(script); err != nil {
				t.Error(err)
				break
			}
		}
		must(t, <-done)
	}
}

// A damaged chapter is not compacted, which must not end the doubt about which places a restart will find.
func TestCompactionKeepsBothCopiesWhenTheChapterIsThenFoundDamaged(t *testing.T) {
	script := newScript(litteredBlocks, 1000)
	l := newLittered(t, script, false)
	voter := open(t, &cramped{FS: l.disk.Mount(), unsynced: "places"})
	tend := func() { must(t, errors.Join(voter.Tend(), voter.Trim(0, voter.Latest().Height))) }
	for i := range uint64(20) { // so that the copies share a segment with no other chapter
		litter(t, voter.Bundles.Store, 50+i)
	}
	tend()
	folder, chapters := l.disk.Mount(), named(t, l.disk.Mount(), "chapter")
	for _, name := range chapters {
		must(t, folder.Rename(name, "sound-"+name))
		must(t, disk.WriteFile(folder, name, []byte("damaged")))
	}
	for _, o := range script.Blocks {
		_, _ = voter.ReadPiece(0, o.Height, 0) // which notes the damage
	}
	if voter.WholeThrough() > 0 {
		t.Fatal("no chapter was found damaged")
	}
	for i := range uint64(200) {
		if litter(t, voter.Bundles.Store, 100+i); i%10 == 0 {
			tend()
		}
	}
	for _, name := range chapters { // as if peers had supplied them
		must(t, folder.Rename("sound-"+name, name))
	}
	_, _, verify := l.restart(t, l.disk)
	must(t, verify(script))
}
