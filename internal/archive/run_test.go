package archive

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

func (m *memory) count(kind string) int {
	return len(slices.DeleteFunc(m.names(), func(name string) bool { return !strings.HasPrefix(name, topic+"/"+kind) }))
}

func wantError(t testing.TB, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("want an error with %q, got %v", text, err)
	}
}

// The archive begins just below the end of a tile, and has merges to make. Retention takes all that is claimed.
func TestAnArchiverMayBeKilledAtAnyWrite(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(270)
		c.listed = c.seal(249).Height
		for writes, killed := 0, true; killed; writes++ {
			b, left := newMemory(), writes
			ctx, kill := context.WithCancel(c.Context())
			b.write = func() error {
				if left--; left < 0 {
					kill()
				}
				return ctx.Err()
			}
			c.trimmed, c.claimed = 250, 0
			killed = c.archiver(b, 0).Run(ctx) != nil
			if kill(); c.claimed > 0 {
				must(c, c.verify(b))
				c.trimmed = int(c.claimed) - 1
			}
			b.write = nil
			if c.wantWhole(c.archive(b), 250); b.count("index") != 5 {
				c.Fatalf("a kill after %d writes leaves %v", writes, b.names())
			}
		}
	})
}

func TestPartsShareTheStepsAndTakeOverFromOneThatIsDead(t *testing.T) {
	for name, test := range map[string]struct {
		running     []uint64
		parts       uint64
		mostFetched int
	}{
		"all run":        {[]uint64{0, 1, 2}, 3, 300},
		"one is dead":    {[]uint64{0, 2}, 3, 300},
		"one runs twice": {[]uint64{0, 0}, 1, 600},
	} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(c *cluster) {
				c.grow(300)
				b := newMemory()
				b.delay = 30 * time.Millisecond
				var running sync.WaitGroup
				for _, part := range test.running {
					a := c.archiver(b, 0)
					a.Part, a.Parts = part, test.parts
					running.Go(func() {
						if err := a.Run(c.Context()); err != nil {
							c.Error(err)
						}
					})
					time.Sleep(70 * time.Millisecond)
				}
				running.Wait()
				if c.wantWhole(b, 0); c.extracted > test.mostFetched || len(c.open(b).head.Indexes) != 1+2+12 || b.count("index") != 15 || b.count("notes") > 0 {
					c.Errorf("%d steps were fetched, and %d indexes and %d notes are left", c.extracted, b.count("index"), b.count("notes"))
				}
			})
		})
	}
}

func TestAFullBucketIsReportedAndTriedAgain(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		b, mended := newMemory(), time.Now().Add(100*time.Second)
		b.write = func() error {
			if time.Now().Before(mended) {
				return bucket.ErrFull
			}
			return nil
		}
		if err := c.archiver(b, 0).Run(c.Context()); !errors.Is(err, bucket.ErrFull) || c.claimed > 0 {
			c.Fatalf("it claims %d steps: %v", c.claimed, err)
		}
		c.wantWhole(c.archive(b), 0)
	})
}

func TestAnArchiveThatLacksStepsClaimsNothingUntilItHasCopiedThem(t *testing.T) {
	for name, has := range map[string]int{"it fell behind": 3, "it began late": 0} {
		t.Run(name, func(t *testing.T) {
			inMadeUpTime(t, func(c *cluster) {
				own, other := newMemory(), newMemory()
				if c.grow(has); has > 0 {
					c.archive(own)
				}
				c.grow(20)
				must(c, c.archiver(other, 1).Run(c.Context()))
				c.grow(2)
				c.trimmed, c.claimed = 10, 0
				if wantError(c, c.archiver(own, 0).Run(c.Context()), "archive copy"); c.claimed > 0 || (c.verify(own) == nil) != (has > 0) {
					c.Fatalf("it claims %d steps, and its faults are %v", c.claimed, c.verify(own))
				}
				_, faults := Copy(c.Context(), other, own, c.chain(), nil)
				must(c, errors.Join(faults...))
				c.wantWhole(c.archive(own), 0)
			})
		})
	}
}

