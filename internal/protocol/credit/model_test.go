package credit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	mib = 1 << 20
	ms  = time.Millisecond
)

func TestTheWindowIsARateTimesADelay(t *testing.T) {
	even, flood := slices.Repeat([]float64{20 * mib}, 7), []float64{mib, mib, mib, mib, mib, 50 * mib, 50 * mib}
	for name, c := range map[string]struct {
		pressure
		wantSize, wantShare float64
	}{
		"a stall":                 {pressure{0, 10 * ms, even, 2}, 4, 4.0 / 7},
		"too much from everyone":  {pressure{100 * mib, 25 * ms, even, 2}, 20, 20.0 / 7},
		"too much from two":       {pressure{200 * mib, 25 * ms, flood, 2}, 16, 5.5},
		"the same, more slowly":   {pressure{100 * mib, 25 * ms, flood, 2}, 13.75, 4.375},
		"too much from one alone": {pressure{100 * mib, 25 * ms, []float64{0, 0, 0, 50 * mib}, 0}, 20, 20},
		"distant sites":           {pressure{400 * mib, 175 * ms, even, 2}, 200, 80},
	} {
		near := func(got, want float64) bool { return got > 0.999*want*mib && got < 1.001*want*mib }
		if !near(c.size(), c.wantSize) || !near(c.share(), c.wantShare) {
			t.Errorf("%s: the window is %.2f MiB, and a share %.2f", name, c.size()/mib, c.share()/mib)
		}
	}
}

// model is a cluster that executes bundles in turn, and members that send as their grants allow.
type model struct {
	offered  []float64 // MiB a second, by stream; the seven members have them in turn
	capacity float64   // of execution
	link     float64   // on the way in, or 0 for no limit
	// A bundle takes first this long with no queue, and after 5 s that long.
	first, then time.Duration
	// hasty members have their bundles arrive just as they are executed.
	hasty int
}

// run returns each stream's rate and the longest time from sending to execution, in the last 2 s of a run.
func (m model) run(length time.Duration) (rates []float64, longest time.Duration) {
	rates, longest, _ = m.runSpaced(length, 0)
	return rates, longest
}

// runSpaced is run, with a gap between blocks. It also returns the longest that any bundle was late, counted from when it was offered.
func (m model) runSpaced(length, blockGap time.Duration) (rates []float64, longest, latest time.Duration) {
	return m.runChanging(length, blockGap, func(*model, time.Duration) {})
}

// runChanging is runSpaced for a cluster that may change at each step.
func (m model) runChanging(length, blockGap time.Duration, change func(m *model, now time.Duration)) (rates []float64, longest, latest time.Duration) {
	return m.runInBlocks(length, blockGap, 0, change)
}

// runInBlocks is runChanging, but after 5 s executes bundles only at an interval, if that is not zero.
func (m model) runInBlocks(length, blockGap, interval time.Duration, change func(m *model, now time.Duration)) (rates []float64, longest, latest time.Duration) {
	type bundle struct {
		stream              wire.StreamID
		number              uint64
		sent, arrives, ends time.Duration
	}
	const size, step, measured = 128 << 10, 5 * ms, 2 * time.Second
	n := len(m.offered)
	w, start, payload := NewWindow(2), time.Unix(0, 0), make([]byte, size)
	sent, outstanding, rates := make([]uint64, n), make([]int64, n), make([]float64, n)
	var coming, executing []bundle
	var linkFree, free, block time.Duration
	jitter := rand.New(rand.NewPCG(1, 1))
	takes := func(rate float64) time.Duration { return seconds(size / (rate * mib)) }
	for now := step; now <= length; now += step {
		change(&m, now)
		least, executes := m.first, now
		if now > 5*time.Second {
			if least = m.then; now >= block+interval/2+time.Duration(jitter.Int64N(int64(interval)+1)) {
				block = now
			}
			executes = block
		}
		for i := range n {
			id := wire.StreamID((i + int(now/step)) % n)
			for float64(sent[id]*size) < m.offered[id]*mib*now.Seconds() && outstanding[id] < w.Grant(wire.MemberID(id%7), id) {
				if linkFree = max(linkFree, now); m.link > 0 {
					linkFree += takes(m.link)
				}
				free = max(free, linkFree) + takes(m.capacity)
				coming = append(coming, bundle{id, sent[id], now, linkFree, free + least})
				sent[id], outstanding[id] = sent[id]+1, outstanding[id]+size
			}
		}
		add := func(b bundle, at time.Duration) {
			ref := batch.Ref{Stream: b.stream, Number: b.number}
			w.Add(wire.MemberID(b.stream%7), &batch.Bundle{Ref: ref, Bytes: payload, Batches: make([]batch.Batch, 1)}, start.Add(at))
		}
		for ; len(coming) > 0 && coming[0].arrives <= now; coming = coming[1:] {
			if executing = append(executing, coming[0]); int(coming[0].stream) < n-m.hasty {
				add(coming[0], now)
			}
		}
		for ; len(executing) > 0 && executing[0].ends <= executes; executing = executing[1:] {
			b := executing[0]
			if int(b.stream) >= n-m.hasty {
				add(b, now-ms)
			}
			latest = max(latest, now-seconds(float64(b.number*size)/(m.offered[b.stream]*mib)))
			w.Executed(b.stream, b.number+1, start.Add(now))
			if outstanding[b.stream] -= size; now > length-measured {
				rates[b.stream] += float64(size) / mib / measured.Seconds()
				longest = max(longest, now-b.sent)
			}
		}
		if now%TickEvery == 0 {
			w.Tick(start.Add(now), blockGap)
		}
	}
	return rates, longest, latest
}

