package archive

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/archive/bucket"
)

func (c *cluster) copy(from, to bucket.Bucket) error {
	_, faults := Copy(c.Context(), from, to, c.chain(), nil)
	return errors.Join(faults...)
}

func TestACopyOntoALostHeadHidesNoStep(t *testing.T) {
	for name, sourceBegins := range map[string]int{"the two overlap": 2, "they meet": 3, "there is a gap": 5} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(c *cluster) {
				c.grow(3)
				b := c.archive(newMemory())
				c.grow(4)
				c.trimmed, c.listed = sourceBegins, c.seal(sourceBegins-1).Height
				source := c.archive(newMemory())
				b.objects[topic+"/head"] = []byte("damaged")
				wantError(c, c.copy(source, b), "steps from before the source's first")
				delete(b.objects, topic+"/head")
				wantError(c, c.copy(source, b), "steps from before the source's first")
				if wantError(c, c.verify(b), "head"); sourceBegins <= 3 {
					c.wantWhole(c.archive(b), 0)
				}
			})
		})
	}
}

func TestAnArchiverTakesBackTheStepsThatAShorterHeadHides(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(20)
		b := c.archive(newMemory())
		c.trimmed, c.listed = 3, c.seal(2).Height
		for name, object := range c.archive(newMemory()).objects {
			b.objects[name] = object
		}
		c.wantWhole(c.archive(b), 0)
	})
}

func TestACopyFromADamagedArchiveLeavesTheTargetSound(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		old := c.archive(newMemory())
		c.grow(14)
		sound := c.archive(old.clone())
		for _, name := range sound.names() {
			source, b := sound.clone(), old.clone()
			delete(source.objects, name)
			wantError(c, c.copy(source, b), name)
			if c.stepsIn(b) < 3 {
				c.Errorf("from a source without %s, the target has %d steps", name, c.stepsIn(b))
			}
		}
	})
}

func TestACopyFromAnArchiveThatEndsSoonerTakesNothingAway(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		source, late := c.archive(newMemory()), newMemory()
		c.grow(2)
		c.trimmed, c.claimed = 2, 0
		wantError(c, c.archiver(late, 0).Run(c.Context()), "archive copy")
		if must(c, c.copy(source, late)); c.open(late).Time != c.seal(4).Time {
			c.Error("the target has lost its last steps")
		}
		delete(late.objects, topic+"/head")
		wantError(c, c.copy(source, late), "has later steps")
		c.wantWhole(c.archive(late), 0)
	})
}

func TestACopyMendsATileFromAnArchiveThatBeganEarlier(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(258)
		source := newMemory()
		c.trimmed, c.listed = 240, c.seal(239).Height
		must(c, c.archiver(source, 1).Run(c.Context()))
		c.trimmed, c.listed = 250, c.seal(249).Height
		b := c.archive(newMemory())
		for _, name := range b.names() {
			if strings.Contains(name, "/tiles/") {
				delete(b.objects, name)
				wantError(c, c.verify(b), name)
			}
		}
		must(c, errors.Join(c.copy(source, b), c.verify(b)))
	})
}

func TestACopySaysIfAGapCutsItsStepsOffFromTheTargets(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(2)
		source := c.archive(newMemory())
		c.grow(2)
		for _, begins := range []int{2, 3} {
			c.trimmed, c.listed = begins, c.seal(begins-1).Height
			if copied, faults := Copy(c.Context(), source, c.archive(newMemory()), c.chain(), nil); len(faults) > 0 || copied[0].Gap != (begins == 3) {
				c.Errorf("into one that begins at step %d, it copied %+v: %v", begins, copied, faults)
			}
		}
	})
}

func TestACopyGoesOnWhileItsSourceExpiresSteps(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		c.config.ArchiveAge = c.seal(2).Time - c.seal(0).Time + 1
		mirror := c.archive(newMemory())
		c.grow(2)
		source := c.archive(mirror.clone())
		expired := c.archive(source.clone())
		_, faults := Copy(c.Context(), source, mirror, c.chain(), func(done, total uint64) {
			if done == total {
				_ = source.change(func() { source.objects = expired.objects })
			}
		})
		if len(faults) > 0 || c.open(expired).First == 0 || c.stepsIn(mirror) != 5 {
			c.Errorf("the mirror has %d steps: %v", c.stepsIn(mirror), faults)
		}
	})
}
