package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// staged is a made-up backup.
type staged struct {
	reach *wire.BackupReach
	files map[string]string
	forks bool
}

func (s staged) Reach() *wire.BackupReach                    { return s.reach }
func (s staged) Contradicts(*wire.BackupReach) (bool, error) { return s.forks, nil }

// stagedAt has a file that never changes, one that always does, one of its own, and one that comes back at every other height.
func stagedAt(height int) staged {
	return staged{reach: &wire.BackupReach{Height: uint64(height), Time: int64(height)}, files: map[string]string{
		"label": "same", "mark": "", "height": fmt.Sprint(height), fmt.Sprint("own-", height): fmt.Sprint("own ", height), "tide": strings.Repeat("x", 1+height%2),
	}}
}

func (c *cluster) upload(b bucket.Bucket, s staged) error {
	dir := simhost.NewDisk(1).Mount()
	for name, data := range s.files {
		if err := disk.WriteFile(dir, name, []byte(data)); err != nil {
			return err
		}
	}
	return (&upload{Archiver: c.archiver(b, 0), history: s, from: dir, names: slices.Sorted(maps.Keys(s.files))}).run(c.Context())
}

func (c *cluster) restore(b bucket.Bucket, to *simhost.Disk) error {
	return backupsIn(b, c.chain()).restore(c.Context(), 0, to.Mount(), func(_, _ uint64) {})
}

// heightOn requires that a disk has all of one of stagedAt's backups, even after a power loss, and says which.
func (c *cluster) heightOn(d *simhost.Disk) (height int) {
	c.Helper()
	d.PowerLoss()
	dir, files := d.Mount(), map[string]string{}
	names, err := dir.List()
	for _, name := range names {
		data, unread := disk.ReadFile(dir, name)
		files[name], err = string(data), errors.Join(err, unread)
	}
	if _, _ = fmt.Sscan(files["height"], &height); err != nil || !maps.Equal(files, stagedAt(height).files) {
		c.Fatalf("the folder has %q: %v", files, err)
	}
	return height
}

func (c *cluster) heightIn(b bucket.Bucket) int {
	c.Helper()
	d := simhost.NewDisk(1)
	must(c, c.restore(b, d))
	return c.heightOn(d)
}

func TestABackupComesBackWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	c, b, dir := newCluster(t, 1), newMemory(), t.TempDir()
	large := string(make([]byte, BackupPiece)) + "end"
	for _, small := range []string{"old", "new"} {
		must(t, c.upload(b, staged{reach: &wire.BackupReach{Height: 1}, files: map[string]string{"large": large, "small": small}}))
	}
	restore := func(member wire.MemberID, to string) error {
		return Restore(t.Context(), b, c.chain(), member, filepath.Join(dir, to), func(_, _ uint64) {})
	}
	wantError(t, restore(1, "other"), "stored by")
	must(t, restore(0, "whole"))
	if got, err := os.ReadFile(filepath.Join(dir, "whole", "large")); err != nil || string(got) != large || len(b.pieces()) != 3 {
		t.Fatalf("%d bytes come of %v: %v", len(got), b.names(), err)
	}
	b.objects[b.pieces()[0]] = nil
	if wantError(t, restore(0, "damaged"), b.pieces()[0]); func() int { all, _ := os.ReadDir(dir); return len(all) }() != 1 {
		t.Error("part of a backup is left")
	}
}

func TestARestoreRemovesWhatAKilledOneLeftAndSparesOneThatRuns(t *testing.T) {
	t.Parallel()
	c, b, dir := newCluster(t, 1), newMemory(), t.TempDir()
	must(t, c.upload(b, stagedAt(1)))
	killed := t.TempDir()
	must(t, Restore(t.Context(), b, c.chain(), 0, filepath.Join(dir, "data"), func(done, total uint64) {
		if done == total {
			must(t, os.CopyFS(killed, os.DirFS(dir)))
			if Restore(t.Context(), b, c.chain(), 0, filepath.Join(dir, "data"), func(_, _ uint64) {}) == nil {
				t.Error("two runs fill one folder")
			}
		}
	}))
	must(t, errors.Join(c.upload(b, stagedAt(2)), Restore(t.Context(), b, c.chain(), 0, filepath.Join(killed, "data"), func(_, _ uint64) {})))
	if left, _ := filepath.Glob(killed + "/*/*"); len(left) != len(stagedAt(2).files) {
		t.Errorf("it leaves %v", left)
	}
}