func TestALoadThatStepsUpFromNothingIsSoonCarried(t *testing.T) {
	full := []float64{60, 45, 35, 25, 20, 15, 10, 60, 45, 35, 25, 20, 15, 10}
	for _, offered := range [][]float64{full, {120, 90, 70, 50, 40, 30, 20}, {12, 9, 7, 5, 4, 3, 2}} {
		for _, trip := range []time.Duration{25 * ms, 60 * ms, 100 * ms, 150 * ms} {
			if _, _, latest := (model{offered, 800, 0, trip, trip, 0}).runSpaced(4*time.Second, 0); latest > 4*trip {
				t.Errorf("with %.0f MiB a second and trips of %v, a bundle was %v late", offered, trip, latest)
			}
		}
	}
}

func TestGrantsKeepAClusterFullAndItsQueueShort(t *testing.T) {
	uneven, bigMember := []float64{120, 90, 70, 50, 40, 30, 20}, []float64{210, 35, 35, 35, 35, 35, 35}
	fairShares := []float64{32, 32, 32, 32, 32, 30, 20}
	for name, c := range map[string]struct {
		model
		length  time.Duration
		least   []float64 // rates, give or take a tenth
		longest time.Duration
	}{
		"twice the capacity, for long":   {model{uneven, 210, 0, 20 * ms, 20 * ms, 0}, time.Minute, fairShares, 350 * ms},
		"twice what the link carries":    {model{slices.Repeat([]float64{20}, 21), 2000, 210, 20 * ms, 20 * ms, 0}, 10 * time.Second, slices.Repeat([]float64{5}, 21), 900 * ms},
		"the same on a narrower one":     {model{slices.Repeat([]float64{8}, 7), 2000, 28, 20 * ms, 20 * ms, 0}, 10 * time.Second, slices.Repeat([]float64{3}, 7), 500 * ms},
		"two floods":                     {model{[]float64{17, 13, 10, 7, 5, 400, 400}, 210, 0, 20 * ms, 20 * ms, 0}, 10 * time.Second, []float64{17, 13, 10, 7, 5, 79, 79}, 120 * ms},
		"one member alone":               {model{[]float64{400, 0, 0, 0, 0, 0, 0}, 2000, 0, 50 * ms, 50 * ms, 0}, 10 * time.Second, []float64{400}, 100 * ms},
		"distant sites":                  {model{uneven, 2000, 0, 300 * ms, 300 * ms, 0}, 10 * time.Second, uneven, 400 * ms},
		"the same, with two that hasten": {model{uneven, 2000, 0, 300 * ms, 300 * ms, 2}, 10 * time.Second, uneven[:5], 400 * ms},
		"machines that become slow":      {model{uneven, 2000, 0, 20 * ms, 500 * ms, 0}, 20 * time.Second, uneven, 1300 * ms},
		"half of all from one, on those": {model{bigMember, 2000, 0, 20 * ms, 500 * ms, 0}, 20 * time.Second, bigMember, 1300 * ms},
	} {
		rates, longest := c.run(c.length)
		t.Logf("%s: %.0f, %v", name, rates, longest)
		for member, least := range c.least {
			if rates[member] < 0.9*least || longest > c.longest {
				t.Errorf("%s: members got %.0f MiB a second, and waited up to %v", name, rates, longest)
				break
			}
		}
	}
}

// Some delays are just what the window allows a queue, so that it would neither open nor close.
func TestAClusterThatBecomesSlowerIsNotHeldBackForGood(t *testing.T) {
	for _, offered := range [][]float64{{120, 90, 70, 50, 40, 30, 20}, {210, 35, 35, 35, 35, 35, 35}} {
		for _, then := range []time.Duration{200 * ms, 300 * ms} {
			rates, _ := model{offered, 2000, 0, 20 * ms, then, 0}.run(30 * time.Second)
			for member := range offered {
				if rates[member] < 0.9*offered[member] {
					t.Errorf("with a delay of %v, members get %.0f of %.0f MiB a second", then, rates, offered)
					break
				}
			}
		}
	}
}