func TestACopyFromAnArchiveThatBeganLaterTakesNothingAway(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		old := c.archive(newMemory())
		c.grow(4)
		c.trimmed, c.listed = 5, c.seal(4).Height
		_, faults := Copy(c.Context(), c.archive(newMemory()), old, c.chain(), nil)
		events, err := c.read(c.open(old), c.everyLane(Range{To: math.MaxUint64}))
		if must(c, errors.Join(append(faults, err, c.verify(old))...)); !slices.Equal(events, slices.Concat(c.sent[:3]...)) {
			c.Errorf("it now has %v", events)
		}
	})
}

func TestAHeadIsMadeAgainFromTheStepsButNeverOverAnother(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(150)
		b := c.archive(newMemory())
		c.trimmed, c.claimed, b.objects[topic+"/head"] = 149, 0, []byte("something else")
		wantError(c, c.archiver(b, 0).Run(c.Context()), "delete that object")
		delete(b.objects, topic+"/head")
		c.wantWhole(c.archive(b), 0)
	})
}

func TestALostIndexIsMadeAgainAtAStartOrAMerge(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(10)
		b := c.archive(newMemory())
		name := topic + "/" + indexObject(c.open(b).head.Indexes[3], 0)
		delete(b.objects, name)
		c.wantWhole(c.archive(b), 0)
		c.grow(10)
		b.write = sync.OnceValue(func() error {
			delete(b.objects, name)
			return nil
		})
		c.wantWhole(c.archive(b), 0)
	})
}

func TestABucketThatIsEmptiedUnderARunningArchiverIsFilledAgain(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(stepsAhead + 1)
		b := newMemory()
		a, empty := c.archiver(b, 0), sync.OnceValue(func() error { return b.change(func() { clear(b.objects) }) })
		a.Progress = func(Progress) { _ = empty() }
		must(c, a.Run(c.Context()))
		c.wantWhole(b, 0)
	})
}

func TestStepsGoAtTheirAgeAndNotBefore(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(40)
		b := c.archive(newMemory())
		c.config.ArchiveAge = c.seal(39).Time - c.seal(19).Time
		if c.wantWhole(c.archive(b), 20); b.count("steps") != 20 || b.count("index") != 9 {
			c.Errorf("it has %v", b.names())
		}
		for _, r := range []Range{{From: new(uint64), To: 1}, {Since: c.seal(19).Time, To: 1}} {
			if _, err := c.read(c.open(b), c.everyLane(r)); !errors.Is(err, client.ErrTrimmed) {
				c.Errorf("a read of expired events: %v", err)
			}
		}
		c.config.ArchiveAge, c.expired = 0, c.seal(19).Time-1
		wantError(c, c.verify(c.archive(b.clone())), "steps before it are missing")
		c.expired++
		c.wantWhole(c.archive(b), 20)
	})
}

func TestOnlyAnArchivesFirstStepMayBeCut(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		cut := &wire.Cut{}
		for number := range c.config.Lanes {
			first, _ := c.steps[1].rows(number)
			cut.Starts = append(cut.Starts, first)
		}
		cut.Starts[c.keyed("hot", "").Lane.Number]++
		summary, body, err := chapter.CutExtract(c.steps[1].Summary, c.steps[1].body, cut)
		must(c, err)
		c.steps[1] = whole{summary, body}
		if wantError(c, c.archiver(newMemory(), 0).Run(c.Context()), "part of the step"); c.claimed != 1 {
			c.Fatalf("it claims %d steps", c.claimed)
		}
		gone := slices.IndexFunc(c.sent[1], func(e string) bool { return strings.Contains(e, "hot") })
		c.trimmed, c.listed, c.sent[1] = 1, c.seal(0).Height, slices.Delete(c.sent[1], gone, gone+1)
		b := c.archive(newMemory())
		c.wantWhole(b, 1)
		c.wantProof(c.open(b), "hot", cut.Starts[c.keyed("hot", "").Lane.Number], "1")
	})
}

