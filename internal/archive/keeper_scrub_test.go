package archive

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// spoil damages steps behind their fronts.
func (c *cluster) spoil(b *memory, steps ...int) {
	b.Lock()
	defer b.Unlock()
	for _, step := range steps {
		name := topic + "/" + idOf(c.seal(step)).object()
		b.objects[name] = b.objects[name][:len(b.objects[name])-1]
	}
}

func TestARunThatEndsHasReadWholeEveryStepThatBrokersKeep(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(70)
		c.limits = &wire.TopicRetention{Age: math.MaxInt64}
		b := c.archive(newMemory())
		c.spoil(b, 0, 33, 34, 69)
		c.wantWhole(c.archive(b), 0)
	})
}

func TestARunningArchiverFindsDamageLongBeforeTheRelease(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(20)
		c.limits = &wire.TopicRetention{Age: math.MaxInt64}
		b := newMemory()
		c.keepArchiving(b, 2)
		c.spoil(b, 0, 7, 8, 19)
		time.Sleep(3 * renewEvery)
		c.wantWhole(b, 0)
	})
}

// The slow round is held up, as it is in a large archive.
func TestAStepIsReadWholeShortlyBeforeItsRelease(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(20)
		for near, limits := range map[string]*wire.TopicRetention{
			"its age":  {Age: time.Now().Add(releaseLead/2).UnixNano() - c.seal(0).Time},
			"its size": {Age: math.MaxInt64, KeptBytes: 100, LimitBytes: 100},
			"":         {Age: math.MaxInt64, KeptBytes: 50, LimitBytes: 100},
		} {
			b := c.archive(newMemory())
			c.spoil(b, 0)
			k := &keeper{Archiver: c.archiver(b, 0), folder: folder{b, topic}, draft: c.open(b)}
			k.Patience, k.memory, k.paidUntil = 0, semaphore.NewWeighted(k.Memory), time.Now().Add(time.Hour)
			if must(c, k.scrubDraft(c.Context(), 0, limits)); (k.draft.head.Lacking == 1) != (near != "") || k.near == 20 {
				c.Errorf("near %q, it read %d steps and found %v", near, k.near, k.damaged)
			}
		}
	})
}

func TestDueStepsAreWholeAgainBeforeTheyAreLetGo(t *testing.T) {
	for _, n := range []struct{ running, parts uint64 }{{1, 1}, {3, 3}, {1, 3}} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			inMadeUpTime(t, func(c *cluster) {
				c.grow(20)
				c.due = new(uint64)
				b := c.archive(newMemory())
				ctx, stop := context.WithCancel(c.Context())
				var running sync.WaitGroup
				for part := range n.running {
					a := c.archiver(b, 0)
					a.Part, a.Parts, a.Patience = part, n.parts, 0
					running.Go(func() { _ = a.Run(ctx) })
				}
				time.Sleep(time.Second)
				c.spoil(b, 0, 7, 8)
				isChecked := func() bool {
					c.mu.Lock()
					defer c.mu.Unlock()
					c.due = &c.seal(8).Height
					return c.checked == *c.due
				}
				for began := time.Now(); !isChecked() && time.Since(began) < 2*time.Minute; {
					time.Sleep(10 * time.Millisecond)
				}
				stop()
				if running.Wait(); !isChecked() {
					c.Error("they are never let go")
				}
				must(c, c.verify(b))
			})
		})
	}
}

// unreadable fails each read of one object, until that is stored again.
type unreadable struct {
	*memory
	name   string
	err    error
	mended atomic.Bool
}

func (u *unreadable) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if name == u.name && !u.mended.Load() {
		return nil, u.err
	}
	return u.memory.Get(ctx, name, offset, length)
}

func (u *unreadable) Put(ctx context.Context, name string, data []byte) error {
	u.mended.CompareAndSwap(false, name == u.name)
	return u.memory.Put(ctx, name, data)
}

func TestAStepThatCannotBeReadIsNotClaimedWhileBrokersKeepIt(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		for _, test := range []struct {
			err             error
			trimmed, claims int
		}{{bucket.ErrUnreadable, 0, 3}, {bucket.ErrRefused, 0, 0}, {bucket.ErrRefused, 1, 3}} {
			c.trimmed = 0
			b := &unreadable{memory: c.archive(newMemory()), name: topic + "/" + idOf(c.seal(0)).object(), err: test.err}
			c.trimmed, c.claimed = test.trimmed, 2
			if err := c.archiver(b, 0).Run(c.Context()); c.claims() != uint64(test.claims) || b.mended.Load() != isFault(test.err) {
				c.Errorf("with %+v, it claims %d steps: %v", test, c.claims(), err)
			}
		}
	})
}
