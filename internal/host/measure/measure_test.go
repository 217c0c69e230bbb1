package measure

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

var start = time.Unix(1000, 0)

func TestADurationFallsInTheFirstBucketThatAllowsIt(t *testing.T) {
	for took, bound := range map[time.Duration]time.Duration{
		-ms: firstBound, 0: firstBound, ms: ms, ms + 1: 2 * ms, 32768 * ms: 32768 * ms, time.Hour: Bound(Buckets - 1),
	} {
		var s Set
		s.Observe(Sync, Cohort{start, 3}, start.Add(took))
		if h := s.Snapshot().Stages[Sync]; h.Events() != 3 || h.Quantile(0.5) != bound || (h.Mean()-max(took, 0)).Abs() > time.Microsecond {
			t.Errorf("%v: %d events, a mean of %v and a median under %v", took, h.Events(), h.Mean(), h.Quantile(0.5))
		}
	}
}

func TestACohortKeepsTheSumOfItsEventsWaits(t *testing.T) {
	var s Set
	var queue Cohort
	queue.Join(Cohort{start, 1})
	queue.Join(Cohort{start.Add(10 * ms), 3})
	s.Observe(Delivery, queue.TakeAllBut(9), start.Add(15*ms))
	s.Observe(Delivery, queue.TakeAllBut(2), start.Add(20*ms))
	queue.Join(Cohort{start.Add(30 * ms), 1})
	s.Observe(Delivery, queue.TakeAllBut(0), start.Add(50*ms))
	// One by one, they waited 20, 10, 40, 40 and 20 ms.
	if h := s.Snapshot().Stages[Delivery]; h.Events() != 5 || (h.Mean()-26*ms).Abs() > time.Microsecond {
		t.Errorf("%d events waited %v", h.Events(), h.Mean())
	}
}

func TestBusyTimeRunsFromEachMarkToTheNextAndSharesAddUp(t *testing.T) {
	var s Set
	window := Resource{Window, "w"}
	one, other := s.Share(window), s.Share(window)
	for i, busy := range []bool{false, true, true, false, false} {
		one.Mark(start.Add(time.Duration(i)*ms), busy)
		other.Mark(start.Add(time.Duration(i)*ms), i == 0)
	}
	if busy := s.Snapshot().Busy[window]; busy != 3*ms {
		t.Errorf("busy for %v", busy)
	}
}

func TestAFloodOfOneChangeIsCountedAndHidesNoOther(t *testing.T) {
	var s Set
	var out bytes.Buffer
	s.LogTo(slog.New(slog.NewTextHandler(&out, nil)))
	for range 1000 {
		s.Changed(start, LeftRelay, "often")
	}
	s.Changed(start, LeftRelay, "once", "relay", "r:1")
	s.Changed(start.Add(linePeriod), LeftRelay, "often")
	log := out.String()
	if strings.Count(log, "\n") != linesAtOnce+2 || !strings.Contains(log, "reason=once relay=r:1\n") || !strings.HasSuffix(log, "reason=often unlogged=995\n") {
		t.Error(log)
	}
	if n := s.Snapshot().Changes[Change{LeftRelay, "often"}]; n != 1001 {
		t.Errorf("counted %d", n)
	}
}

// BenchmarkObserve is what one stage adds to a batch, bundle, block, frame or handler call.
func BenchmarkObserve(b *testing.B) {
	var s Set
	for b.Loop() {
		s.Observe(Sync, Cohort{time.Now(), 100}, time.Now())
	}
}

// BenchmarkJoin is what a queue adds to each lane's part of a block or frame.
func BenchmarkJoin(b *testing.B) {
	now := time.Now()
	var queue, frame Cohort
	for b.Loop() {
		queue.Join(Cohort{now, 2})
		frame.Join(queue.TakeAllBut(1))
	}
}

// BenchmarkMark is what a named loop adds to each turn.
func BenchmarkMark(b *testing.B) {
	usage := new(Set).Usage(Loop, "l")
	for b.Loop() {
		usage.Mark(time.Now(), true)
		usage.Mark(time.Now(), false)
	}
}

func TestACountdownGoesByTheRecentPace(t *testing.T) {
	var c Countdown
	for _, step := range []struct{ second, left, want int }{
		{0, 0, 0},
		{10, 1000, 0},
		{20, 900, 90},
		{40, 700, 70},
		{70, 100, 5},  // twice as fast
		{100, 100, 0}, // stuck
		{101, 500, 0}, // more work
		{102, 400, 4},
		{103, 0, 0},
	} {
		if got := c.Note(time.Unix(int64(step.second), 0), uint64(step.left)); got != time.Duration(step.want)*time.Second {
			t.Errorf("%+v: %v is left", step, got)
		}
	}
}
