package consumer

import "time"

const (
	// deeper is the factor by which a trial raises the depth, and worthwhile the least gain in pace that keeps that.
	deeper     = 4
	worthwhile = 1.5
	// trialPatience is how many costs may come before one of the new depth, since a client may have fetched ahead.
	trialPatience = 2
	// trialRest follows a trial that gained nothing.
	trialRest = time.Minute
)

// depth is how many records a lane gets of an answer that cannot give all lanes as many.
//
// While each lane gets one, a program that pays for each lane looks just like one that pays for each record. More records
// would tell them apart, but could cost the second its lanes. The same records in fewer lanes harm neither.
type depth struct {
	records int

	trying    bool
	before    cost // the trial
	waited    int
	restUntil time.Time
}

func (c cost) depth() float64 { return c.records / c.lanes }

func (c cost) pace() float64 { return c.records / float64(max(c.took, 1)) }

// try takes a cost that leaves the portion no room to grow. It begins a trial if that was dealt at just the depth.
func (d *depth) try(now time.Time, c cost) {
	if ratio := c.depth() / float64(d.records); !d.trying && now.After(d.restUntil) && c.lanes > 1 && 1/sizesApart < ratio && ratio < sizesApart {
		*d = depth{records: d.records * deeper, trying: true, before: c}
	}
}

// judge takes each cost, and reports whether it has ended a trial with a gain.
func (d *depth) judge(now time.Time, c cost) (gained bool) {
	if d.waited++; !d.trying || c.depth() < sizesApart*d.before.depth() && d.waited <= trialPatience {
		return false
	}
	if d.trying = false; c.pace() > worthwhile*d.before.pace() {
		return true
	}
	d.records, d.restUntil = d.records/deeper, now.Add(trialRest)
	return false
}