// keepArchiving runs a member's parts until the test ends.
func (c *cluster) keepArchiving(b *memory, parts uint64) {
	var running sync.WaitGroup
	for part := range parts {
		a := c.archiver(b, 0)
		a.Part, a.Parts, a.Patience = part, parts, 0
		running.Go(func() { _ = a.Run(c.Context()) })
		time.Sleep(70 * time.Millisecond)
	}
	c.Cleanup(running.Wait)
	time.Sleep(time.Minute)
}

func (c *cluster) lose(b *memory, steps ...int) {
	b.Lock()
	defer b.Unlock()
	for _, step := range steps {
		delete(b.objects, topic+"/"+idOf(c.seal(step)).object())
	}
}

func (c *cluster) claims() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.claimed
}

func TestStepsThatABucketLosesAreStoredAgainWhileBrokersKeepThem(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(100)
		b := newMemory()
		c.keepArchiving(b, 2)
		for _, steps := range [][]int{{41}, {0, 1, 2, 50, 77, 98, 99}} {
			c.lose(b, steps...)
			time.Sleep(5 * time.Minute)
			c.wantWhole(b, 0)
		}
	})
}

func TestAnArchiveThatHasLostAStepTakesBackItsClaimsUntilItHasCopiedIt(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(100)
		b := c.archive(newMemory())
		other := b.clone()
		c.trimmed = 60
		c.keepArchiving(b, 3)
		c.lose(b, 7, 80)
		time.Sleep(5 * time.Minute)
		for range 100 {
			if time.Sleep(time.Second); c.claims() > 0 {
				c.Fatalf("it claims %d steps", c.claims())
			}
		}
		wantError(c, c.archiver(b, 0).Run(c.Context()), idOf(c.seal(7)).object())
		copied, faults := Copy(c.Context(), other, b, c.chain(), nil)
		if must(c, errors.Join(faults...)); copied[0].Steps != 1 {
			c.Errorf("it lacked %d steps, of which brokers kept all but one", copied[0].Steps)
		}
		time.Sleep(time.Minute)
		c.wantWhole(b, 0)
	})
}

func TestAnEmptiedArchiveTakesBackItsClaims(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(5)
		c.archive(newMemory())
		c.trimmed = 2
		if wantError(c, c.archiver(newMemory(), 0).Run(c.Context()), "archive copy"); c.claimed > 0 {
			c.Errorf("it claims %d steps", c.claimed)
		}
	})
}

func TestALostStepFromBeforeAnArchiveWasListedStopsNoClaim(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(40)
		b := c.archive(newMemory())
		c.lose(b, 17, 18, 19, 20)
		c.grow(1)
		c.trimmed, c.listed = 21, c.seal(20).Height
		if c.archive(b); c.claimed != 41 {
			c.Errorf("it claims %d steps", c.claimed)
		}
	})
}

func TestPartsDoNotSleepWhileTheOthersFinish(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(17)
		b, began := newMemory(), time.Now()
		b.delay = time.Millisecond
		var running sync.WaitGroup
		for part := range uint64(2) {
			a := c.archiver(b, 0)
			a.Part, a.Parts = part, 2
			running.Go(func() { _ = a.Run(c.Context()) })
			time.Sleep(70 * time.Millisecond)
		}
		if running.Wait(); time.Since(began) > pollEvery {
			c.Errorf("they took %v", time.Since(began))
		}
		c.wantWhole(b, 0)
	})
}

func TestARunEndsOnlyOnceAllLostStepsAreBack(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(24)
		b := c.archive(newMemory())
		for step := range 24 {
			c.lose(b, step)
		}
		b.delay = time.Second / 2
		c.wantWhole(c.archive(b), 0)
	})
}

func TestLostStepsThatArePastTheirAgeStopNothing(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(40)
		b := c.archive(newMemory())
		c.lose(b, 0, 1, 18, 19)
		c.trimmed, c.config.ArchiveAge = 30, c.seal(39).Time-c.seal(19).Time
		if c.wantWhole(c.archive(b), 20); b.count("steps") != 20 {
			c.Errorf("it has %v", b.names())
		}
	})
}

func TestARunningArchiverTakesOverAHeadThatCameWithACopy(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		b, other := newMemory(), newMemory()
		must(c, c.archiver(other, 1).Run(c.Context()))
		c.keepArchiving(b, 1)
		must(c, b.change(func() { b.objects = other.objects }))
		time.Sleep(4 * renewEvery)
		if c.wantWhole(b, 0); c.open(b).Member != 0 {
			c.Error("the head is still the other member's")
		}
	})
}

