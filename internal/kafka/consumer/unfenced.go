package consumer

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyway/tallylog"
)

// maxReadings bounds the links that are told apart for one lane of one caller.
const maxReadings = 16

// reading covers the offsets [from, to) of a lane that a link was sent with no epoch.
type reading struct {
	link        *Link // nil if it stands for several
	from, to    uint64
	first, last time.Time // when it began to ask, and was last served
	// repeated lists the groups that have since been made to read the lane again.
	repeated []string
}

func (r *reading) offsets() tallylog.Gap { return tallylog.Gap{From: r.from, To: r.to} }

func (r *reading) extend(other *reading) {
	r.from, r.to, r.repeated = min(r.from, other.from), max(r.to, other.to), nil
	if other.last.After(r.last) {
		r.last = other.last
	}
}

type membership struct {
	caller Caller
	group  string
}

// unfenced is what was served with no epoch. A consumer that fences skips such a record, and
// most clients then commit it, even if they have joined again meanwhile. It is safe for concurrent use.
type unfenced struct {
	mu       sync.Mutex
	readings *simplelru.LRU[place, []*reading] // oldest first
	// ended is when a consumer last left, or came and was not known, as after a restart.
	ended *simplelru.LRU[membership, time.Time]
	// strangers is when a caller last showed a member id that is not on the roll.
	strangers *simplelru.LRU[Caller, time.Time]
}

func newUnfenced() *unfenced {
	u := &unfenced{}
	u.readings, _ = simplelru.NewLRU[place, []*reading](maxPositions, nil) // they fail only for no size
	u.ended, _ = simplelru.NewLRU[membership, time.Time](maxPositions, nil)
	u.strangers, _ = simplelru.NewLRU[Caller, time.Time](maxPositions, nil)
	return u
}

// serve notes a reading, unless a stranger has shown itself since the link was judged.
func (u *unfenced) serve(l *Link, p place, from, to uint64, judged *probation) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if shown, _ := u.strangers.Peek(p.caller); shown.After(judged.looked) {
		return false
	}
	this := &reading{link: l, from: from, to: to, first: judged.began, last: time.Now()}
	all, _ := u.readings.Get(p)
	if i := slices.IndexFunc(all, func(r *reading) bool { return r.link == l }); i >= 0 {
		all[i].extend(this)
		return true
	}
	// Only closed links are merged, since an open one may yet be ruled out.
	closed := func(r *reading) bool { return !r.link.isOpen() }
	if i := slices.IndexFunc(all, closed); len(all) >= maxReadings && i >= 0 {
		if j := i + 1 + slices.IndexFunc(all[i+1:], closed); j > i {
			all[i].link = nil
			all[i].extend(all[j])
			all = slices.Delete(all, j, j+1)
		}
	}
	u.readings.Add(p, append(all, this))
	return true
}

// stranger notes that a caller has shown a member id that is not on the roll. It returns what the caller has been served since some time.
func (u *unfenced) stranger(caller Caller, since time.Time) map[place]tallylog.Gap {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.strangers.Add(caller, time.Now())
	served := map[place]tallylog.Gap{}
	for _, p := range slices.DeleteFunc(u.readings.Keys(), func(p place) bool { return p.caller != caller }) {
		all, _ := u.readings.Peek(p)
		for _, r := range all {
			if !r.last.Before(since) {
				served[p] = spanning(served[p], r.offsets())
			}
		}
	}
	return served
}

func (u *unfenced) strangerSince(caller Caller, since time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	shown, _ := u.strangers.Peek(caller)
	return shown.After(since)
}

func (u *unfenced) end(caller Caller, group string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.ended.Add(membership{caller, group}, time.Now())
}

// lastEnd returns when a caller's membership of one of some groups last ended, if any has.
func (u *unfenced) lastEnd(caller Caller, groups []string) (last time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, group := range groups {
		if ended, _ := u.ended.Peek(membership{caller, group}); ended.After(last) {
			last = ended
		}
	}
	return last
}

// suspects returns the readings of a grant's uncommitted events that may have gone to its consumer's client.
// It must be locked.
func (u *unfenced) suspects(g *Grant) (found []*reading) {
	c := g.consumer
	all, _ := u.readings.Peek(g.place)
	ended, _ := u.ended.Peek(membership{c.Caller, c.Group})
	for _, r := range all {
		// What was read before it joined is another program's, unless it took itself for a member then.
		member := r.last.After(c.joined) || r.first.Before(ended.Add(usualBeat))
		if member && r.to > g.lane.Committed() && !slices.Contains(r.repeated, c.Group) && !r.link.cannotBe(c) {
			found = append(found, r)
		}
	}
	return found
}

// passedBy reports whether a commit may pass an event that the client's program has had only with no epoch.
// It cannot if the client has since gone back to the committed offset, and read on beyond all such events.
func (u *unfenced) passedBy(g *Grant, commit uint64, rewound time.Time) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return commit > g.lane.Committed() && slices.ContainsFunc(u.suspects(g), func(r *reading) bool {
		return r.from < commit && (commit <= r.to || rewound.Before(r.last))
	})
}

// repeat ends a grant's epoch if its client may have had some of the lane with none. It returns
// the offsets that it is sure to have had, since they went over a link that has carried its own requests.
func (u *unfenced) repeat(g *Grant) (sure tallylog.Gap) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, r := range u.suspects(g) {
		r.repeated = append(r.repeated, g.consumer.Group)
		g.dispute()
		if r.link.carries(g.consumer) {
			sure = spanning(sure, r.offsets())
		}
	}
	return sure
}
