package credit

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// evenlyLate has every lane of some members late, and all else on time.
func evenlyLate(members int, each, committed, backlog float64) *Supply {
	const appended = 1000
	s := &Supply{Appended: appended, Late: slices.Repeat([]Flow{{each, committed, backlog}}, members)}
	s.All.Add(appended, appended+float64(members)*(committed-each), float64(members)*backlog)
	return s
}

func TestOnlyAShortageThatOverFMembersShareBringsARationAbout(t *testing.T) {
	for name, c := range map[string]struct {
		supply   *Supply
		rationed bool
	}{
		"all get two thirds":                    {evenlyLate(5, 200, 130, 400), true},
		"f members have most lanes, and stall":  {evenlyLate(2, 450, 0, 1e6), false},
		"they do so beside one late quiet lane": {&Supply{Appended: 1000, Late: []Flow{{450, 0, 1e6}, {450, 0, 1e6}, {1, 0, 10}}}, false},
		"a tenth of the load stands still":      {evenlyLate(5, 20, 0, 1e6), false},
		"a day's backlog shrinks slowly":        {evenlyLate(5, 200, 220, 1e8), false},
	} {
		var r Ration
		if r.Review(c.supply, 2); r.Events() > 0 != c.rationed {
			t.Errorf("%s: the ration is %v", name, r.Events())
		}
	}
}

// servers deliver less the more they take in, and less again once they read from a backlog.
type servers struct {
	Ration
	capacity, backlog float64
}

func (s *servers) second(offered float64) (delivered float64) {
	appended := offered
	if s.Events() > 0 {
		appended = min(offered, s.Events())
	}
	delivered = min(s.backlog+appended, max(1.5*s.capacity-appended/2-s.backlog/100, 0))
	s.backlog += appended - delivered
	supply := &Supply{Appended: appended, All: Flow{appended, delivered, s.backlog}}
	if s.backlog > delivered {
		supply.Late = slices.Repeat([]Flow{{appended / 5, delivered / 5, s.backlog / 5}}, 5)
	}
	s.Review(supply, 2)
	return delivered
}

func TestARationKeepsDeliveryNearItsCapacityAndEndsWithTheShortage(t *testing.T) {
	const offered, seconds = 2000, 3600
	s, sum := &servers{capacity: 1000}, 0.0
	for second := range seconds {
		delivered := s.second(offered)
		if sum += delivered; s.backlog > 4*s.capacity {
			t.Fatalf("the backlog is %.0f after %d s", s.backlog, second)
		}
	}
	if share := sum / seconds / s.capacity; share < 0.95 {
		t.Errorf("it delivered %.2f of its capacity", share)
	}
	s.capacity *= 10
	for range 20 {
		s.second(offered)
	}
	if s.Events() != 0 {
		t.Errorf("the ration is still %.0f", s.Events())
	}
}

func TestADeepBacklogGetsNearlyAllOfTheServersUntilItIsGone(t *testing.T) {
	const offered, backlog = 1000, 60_000
	s := &servers{capacity: 1000, backlog: backlog}
	// With no appends at all, they would take 100 ln(1500/900) seconds, which is 51.
	for range 75 {
		if s.second(offered); s.backlog < offered {
			return
		}
	}
	t.Errorf("the backlog is still %.0f", s.backlog)
}

func TestAGroupThatIsSlowByItselfDoesNotProlongARation(t *testing.T) {
	var r Ration
	r.Review(evenlyLate(5, 200, 100, 400), 2)
	for range 30 {
		if r.Events() > 0 {
			appended := min(r.Events(), 1000)
			r.Review(&Supply{Appended: appended, All: Flow{appended, 10, 1e6}}, 2)
		}
	}
	if r.Events() != 0 {
		t.Errorf("the ration is still %.0f", r.Events())
	}
}

func TestABurstOfAppendsRaisesNoRationDuringAShortage(t *testing.T) {
	r := Ration{events: 300}
	if r.Review(evenlyLate(5, 200, 20, 400), 2); r.Events() > 300 {
		t.Errorf("the ration is %.0f", r.Events())
	}
}

func TestABrokerThatAlwaysHasAQueueEndsItsRationOnceGroupsAreLevel(t *testing.T) {
	var r Ration
	r.Review(evenlyLate(5, 200, 100, 400), 2)
	for second := 0; second < 30 && r.Events() > 0; second++ {
		appended := min(r.Events(), 1000)
		committed := appended * (0.95 + 0.1*float64(second%2))
		r.Review(&Supply{Appended: appended, All: Flow{appended, committed, 10}, Queued: true}, 2)
	}
	if r.Events() != 0 {
		t.Errorf("the ration is still %.0f", r.Events())
	}
}

func TestARelayIsRationedOnlyByOverFPoorSources(t *testing.T) {
	const M = 1 << 20
	for name, c := range map[string]struct {
		stated []int64
		want   int64
	}{
		"none":                      {[]int64{0, 0, 0, 0, 0, 0, 0}, 0},
		"two liars":                 {[]int64{0, 0, 0, 0, 0, 1, Trails}, 0},
		"three, beside two liars":   {[]int64{0, 0, 2 * M, 3 * M, 4 * M, 0, math.MaxInt64}, 4 * M},
		"liars cannot deepen one":   {[]int64{0, 0, 0, 0, 4 * M, 1, 1}, 4 * M},
		"one, and two that trail":   {[]int64{0, 0, 2 * M, Trails, Trails, 0, 0}, 2 * M},
		"liars cannot lift that":    {[]int64{0, 0, 2 * M, Trails, Trails, Trails, math.MinInt64}, 2 * M},
		"trailing is left to grant": {[]int64{0, 0, Trails, Trails, Trails, 0, 0}, 0},
		"some always goes":          {[]int64{1, 1, 1, 1, 1, 1, 1}, MinRation},
	} {
		if got := Rationed(c.stated, 5); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestARelayThatIgnoresItsRationTakesNoneOfAnotherMembers(t *testing.T) {
	const total = 12 << 20
	w, now := NewWindow(1), time.Unix(1, 0)
	w.Limit(total)
	for number := range uint64(400) {
		// The first member floods, the second is modest, and the third has two streams that would send more.
		for stream, bytes := range []int64{100 << 20, 1 << 20, w.Ration(2), w.Ration(2)} {
			b := &batch.Bundle{Ref: batch.Ref{Stream: wire.StreamID(stream), Number: number}, Bytes: make([]byte, bytes/int64(time.Second/TickEvery))}
			w.Add(wire.MemberID(min(stream, 2)), b, now)
			w.Executed(b.Stream, number+1, now.Add(time.Millisecond))
		}
		now = now.Add(TickEvery)
		w.Tick(now, 0)
	}
	if got, even := float64(2*w.Ration(2)), float64(total-1<<20)/2; got < 0.95*even || got > 1.05*even || w.Ration(1) < 1<<20 {
		t.Errorf("the third member gets %.0f, and an even part is %.0f. The second gets %d", got, even, w.Ration(1))
	}
}
