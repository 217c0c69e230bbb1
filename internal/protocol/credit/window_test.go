package credit

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// overWindow has each member send so many MiB a second to a cluster that takes first one
// time to execute them and then another. It returns those that end up past the window.
func overWindow(rates []int, first, then time.Duration, lacking bool, expected ...time.Duration) (over []int, delayed bool) {
	w, start := NewWindow(2), time.Unix(0, 0)
	payload, now := make([]byte, 32<<20), start
	const ticks = 200
	for tick := range uint64(ticks) {
		now = now.Add(TickEvery)
		trip := uint64(first / TickEvery)
		if tick >= ticks/2 {
			trip = uint64(then / TickEvery)
		}
		for member, rate := range rates {
			ref := batch.Ref{Stream: wire.StreamID(member), Number: tick}
			b := &batch.Bundle{Ref: ref, Bytes: payload[:rate<<20/int(time.Second/TickEvery)], Batches: make([]batch.Batch, 1)}
			w.Add(wire.MemberID(member), b, now)
			w.Executed(ref.Stream, max(tick+1, trip)-trip, now)
		}
		for _, delay := range expected {
			w.Expect(delay)
		}
		w.Tick(now, 0)
	}
	for member := range rates {
		if w.Exceeded(wire.StreamID(member), lacking) {
			over = append(over, member)
		}
	}
	return over, w.Delayed(now)
}

func TestTheWindowHoldsFloodsAndNoOtherMember(t *testing.T) {
	const quick, slow = 50 * time.Millisecond, time.Second
	floods := []int{17, 13, 10, 7, 5, 200, 200}
	for name, c := range map[string]struct {
		rates       []int
		first, then time.Duration
		over        []int
	}{
		"two floods that cause a delay":    {floods, quick, slow, []int{5, 6}},
		"two floods that cause none":       {floods, quick, quick, nil},
		"two floods between distant sites": {floods, 8 * quick, 8 * quick, nil},
	} {
		for _, lacking := range []bool{false, true} {
			if over, delayed := overWindow(c.rates, c.first, c.then, lacking); !slices.Equal(over, c.over) || delayed != (c.then > c.first) {
				t.Errorf("%s: members %v are held, not %v; delayed is %v", name, over, c.over, delayed)
			}
		}
	}
}

func TestALostSiteMakesNoFloodOfTheBusiestMembers(t *testing.T) {
	const before, after = 50 * time.Millisecond, 200 * time.Millisecond
	left := []int{0, 120, 90, 50, 0, 30, 20}
	unaware, _ := overWindow(left, before, after, false)
	aware, delayed := overWindow(left, before, after, false, 130*time.Millisecond)
	if len(unaware) == 0 || len(aware) > 0 || delayed {
		t.Errorf("members %v are held, or %v by a window that knows the distance; delayed is %v", unaware, aware, delayed)
	}
}

func TestABrokerThatWaitsForOneBundleGoesOnReadingHonestRelays(t *testing.T) {
	honest := []int{120, 90, 70, 50, 40, 30, 20}
	busy, _ := overWindow(honest, 50*time.Millisecond, time.Second, false)
	waiting, _ := overWindow(honest, 50*time.Millisecond, time.Second, true)
	if len(busy) <= 2 || len(waiting) > 0 {
		t.Errorf("a busy broker holds members %v, and a waiting one %v", busy, waiting)
	}
}

// A relay chooses its own bundles' delays, by holding back an earlier one or by sending them late.
func TestTwoMembersCanNeitherFeignADelayNorHideOne(t *testing.T) {
	const quick, slow = 10 * time.Millisecond, 500 * time.Millisecond
	for _, c := range []struct {
		honest        int // that send
		theirs, liars time.Duration
	}{{5, quick, slow}, {1, quick, slow}, {5, slow, quick}, {3, slow, quick}} {
		w, now, number := NewWindow(2), time.Unix(0, 0), uint64(0)
		pass := func(member, bundles int, took time.Duration) {
			for range bundles {
				number++
				w.Add(wire.MemberID(member), &batch.Bundle{Ref: batch.Ref{Stream: wire.StreamID(member), Number: number}, Batches: make([]batch.Batch, 1)}, now.Add(-took))
				w.Executed(wire.StreamID(member), number+1, now)
			}
		}
		for member := range 7 {
			pass(member, 1, quick)
		}
		w.Tick(now, 0)
		now = now.Add(2 * time.Second)
		for member := range c.honest {
			pass(member, 10, c.theirs)
		}
		pass(5, 100, c.liars)
		pass(6, 100, c.liars)
		if w.Tick(now, 0); w.Delayed(now) != (c.theirs == slow) {
			t.Errorf("%d honest members wait %v, and two liars %v: delayed is %v", c.honest, c.theirs, c.liars, w.Delayed(now))
		}
		for member := range c.honest {
			pass(member, 1, quick)
		}
		if w.Tick(now, 0); w.Delayed(now) {
			t.Errorf("%d honest members no longer wait, and it is still delayed", c.honest)
		}
	}
}

// steady is seven members that each bring a MiB a tick, which is executed two ticks later.
type steady struct {
	*Window
	ticks uint64
}

func (s *steady) run(ticks int, bring, execute bool) {
	for range ticks {
		s.ticks++
		now := time.Unix(0, 0).Add(time.Duration(s.ticks) * TickEvery)
		for id := range wire.StreamID(7) {
			if bring {
				s.Add(wire.MemberID(id), &batch.Bundle{Ref: batch.Ref{Stream: id, Number: s.ticks}, Bytes: make([]byte, mib), Batches: make([]batch.Batch, 1)}, now)
			}
			if execute {
				s.Executed(id, s.ticks-1, now)
			}
		}
		s.Expect(2 * TickEvery)
		s.Tick(now, 0)
	}
}

func TestAChangeOfLeaderLeavesGrantsWideEnoughToCatchUp(t *testing.T) {
	s := steady{Window: NewWindow(2)}
	s.run(100, true, true)
	s.run(3, true, false)
	if s.run(6, false, false); s.Grant(0, 0) < 4*mib {
		t.Errorf("a stream that needs 2 MiB is granted %d KiB", s.Grant(0, 0)>>10)
	}
}

func TestANewLoadIsGrantedMoreBeforeAnyIsExecuted(t *testing.T) {
	s := steady{Window: NewWindow(2)}
	s.run(2, false, false)
	if s.run(2, true, false); s.Grant(0, 0) < 3*mib || s.Exceeded(0, false) {
		t.Errorf("a stream that has brought 2 MiB is granted %d KiB", s.Grant(0, 0)>>10)
	}
	if s.run(3, true, false); !s.Exceeded(0, false) {
		t.Error("it is not held, though nothing is executed")
	}
}

func TestOnlyAStreamWithABacklogIsCrowded(t *testing.T) {
	s := steady{Window: NewWindow(2)}
	if s.run(100, true, true); s.Crowded(0, 0) {
		t.Error("it is crowded with no queue")
	}
	if s.run(3, true, false); !s.Crowded(0, 0) {
		t.Error("it is not crowded with a queue of 150 ms")
	}
}