// Those delays are shorter for members that send far more than the rest, and f of them are too few to be believed.
func TestAFewBusyMembersAreNotHeldBackForGoodEither(t *testing.T) {
	t.Parallel()
	const idle = 0.125 / 5
	for _, offered := range [][]float64{{100, idle, idle, idle, idle, idle, idle}, {100, 50, idle, idle, idle, idle, idle}, {100, 50, 25, idle, idle, idle, idle}} {
		if rates, _ := (model{offered, 2000, 0, 20 * ms, 75 * ms, 0}).run(40 * time.Second); rates[0] < 0.9*offered[0] {
			t.Errorf("members get %.0f of %.0f MiB a second", rates, offered)
		}
	}
}

// Uneven blocks make each tick's delay uneven too, and one can execute all that is in flight.
func TestUnevenBlocksDoNotPutOffTheProbeForGood(t *testing.T) {
	t.Parallel()
	const idle = 0.125 / 5
	for _, offered := range [][]float64{{45, idle, idle, idle, idle, idle, idle}, {100, 50, idle, idle, idle, idle, idle}} {
		for _, then := range []time.Duration{30 * ms, 60 * ms, 120 * ms} {
			for _, length := range []time.Duration{18 * time.Second, 40 * time.Second} {
				rates, _, _ := model{offered, 2000, 0, 8 * ms, then, 0}.runInBlocks(length, 0, 50*ms, func(*model, time.Duration) {})
				if rates[0] < 0.9*offered[0] {
					t.Errorf("after %v with trips of %v, members get %.0f of %.0f MiB a second", length, then, rates, offered)
				}
			}
		}
	}
}

// At the end of an overload, the busiest member is the last to have a backlog, and so looks like a flood.
func TestTheGapBetweenBlocksIsNotBlamedOnTheBusiestMember(t *testing.T) {
	offered := []float64{200, 10, 8, 6, 5, 4, 2}
	if rates, _, _ := (model{offered, 2000, 0, 10 * ms, 80 * ms, 0}).runSpaced(7*time.Second, 40*ms); rates[0] < 0.9*offered[0] {
		t.Errorf("members get %.0f of %.0f MiB a second", rates, offered)
	}
}

func TestAWindowThatClosesOnItselfIsOpenAgainInSeconds(t *testing.T) {
	offered := []float64{120, 90, 70, 50, 40, 30, 20}
	for _, then := range []time.Duration{250 * ms, 300 * ms, 400 * ms} {
		rates, _ := model{offered, 2000, 0, 20 * ms, then, 0}.run(11 * time.Second)
		for member := range offered {
			if rates[member] < 0.9*offered[member] {
				t.Errorf("4 s after trips became %v, members get %.0f of %.0f MiB a second", then, rates, offered)
				break
			}
		}
	}
}

func TestACapacityThatFallsSuddenlyIsNotTakenForSlowerTrips(t *testing.T) {
	t.Parallel()
	for _, left := range []float64{300, 150, 100, 50} {
		m := model{[]float64{120, 90, 70, 50, 40, 30, 20}, 2000, 0, 20 * ms, 20 * ms, 0}
		_, longest, _ := m.runChanging(20*time.Second, 0, func(m *model, now time.Duration) {
			if now > 5*time.Second {
				m.capacity = left
			}
		})
		if longest > 350*ms {
			t.Errorf("with room for %.0f MiB a second, bundles wait up to %v", left, longest)
		}
	}
}

// Only a probe tells a slower trip from a queue, so that must be over before the window has closed.
func TestAWindowDoesNotCloseAtAllWhenTripsBecomeSlower(t *testing.T) {
	offered := []float64{120, 90, 70, 50, 40, 30, 20}
	if rates, _ := (model{offered, 2000, 0, 20 * ms, 600 * ms, 0}).run(9 * time.Second); rates[0] < offered[0]/2 {
		t.Errorf("2 s after trips became slower, members get %.0f of %.0f MiB a second", rates, offered)
	}
}

// An idle relay's delay is from its last empty bundle, so halving the window cannot shorten it.
func TestIdleMembersDoNotMakeAQueuePassForDistance(t *testing.T) {
	const idle = 0.125 / 5 // a bundle in 5 s
	for _, offered := range [][]float64{{420, idle, idle, idle, idle, idle, idle}, {110, 110, 110, 110, idle, idle, idle}} {
		if _, longest := (model{offered, 210, 0, 20 * ms, 20 * ms, 0}).run(5 * time.Minute); longest > 350*ms {
			t.Errorf("with %.0f MiB a second offered, bundles wait up to %v", offered, longest)
		}
	}
}

// BenchmarkSlowerTrips reports the lowest share of its rate that a cluster keeps when slow syncs lengthen
// every trip. The window lowers the rate and the rate lowers the window, until the least delay is forgotten.
func BenchmarkSlowerTrips(b *testing.B) {
	offered := []float64{120, 90, 70, 50, 40, 30, 20}
	for b.Loop() {
		lowest := 1.0
		for length := 8 * time.Second; length <= 14*time.Second; length += time.Second {
			rates, _ := model{offered, 2000, 0, 20 * ms, 400 * ms, 0}.run(length)
			var total float64
			for _, rate := range rates {
				total += rate
			}
			lowest = min(lowest, total/420)
		}
		b.ReportMetric(lowest, "share-of-rate")
	}
}
