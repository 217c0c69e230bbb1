package group

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// rogues are workers of one kind. If they have a stay, each dies after it, and another joins.
type rogues struct {
	member  wire.MemberID
	workers int
	habit   habit
	stay    time.Duration
}

// contain plays scenarios/hostile/rogue-workers.toml, but its rogues arrive at random within a span, and those that drip
// do so many hundredths of a lane's work. It returns when over 5% of lanes were last a second late.
func contain(t *testing.T, seed uint64, span time.Duration, hundredths uint64) (last time.Duration) {
	const session = time.Second // that a dead worker keeps its lanes for
	r, c, drip := rand.New(rand.NewPCG(seed, 0)), newFleet(t, 512, 8, 8, 8, 8, 8), atMost(2*usualRate*hundredths/100)
	timetable := map[time.Duration][]func(){} // by block
	schedule := func(at time.Duration, do func()) { timetable[at/blockPeriod] = append(timetable[at/blockPeriod], do) }
	var join func(rogues, time.Duration)
	join = func(kind rogues, at time.Duration) {
		schedule(at, func() {
			a := c.add(kind.member, kind.habit)
			if a == nil || kind.stay == 0 {
				return
			}
			schedule(at+kind.stay, func() { a.habit = idle })
			schedule(at+kind.stay+session, func() { c.expire(a.client) })
			join(kind, at+kind.stay)
		})
	}
	for _, kind := range []rogues{{5, 30, idle, 0}, {5, 10, drip, 4 * time.Second}, {6, 30, drip, 0}, {6, 10, idle, time.Second}} {
		for i := range kind.workers {
			join(kind, time.Duration(r.Int64N(int64(span)))+kind.stay*time.Duration(i)/time.Duration(kind.workers))
		}
	}
	for since := time.Duration(0); since < 30*time.Second; since += blockPeriod {
		for _, do := range timetable[since/blockPeriod] {
			do()
		}
		if c.step(); c.timely() < 0.95 {
			last = since
		}
	}
	return last
}

// wantContained plays rogues that arrive in a storm and one by one. A busy machine spreads the joins of a crowd, and a hostile member can spread its own.
func wantContained(t *testing.T, inAStorm, oneByOne time.Duration) {
	t.Parallel()
	skipIfShort(t)
	for span, limit := range map[time.Duration]time.Duration{500 * time.Millisecond: inAStorm, 20 * time.Second: oneByOne} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(span, " seed ", seed), func(t *testing.T) {
				t.Parallel()
				took := contain(t, seed, span, 20)
				if t.Logf("they were contained after %v", took); took > limit {
					t.Errorf("that is over %v", limit)
				}
			})
		}
	}
}

// A rogue that has just joined looks like Java's consumer before its first commit.
func TestRoguesGainLittleByArrivingInAStormOrOneByOne(t *testing.T) {
	known.Bug(t)
	wantContained(t, 8500*time.Millisecond, 11500*time.Millisecond)
}

func TestRoguesGainOnlyTheTimeOfAFirstCommitByArrivingInAStormOrOneByOne(t *testing.T) {
	wantContained(t, 10*time.Second, 13500*time.Millisecond)
}

// Their lanes age by a third of a second each second, so the first reaches the stall age after 14 s.
func TestRoguesThatDoTwoThirdsOfTheWorkAreContainedInTime(t *testing.T) {
	known.Bug(t)
	if took := contain(t, 0, 500*time.Millisecond, 64); took > 15*time.Second {
		t.Errorf("they were contained after %v", took)
	}
}
