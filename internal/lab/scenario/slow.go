package scenario

import "math"

// SlowWorkers makes a share of a group's first workers slow from the time At on. They are spread
// over the members, and never picked to depart, so that their number holds.
type SlowWorkers struct {
	Share float64  `toml:"share"`
	At    Duration `toml:"at"`
	// Speed, if set, is how many events each can handle, as a multiple of a worker's even share of load.rate.
	Speed float64 `toml:"speed"`
	// MbitS, if set, caps each one's link.
	MbitS float64 `toml:"mbit_s"`
}

func (s SlowWorkers) workers(g *Group) int { return int(math.Ceil(s.Share*float64(g.Workers) - 1e-9)) }

// slowDown picks from the end of the first workers, whose members take turns.
func (g *Group) slowDown(first []Worker) {
	for i := range g.Slow {
		for range min(g.Slow[i].workers(g), len(first)) {
			last := &first[len(first)-1]
			last.Limits, last.Slow, first = g.Slow[i], true, first[:len(first)-1]
		}
	}
}

func (g *Group) validateSlow(r *rules) {
	total := 0
	for _, s := range g.Slow {
		r.need(s.Share > 0 && s.Share <= 1, "group %s: the share of slow workers must be above 0, and at most 1", g.Name)
		r.need(min(s.Speed, s.MbitS) >= 0 && max(s.Speed, s.MbitS) > 0, "group %s: slow workers need a speed or mbit_s above zero", g.Name)
		total += s.workers(g)
	}
	r.need(total <= g.Workers, "group %s: %d of its %d workers cannot be slow", g.Name, total, g.Workers)
}
