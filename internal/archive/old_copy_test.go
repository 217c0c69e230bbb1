package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// No write loses the old copy. These tests stop each command at each of its requests, and there fail the bucket or let other
// commands run. Afterwards the old or the new copy must be whole, and success must mean the new one.

var errCut = errors.New("the bucket is cut off")

// tripwire is one command's way to a bucket. It calls trip in place of one request, and fails all later ones as that does.
type tripwire struct {
	*memory
	trip func(request func()) error
	// passing has only that request fail.
	passing bool

	mu      sync.Mutex
	left    int
	tripped bool
	failed  error
}

func (w *tripwire) pass(request func() error) (err error) {
	w.mu.Lock()
	w.left--
	trips, failed := w.left == -1, w.failed
	w.tripped = w.tripped || trips
	w.mu.Unlock()
	if failed != nil {
		return failed
	} else if !trips {
		return request()
	}
	failed = w.trip(func() { err = request() })
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.passing {
		w.failed = failed
	}
	return cmp.Or(failed, err)
}

func (w *tripwire) Get(ctx context.Context, name string, offset, length int64) (data []byte, err error) {
	if err = w.pass(func() (err error) {
		data, err = w.memory.Get(ctx, name, offset, length)
		return err
	}); err != nil {
		return nil, err
	}
	return data, nil
}

func (w *tripwire) Put(ctx context.Context, name string, data []byte) error {
	return w.pass(func() error { return w.memory.Put(ctx, name, data) })
}

func (w *tripwire) Replace(ctx context.Context, name string, old, data []byte) error {
	return w.pass(func() error { return w.memory.Replace(ctx, name, old, data) })
}

func (w *tripwire) Delete(ctx context.Context, name string) error {
	return w.pass(func() error { return w.memory.Delete(ctx, name) })
}

func (w *tripwire) List(ctx context.Context, folder string, visit func(string) bool) error {
	return w.pass(func() error { return w.memory.List(ctx, folder, visit) })
}

// atEachRequest calls run with a copy of a bucket that trips at the first request, then at the second, and so on.
func atEachRequest(b *memory, run func(*tripwire)) {
	for n, tripped := 0, true; tripped; n++ {
		w := &tripwire{memory: b.clone(), left: n}
		run(w)
		tripped = w.tripped
	}
}

// cutAtEachRequest loses that request, and in another run only its answer.
func cutAtEachRequest(b *memory, run func(*tripwire)) {
	for _, arrives := range []bool{false, true} {
		atEachRequest(b, func(w *tripwire) {
			w.trip = func(request func()) error {
				if arrives {
					request()
				}
				return errCut
			}
			run(w)
		})
	}
}

// holdFor has the request wait until something else has been done.
func (w *tripwire) holdFor(other func()) {
	w.trip = func(request func()) error {
		other()
		request()
		return nil
	}
}

func (c *cluster) withBackup() *memory {
	b := newMemory()
	must(c, c.upload(b, stagedAt(1)))
	return b
}

func TestNoWriteLosesTheOldCopyOfABackup(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		cutAtEachRequest(c.withBackup(), func(w *tripwire) {
			if err := c.upload(w, stagedAt(2)); c.heightIn(w.memory) != 2 && err == nil {
				c.Fatal("the run ended well, and left the old backup")
			}
			if must(c, c.upload(w.memory, stagedAt(3))); c.heightIn(w.memory) != 3 || len(w.pieces()) != 4 {
				c.Fatalf("the next run left %v", w.names())
			}
		})
	})
}

// The others' last backup has a piece that the first had, and that the held run therefore deletes.
func TestNoWriteLosesTheOldCopyOfABackupHoweverLateItLands(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		for _, held := range []int{2, 6} {
			atEachRequest(c.withBackup(), func(w *tripwire) {
				want := held
				w.holdFor(func() {
					if want = max(held, 5); errors.Join(c.upload(w.memory, stagedAt(4)), c.upload(w.memory, stagedAt(5))) != nil {
						c.Error("the other runs failed")
					}
				})
				if must(c, c.upload(w, stagedAt(held))); c.heightIn(w.memory) != want {
					c.Fatalf("it has backup %d, and not %d", c.heightIn(w.memory), want)
				}
			})
		}
	})
}

