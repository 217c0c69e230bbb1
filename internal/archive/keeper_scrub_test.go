package archive

import (
	"math"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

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
