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

// The voter moves workers off a home whose share is cut, by the bytes of their lanes. How fast a worker reads plays no part, and
// nor does whether it reads here just now, which changes several times a second. Well homes are left as uneven as they are,
// since a move begins a source's lanes again. See journal/decisions/even-stores.md.

const (
	relieveEvery = 500 * time.Millisecond
	// A lane's traffic is averaged over about trafficSpan.
	trafficSpan = 4 * time.Second
	// A worker counts for idleLoad bytes a second beyond that.
	idleLoad = 128 << 10
	// Any store of a full member may be cut by a tenth. From leastCut percent, a home may have only evenEnough more than its part.
	leastCut, evenEnough = 25, 1.0 / 6
	// One with farTooMuch times its part moves even workers that are behind.
	farTooMuch = 1.5
	// A home that is later than the slow one by more than asLate gets none of its workers, since they would only leave it again.
	asLate = 20
	// A worker counts at its new home for moveTakes, whether or not it has come, and is then left alone until settleFor.
	moveTakes, settleFor = 2 * time.Second, 10 * time.Second
	maxMoves             = 64 // at one time
)

// relief is what the voter keeps to move workers.
type relief struct {
	traffic lane.Table[float64] // bytes a second
	at      time.Time
	moves   map[wire.WorkerID]move
}

type move struct {
	to *served
	at time.Time
}

// pile is a home's workers, and their bytes a second.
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

func (h *served) slow() bool { return h.cut >= leastCut }

func (h *served) share() float64 { return max(1-float64(h.cut)/100, 1e-3) }

func (p *pile) level(more float64) float64 { return (p.load + more) / p.share() }

func byLevel(a, b *pile) int { return cmp.Compare(a.level(0), b.level(0)) }

// relieve follows the latest block, and leaves any moves to be sent with it.
func (v *Homes) relieve() {
	if len(v.homes) < 2 || v.cfg.Stores == nil {
		return
	}
	e, now := &v.relief, v.cfg.Loop.Now()
	for i := range v.latest.Grown {
		g := feed.GrowthBy(&v.latest.Grown[i])
		e.traffic.Set(g.Lane, e.traffic.Get(g.Lane)+float64(g.Cost)/trafficSpan.Seconds())
	}
	if now.Sub(e.at) < relieveEvery {
		return
	}
	e.age(now)
	if !slices.ContainsFunc(v.homes, (*served).slow) {
		return
	}
	piles := v.piles()
	for n := 0; n < maxMoves && e.moveOne(piles); n++ {
		v.cfg.Loop.Measures().Changed(now, measure.MovedWorker, "its home is slow")
	}
}

func (e *relief) age(now time.Time) {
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
func (v *Homes) piles() (piles []*pile) {
	e, of, stores := &v.relief, map[*served]*pile{}, v.cfg.Stores()
	for _, h := range v.homes {
		if i := slices.IndexFunc(stores, func(c *wire.StoreCondition) bool { return c.Address == h.address }); i >= 0 {
			of[h] = &pile{served: h, lateness: stores[i].Lateness}
			piles = append(piles, of[h])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(v.present)) {
		h := v.present[id]
		w, live := v.latest.Workers.Get(id)
		if !live || of[h] == nil {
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

// moveOne relieves the fullest slow home that has too much, and can be relieved. It reports whether there was one.
func (e *relief) moveOne(piles []*pile) bool {
	var load, shares float64
	for _, p := range piles {
		load, shares = load+p.load, shares+p.share()
	}
	slices.SortStableFunc(piles, byLevel)
	for _, from := range slices.Backward(piles) {
		part := load * from.share() / shares
		if !from.slow() || from.load <= part*(1+evenEnough) || len(from.movable) == 0 {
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