// The first run stops at one request, the second runs up to one of its own, and the first ends. The second's request then lands, and it dies.
func TestNoWriteLosesTheOldCopyOfABackupBesideASecondArchiver(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		old := c.withBackup()
		for n, more := 0, true; more; n++ {
			more = false
			atEachRequest(old, func(first *tripwire) {
				var running sync.WaitGroup
				ended := make(chan struct{})
				second := &tripwire{memory: first.memory, left: n, trip: func(request func()) error {
					<-ended
					request()
					return errCut
				}}
				first.holdFor(func() {
					running.Go(func() { _ = c.upload(second, stagedAt(2)) })
					synctest.Wait()
				})
				err := c.upload(first, stagedAt(3))
				close(ended)
				if running.Wait(); err != nil || c.heightIn(first.memory) != 3 {
					c.Fatalf("it has backup %d: %v", c.heightIn(first.memory), err)
				}
				more = more || second.tripped
			})
		}
	})
}

func TestARestoreThatEndsWellSurvivesAPowerLoss(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		b := c.withBackup()
		for n, err := 1, errCut; err != nil; n++ {
			d := simhost.NewDisk(uint64(n))
			d.PowerLossAt(n)
			if err = c.restore(b, d); err == nil {
				c.heightOn(d)
			}
		}
		cutAtEachRequest(b, func(w *tripwire) {
			if err := c.restore(w, simhost.NewDisk(1)); w.tripped && !errors.Is(err, errCut) {
				c.Fatalf("the bucket failed, and the restore gave %v", err)
			}
		})
	})
}

func TestARestoreGoesOnBesideAnArchiver(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		atEachRequest(c.withBackup(), func(w *tripwire) {
			var other error
			d := simhost.NewDisk(1)
			w.holdFor(func() { other = c.upload(w.memory, stagedAt(2)) })
			must(c, c.restore(w, d))
			must(c, other)
			c.heightOn(d)
		})
	})
}

// stepsIn requires that a bucket is sound and gives the first so many steps, and says how many.
func (c *cluster) stepsIn(b *memory) int {
	c.Helper()
	must(c, c.verify(b))
	t := c.open(b)
	if events, err := c.read(t, c.everyLane(Range{To: math.MaxUint64})); err != nil || !slices.Equal(events, slices.Concat(c.sent[:t.End]...)) {
		c.Fatalf("it has %d events: %v", len(events), err)
	}
	return int(t.End)
}

// The source has merged the indexes that the target has.
func TestNoWriteLosesTheOldCopyOfAnArchive(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(15)
		old := c.archive(newMemory())
		c.grow(2)
		source := c.archive(old.clone())
		for name, command := range map[string]func(bucket.Bucket) error{
			"copy": func(b bucket.Bucket) error { return c.copy(source, b) },
			"run":  func(b bucket.Bucket) error { c.claimed = 15; return c.archiver(b, 0).Run(c.Context()) },
		} {
			check := func(w *tripwire) {
				if err := command(w); c.stepsIn(w.memory) < 15 || err == nil && c.stepsIn(w.memory) != 17 {
					c.Fatalf("a %s left %d steps: %v", name, c.stepsIn(w.memory), err)
				}
			}
			cutAtEachRequest(old, check)
			atEachRequest(old, func(w *tripwire) {
				w.trip, w.passing = func(func()) error { return errCut }, true
				check(w)
			})
		}
	})
}

// A folder that has just been moved may not be on its disk yet.
func TestWhatIsFoundInABucketIsSyncedBeforeItCounts(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(2)
		old := c.archive(newMemory())
		claimed, copiedTo := c.archive(old.clone()), old.clone()
		if must(c, c.copy(old, copiedTo)); !claimed.synced || !copiedTo.synced {
			c.Errorf("an archiver synced it: %v, and a copy: %v", claimed.synced, copiedTo.synced)
		}
	})
}

// One copy is held up at each request, while one from a later source runs.
func TestNoWriteLosesTheOldCopyOfAnArchiveHoweverLateItLands(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		archives := []*memory{newMemory()}
		for i := range 3 {
			c.grow(1)
			archives = append(archives, c.archive(archives[i].clone()))
		}
		atEachRequest(archives[1], func(w *tripwire) {
			var other error
			w.holdFor(func() { other = c.copy(archives[3], w.memory) })
			if _ = c.copy(archives[2], w); w.tripped && (other != nil || c.stepsIn(w.memory) != 3) {
				c.Fatalf("it has %d steps: %v", c.stepsIn(w.memory), other)
			}
		})
	})
}