// sending notes the names that are put.
type sending struct {
	bucket.Bucket
	names sync.Map
}

func (s *sending) Put(ctx context.Context, name string, data []byte) error {
	s.names.Store(name, nil)
	return s.Bucket.Put(ctx, name, data)
}

func TestAnUploadThatWasCutOffGoesOnWithoutSendingAnyPieceAgain(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		before := newMemory()
		for height := 1; height <= 2; height++ {
			cutAtEachRequest(before, func(w *tripwire) {
				_ = c.upload(w, stagedAt(height))
				there, next := w.pieces(), &sending{Bucket: w.memory}
				if must(c, c.upload(next, stagedAt(height))); c.heightIn(next) != height {
					c.Fatalf("the bucket has backup %d, not %d", c.heightIn(next), height)
				}
				for _, name := range there {
					if _, again := next.names.Load(name); again {
						c.Fatalf("%s is sent again", name)
					}
				}
			})
			must(c, c.upload(before, stagedAt(height)))
		}
	})
}

func (m *memory) pieces() []string {
	return slices.DeleteFunc(m.names(), func(name string) bool { return !strings.HasPrefix(name, BackupFolder) || len(name) < 64 })
}

func TestABackupsDamagedPieceIsNamedAndStoredAgain(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		sound := c.archive(newMemory())
		must(c, errors.Join(c.upload(sound, stagedAt(1)), c.upload(sound, stagedAt(2))))
		for _, name := range sound.pieces() {
			b := sound.clone()
			b.objects[name] = slices.Clone(b.objects[name])
			b.objects[name][0] ^= 1
			wantError(c, c.verify(b), name)
			must(c, errors.Join(c.upload(b, stagedAt(2)), c.verify(b)))
			c.heightIn(b)
		}
	})
}

func TestABackupOutlivesAnyOneObjectThatIsNoPiece(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		sound := newMemory()
		must(c, errors.Join(c.upload(sound, stagedAt(1)), c.upload(sound, stagedAt(2))))
		for _, name := range slices.DeleteFunc(sound.names(), func(name string) bool { return slices.Contains(sound.pieces(), name) }) {
			for _, gone := range []bool{false, true} {
				b := sound.clone()
				if b.objects[name] = []byte("garbled"); gone {
					delete(b.objects, name)
				}
				if before, err := c.heightIn(b), c.upload(b, stagedAt(3)); err != nil || before != 2 || c.heightIn(b) != 3 {
					c.Errorf("without %s it has backup %d, and then %d: %v", name, before, c.heightIn(b), err)
				}
			}
		}
	})
}

func TestABackupThatMayHaveMoreThanTheClusterIsLeftAsItIs(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		recoveredAt := func(height uint64) func(*staged) {
			opening := c.Keys.Cluster.Era().Child(1, height, height)
			opening.Plan = []byte("a plan")
			return func(s *staged) { s.reach.Opening = wire.Encode(opening) }
		}
		for refusal, edit := range map[string]func(*staged){
			"has been recovered":    recoveredAt(4),
			"ahead of the cluster":  func(s *staged) { s.reach.Height = 4 },
			"are not the cluster's": func(s *staged) { s.forks = true },
			"":                      recoveredAt(5),
		} {
			b, next := newMemory(), stagedAt(9)
			must(c, c.upload(b, stagedAt(5)))
			before := b.names()
			if edit(&next); refusal == "" {
				must(c, c.upload(b, next))
			} else if wantError(c, c.upload(b, next), refusal); c.heightIn(b) != 5 || !slices.Equal(b.names(), before) {
				c.Errorf("it has %v, and had %v", b.names(), before)
			}
		}
	})
}

func TestABackupThatARecoveryHasLeftBehindFailsToVerify(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		b := newMemory()
		must(c, c.upload(b, stagedAt(5)))
		verifyAfter := func(last uint64) error {
			link, _ := c.Keys.Recover(1, last, last)
			chain, err := c.chain().Follow(link)
			must(c, err)
			return backupsIn(b, chain).verify(c.Context())
		}
		must(c, verifyAfter(5))
		wantError(c, verifyAfter(4), "has been recovered")
	})
}

func TestABackupWhoseListsAreGoneFailsToVerify(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		b := c.withBackup()
		f := backupsIn(b, c.chain())
		must(c, f.delete(c.Context(), []string{recentList, listObject(1)}))
		wantError(c, f.verify(c.Context()), recentList)
	})
}
