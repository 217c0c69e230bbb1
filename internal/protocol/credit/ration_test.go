package credit

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// span is the seconds that a review goes by.
const span = 2

// keptWaiting has some members' lanes late, and the rest of 1,000 events a second on time. Backlogs are in events.
func keptWaiting(late ...Flow) []*Supply {
	s, rest := &Supply{KeptWaiting: true}, 1000.0
	for member, f := range late {
		s.Add(wire.MemberID(member), Flow{f.Appended, f.Handled, f.Backlog / span})
		rest -= f.Appended
	}
	s.Add(wire.MemberID(len(late)), Flow{rest, rest, 0})
	return []*Supply{s}
}

func evenlyLate(members int, each, handled, backlog float64) []*Supply {
	return keptWaiting(slices.Repeat([]Flow{{each, handled, backlog}}, members)...)
}

// alike is a group whose five members share a flow evenly.
func alike(name string, keptWaiting bool, f Flow) *Supply {
	s := &Supply{Group: name, KeptWaiting: keptWaiting}
	for member := range wire.MemberID(5) {
		s.Add(member, Flow{f.Appended / 5, f.Handled / 5, f.Backlog / span / 5})
	}
	return s
}

func TestOnlyAShortageThatOverFMembersShareBringsARationAbout(t *testing.T) {
	for name, c := range map[string]struct {
		groups   []*Supply
		rationed bool
	}{
		"all get two thirds":                    {evenlyLate(5, 200, 130, 400), true},
		"f members have most lanes, and stall":  {evenlyLate(2, 450, 0, 1e6), false},
		"they do so beside one late quiet lane": {keptWaiting(Flow{450, 0, 1e6}, Flow{450, 0, 1e6}, Flow{1, 0, 10}), false},
		"a tenth of the load stands still":      {evenlyLate(5, 20, 0, 1e6), false},
		"a day's backlog shrinks slowly":        {evenlyLate(5, 200, 220, 1e8), false},
		"a group is slow by itself":             {[]*Supply{alike("", false, Flow{1000, 10, 1e6})}, false},
	} {
		var r Ration
		if r.Review(1000, c.groups, 2); r.Events() > 0 != c.rationed {
			t.Errorf("%s: the ration is %v", name, r.Events())
		}
	}
}

func TestFMembersThatStopCommittingDeepenARationOnlyAsTwoHonestOnesWould(t *testing.T) {
	honest := Flow{100, 80, 200}
	var beside, without Ration
	beside.Review(1000, keptWaiting(honest, honest, honest, Flow{350, 0, 1e6}, Flow{350, 0, 1e6}), 2)
	without.Review(1000, keptWaiting(honest, honest, honest, honest, honest), 2)
	if beside.Events() != without.Events() || beside.Events() == 0 {
		t.Errorf("the ration is %.0f, and %.0f without them", beside.Events(), without.Events())
	}
}

// servers deliver less the more they take in, and less again once they read from a backlog.
// Their ration goes by the last two seconds.
type servers struct {
	Ration
	capacity, backlog float64
	last              Flow
}

func (s *servers) second(offered float64) (delivered float64) {
	appended := offered
	if s.Events() > 0 {
		appended = min(offered, s.Events())
	}
	delivered = min(s.backlog+appended, max(1.5*s.capacity-appended/2-s.backlog/100, 0))
	s.backlog += appended - delivered
	flow := Flow{(appended + s.last.Appended) / 2, (delivered + s.last.Handled) / 2, s.backlog}
	s.Review(flow.Appended, []*Supply{alike("", s.backlog > delivered/2, flow)}, 2)
	s.last = Flow{Appended: appended, Handled: delivered}
	return delivered
}

func TestARationKeepsDeliveryNearItsCapacityAndEndsWithTheShortage(t *testing.T) {
	const offered, seconds = 2000, 3600
	s := &servers{capacity: 1000}
	for second := range seconds {
		delivered := s.second(offered)
		if s.backlog > 4*s.capacity || second > 20 && (s.backlog > 1.5*s.capacity || delivered < 0.95*s.capacity) {
			t.Fatalf("after %d s, %.0f are delivered and the backlog is %.0f", second, delivered, s.backlog)
		}
	}
	s.capacity *= 10
	for range 9 {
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

func TestAGroupThatIsSlowByItselfNeitherDeepensNorProlongsARation(t *testing.T) {
	var alone, beside Ration
	short, slow := alike("short", true, Flow{1000, 700, 1500}), alike("slow", false, Flow{1000, 10, 1e6})
	alone.Review(1000, []*Supply{short}, 2)
	if beside.Review(1000, []*Supply{slow, short}, 2); beside.Events() != alone.Events() || alone.Events() == 0 {
		t.Errorf("the ration is %.0f, and %.0f without it", beside.Events(), alone.Events())
	}
	for range 9 {
		beside.Review(1000, []*Supply{slow}, 2)
	}
	if beside.Events() != 0 {
		t.Errorf("the ration is still %.0f", beside.Events())
	}
}

func TestABurstOfAppendsRaisesNoRationDuringAShortage(t *testing.T) {
	var r Ration
	r.Review(300, []*Supply{alike("", true, Flow{300, 250, 600})}, 2)
	before := r.Events()
	if r.Review(1000, evenlyLate(5, 200, 20, 400), 2); r.Events() > before || r.Events() == 0 {
		t.Errorf("the ration went from %.0f to %.0f", before, r.Events())
	}
}

func TestABrokerThatAlwaysOwesEndsItsRationOnceGroupsAreLevel(t *testing.T) {
	var r Ration
	r.Review(1000, evenlyLate(5, 200, 100, 400), 2)
	for second := 0; second < 9 && r.Events() > 0; second++ {
		appended := min(r.Events(), 1000)
		r.Review(appended, []*Supply{alike("", true, Flow{appended, appended * (0.95 + 0.1*float64(second%2)), 10})}, 2)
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

// Each stream is offered what the others leave, so all may take that at once until their use shows.
func TestStreamsOvershootARationThatLeapsOnlyForAMoment(t *testing.T) {
	const streams, low, high, ticks = 7, 1 << 20, 10 << 20, uint64(2 * time.Second / TickEvery)
	w, now, sent := NewWindow(2), time.Unix(1, 0), 0
	for number := range 3 * ticks {
		if w.Limit(low); number >= 2*ticks {
			w.Limit(high)
		}
		now = now.Add(TickEvery)
		w.Tick(now, 0)
		for member := range wire.MemberID(streams) {
			bytes := w.Ration(member) / int64(time.Second/TickEvery)
			w.Add(member, &batch.Bundle{Ref: batch.Ref{Stream: wire.StreamID(member), Number: number}, Bytes: make([]byte, bytes)}, now)
			if w.Executed(wire.StreamID(member), number+1, now.Add(time.Millisecond)); number >= 2*ticks {
				sent += int(bytes)
			}
		}
	}
	if part := float64(sent) / (2 * high); part > 1.15 {
		t.Errorf("they sent %.2f of two seconds' ration", part)
	}
}