// sealless is a cluster that keeps history of the first rules, which has no steps, up to where archives were listed.
type sealless struct{ *cluster }

func (s sealless) Seal(ctx context.Context, id wire.TopicID, height uint64) (*wire.ExtractSeal, error) {
	if height <= s.listed {
		return nil, errors.New("this member's servers do not have it")
	}
	return s.cluster.Seal(ctx, id, height)
}

func TestAnArchiveBeginsAboveKeptHistoryThatHasNoSteps(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		b := newMemory()
		a := c.archiver(b, 0)
		a.Source, c.listed = sealless{c}, c.seal(0).Height
		must(c, a.Run(c.Context()))
		c.wantWhole(b, 1)
	})
}

func TestNoStepGoesWhileAVotedGroupReplaysTheArchive(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(4)
		b := c.archive(newMemory())
		c.config.ArchiveAge, c.limits = c.seal(3).Time-c.seal(1).Time, &wire.TopicRetention{ReplayedFrom: make([]uint64, c.config.Lanes)}
		c.wantWhole(c.archive(b), 0)
		c.limits = nil
		c.wantWhole(c.archive(b), 2)
	})
}

func TestAnEmptiedArchiveOfAnIdleTopicSaysWhatItLacks(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(2)
		c.trimmed = 2
		ctx, cancel := context.WithTimeout(c.Context(), time.Hour)
		defer cancel()
		wantError(c, c.archiver(newMemory(), 0).Run(ctx), "archive copy")
	})
}

// The next run indexes the step with other fields, so nothing comes to name the killed one's index.
func TestAKilledArchiverLeavesNoObjectForEver(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		cutAtEachRequest(newMemory(), func(w *tripwire) {
			_ = c.archiver(w, 0).Run(c.Context())
			next := c.archiver(w.memory, 0)
			next.Fields = nil
			if must(c, next.Run(c.Context())); w.count("index") > len(indexObjects(c.open(w.memory).head.Indexes[0])) {
				c.Fatalf("it leaves %v", w.names())
			}
		})
	})
}

func TestASpareHeadStaysCurrentOnceTheArchiveIsListedAgain(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		b := c.archive(newMemory())
		b.objects[topic+"/"+spareHead] = b.objects[topic+"/"+headObject]
		c.grow(1)
		if c.archive(b); !slices.Equal(b.objects[topic+"/"+spareHead], b.objects[topic+"/"+headObject]) {
			c.Error("the spare is an older head")
		}
	})
}

func TestOneArchiveGoesOnAcrossAStepThatIsVotedLost(t *testing.T) {
	known.Bug(t)
	inMadeUpTime(t, func(c *cluster) {
		c.grow(3)
		c.config.Lost = lost.Set{Steps: []lost.Steps{{Topic: 1, After: c.seal(0).Height, Height: c.seal(1).Height, Previous: idOf(c.seal(0)).hash}}}.Encode()
		if c.archive(newMemory()); c.claims() != 3 {
			c.Errorf("it claims %d steps", c.claims())
		}
	})
}

func TestAListedArchiveTakesBackASpareThatHasMoreThanItsHead(t *testing.T) {
	inMadeUpTime(t, func(c *cluster) {
		c.grow(1)
		older := c.archive(newMemory())
		c.grow(1)
		sound := c.archive(older.clone())
		c.grow(2)
		c.trimmed, c.listed = 3, c.seal(2).Height // so it is only renewed
		wantError(c, c.archiver(sound, 0).Run(c.Context()), "fallen behind")
		for _, head := range [][]byte{nil, older.objects[topic+"/head"]} {
			b := sound.clone()
			if b.objects[topic+"/head"] = head; head == nil {
				delete(b.objects, topic+"/head")
			}
			if err := c.archiver(b, 0).Run(c.Context()); c.stepsIn(b) != 2 {
				c.Errorf("it has %d steps: %v", c.stepsIn(b), err)
			}
		}
	})
}
