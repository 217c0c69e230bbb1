package homes

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/feed"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// Workers choose homes by lot, or take the first that is up, and the fullest home's link sets its member's pace.
// So the voter deals them out by the bytes of their lanes. How fast a worker reads plays no part.

const (
	evenEvery = 500 * time.Millisecond
	// A lane's traffic is averaged over about trafficSpan.
	trafficSpan = 4 * time.Second
	// A worker counts for idleLoad bytes a second beyond that, so that workers are spread before a backlog flows.
	idleLoad = 128 << 10
	// A home may have so much more than its part: evenEnough of it, and at a full share at least leastExcess bytes a second.
	evenEnough, leastExcess = 1.0 / 6, 1 << 20
	// One with farTooMuch times its part moves even workers that are behind.
	farTooMuch = 1.5
	// A home that is later than the fullest by more than asLate gets none of its workers, since they would only leave it again.
	asLate = 20
	// A worker counts at its new home for moveTakes, whether or not it has come, and is then left alone until settleFor.
	moveTakes, settleFor = 2 * time.Second, 10 * time.Second
	maxMoves             = 64 // at one time
)

// evening is what the voter keeps to deal out workers.
type evening struct {
	traffic lane.Table[float64] // bytes a second
	at      time.Time
	moves   map[wire.WorkerID]move
}

type move struct {
	to *served
	at time.Time
}

// pile is some of a home's workers, and their bytes a second.
type pile struct {
	*served
	lateness uint32
	load     float64
	movable  []weighed
}

type weighed struct {
	id   wire.WorkerID
	load float64
}

func (h *served) share() float64 { return max(1-float64(h.cut)/100, 1e-3) }

func (p *pile) level(more float64) float64 { return (p.load + more) / p.share() }

func byLevel(a, b *pile) int { return cmp.Compare(a.level(0), b.level(0)) }

// evenOut follows the latest block, and leaves any moves to be sent with it.
func (v *Homes) evenOut() {
	if len(v.homes) < 2 || v.cfg.Stores == nil {
		return
	}
	e, now := &v.evening, v.cfg.Loop.Now()
	for i := range v.latest.Grown {
		g := feed.GrowthBy(&v.latest.Grown[i])
		e.traffic.Set(g.Lane, e.traffic.Get(g.Lane)+float64(g.Cost)/trafficSpan.Seconds())
	}
	if now.Sub(e.at) < evenEvery {
		return
	}
	e.age(now)
	// Those that are idle here are spread apart from the rest, so that each is well placed when it begins to read.
	for _, reading := range []bool{true, false} {
		piles := v.piles(reading)
		for n := 0; n < maxMoves && e.moveOne(piles); n++ {
			v.cfg.Loop.Measures().Changed(now, measure.MovedWorker, "that evens out the homes")
		}
	}
}

func (e *evening) age(now time.Time) {
	left := math.Exp(-now.Sub(e.at).Seconds() / trafficSpan.Seconds())
	maps.DeleteFunc(e.traffic, func(_ wire.TopicID, lanes []float64) bool {
		for i := range lanes {
			lanes[i] *= left
		}
		return slices.Max(lanes) < 1
	})
	maps.DeleteFunc(e.moves, func(_ wire.WorkerID, m move) bool { return now.Sub(m.at) >= settleFor })
	e.at = now
}

// piles leaves out homes of earlier releases, which give no address.
func (v *Homes) piles(reading bool) (piles []*pile) {
	e, of, stores := &v.evening, map[*served]*pile{}, v.cfg.Stores()
	for _, h := range v.homes {
		if i := slices.IndexFunc(stores, func(c *wire.StoreCondition) bool { return c.Address == h.address }); i >= 0 {
			of[h] = &pile{served: h, lateness: stores[i].Lateness}
			piles = append(piles, of[h])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(v.present)) {
		h := v.present[id]
		w, live := v.latest.Workers.Get(id)
		if !live || of[h] == nil || reading != (h.wants[id] != nil) {
			continue
		}
		load := float64(idleLoad)
		for _, g := range w.Assignment.GetGrants() {
			load += e.traffic.Get(w.Topics.Lane(g.Strand()))
		}
		if m, moved := e.moves[id]; !moved {
			of[h].movable = append(of[h].movable, weighed{id, load})
		} else if e.at.Sub(m.at) < moveTakes && of[m.to] != nil {
			h = m.to
		}
		of[h].load += load
	}
	return piles
}

// moveOne relieves the fullest home that has too much, and can be relieved. It reports whether there was one.
func (e *evening) moveOne(piles []*pile) bool {
	var load, shares float64
	for _, p := range piles {
		load, shares = load+p.load, shares+p.share()
	}
	slices.SortStableFunc(piles, byLevel)
	for _, from := range slices.Backward(piles) {
		part := load * from.share() / shares
		if from.load <= part*(1+evenEnough) || from.cut == 0 && from.load < part+leastExcess || len(from.movable) == 0 {
			continue
		}
		to, w, i := bestMove(from, piles)
		// A move that nearly swaps the two levels would be undone by noise.
		if to.level(w.load) > from.level(-w.load/4) {
			continue
		}
		from.load, to.load, from.movable = from.load-w.load, to.load+w.load, slices.Delete(from.movable, i, i+1)
		from.moves = append(from.moves, &wire.HomeMove{Worker: uint64(w.id), Address: to.address, Must: from.load+w.load > farTooMuch*part})
		e.moves[w.id] = move{to.served, e.at}
		return true
	}
	return false
}

// bestMove returns the move that most lowers the greater of two levels, and the worker's index.
func bestMove(from *pile, piles []*pile) (to *pile, best weighed, index int) {
	least := math.Inf(1)
	for _, other := range piles {
		if other.lateness > from.lateness+asLate {
			continue
		}
		for i, w := range from.movable {
			if level := max(from.level(-w.load), other.level(w.load)); level < least {
				to, best, index, least = other, w, i, level
			}
		}
	}
	return to, best, index
}
