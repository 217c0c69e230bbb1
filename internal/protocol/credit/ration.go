package credit

import (
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
)

// A window keeps appends to what brokers can execute, but delivery can be the scarcer: liars take appends and
// serve nothing. Appends would then take the servers' time from delivery, and the backlog would take the rest.
// So brokers that keep a group waiting hold its backlog to a window of its own: appends get what the group
// handles, and a part of what its backlog is short of a target. See journal/decisions/window-on-the-backlog.md.

const (
	// A backlog settles at so many spans of delivery, which keeps sources busy, and nears that over clearIn spans.
	// With none, appends grow by the ratio of the two.
	target, clearIn = 0.75, 3
	// A group is believed at once when it handles more, and by this part at each review when it handles less.
	// The backlog answers for a dip, and would have run out by the time that a lower rate had been cut for it too.
	fading = 0.4
	// However deep a backlog is, lanes that are on time may grow by headroom, so late ones count once they have a ninth
	// of the load. Those keep one part in mostGain of what is handled of them.
	headroom, mostGain = 1.125, 8
	// A ration ends after so many reviews at which no group was kept waiting for half the target. Appends have then
	// nearly trebled, if they can. Any sooner, and producers' own backlog would bring the shortage back.
	endsAfter = 8
	// MinRation is what a relay may always send in a second.
	MinRation = 32 << 10
	// Trails is stated by a trailing broker that has no ration. It cannot tell how groups fare, and is no source for them.
	Trails = -1
)

// Flow is what became of some lanes in the last span, which is a few seconds. All are in events a second.
type Flow struct {
	Appended, Handled float64
	Backlog           float64 // that would clear it in a span
}

func (f *Flow) add(more Flow) {
	f.Appended, f.Handled, f.Backlog = f.Appended+more.Appended, f.Handled+more.Handled, f.Backlog+more.Backlog
}

// Supply is what one group has had in the last span.
type Supply struct {
	Group string
	// KeptWaiting says that servers are among the causes of its backlog. Otherwise no lane counts as late.
	KeptWaiting bool
	all, late   []Flow // by member
}

// Add takes one of a member's lanes.
func (s *Supply) Add(member wire.MemberID, lane Flow) {
	for len(s.all) <= int(member) {
		s.all, s.late = append(s.all, Flow{}), append(s.late, Flow{})
	}
	if s.all[member].add(lane); s.KeptWaiting && lane.Backlog > target/2*lane.Handled {
		s.late[member].add(lane)
	}
}

// trustedSum counts no member for more than the (f+1)-th, so that no f can raise it.
func trustedSum(members []Flow, faulty int, figure func(Flow) float64) (sum float64) {
	figures := make([]float64, len(members))
	for i, flow := range members {
		figures[i] = figure(flow)
	}
	most := max(quorum.Reached(faulty+1, figures), 0)
	for _, figure := range figures {
		sum += min(figure, most)
	}
	return sum
}

// Ration is the rate of appends that one broker allows. The zero value has no limit.
type Ration struct {
	events  float64            // in a second, or 0
	left    int                // reviews until it ends
	carried map[string]float64 // the appends that each group has lately kept up with
}

// Review is for about once a second. It takes the events a second that were appended to all topics in the last span.
// No ration begins while the late lanes gain, however slowly.
func (r *Ration) Review(appended float64, groups []*Supply, faulty int) {
	least, before := math.Inf(1), r.carried
	r.left, r.carried = max(r.left-1, 0), map[string]float64{}
	for _, s := range groups {
		carried := appended - trustedSum(s.all, faulty, func(f Flow) float64 { return f.Appended - f.Handled })
		was, known := before[s.Group]
		if !known { // as after a restart, when delivery begins later than appends
			was = appended
		}
		carried += (1 - fading) * max(was-carried, 0)
		backlog := trustedSum(s.all, faulty, func(f Flow) float64 { return max(f.Backlog, 0) })
		due := max(
			carried+(target*carried-backlog)/clearIn,
			headroom*appended-trustedSum(s.late, faulty, func(f Flow) float64 { return headroom*f.Appended - f.Handled/mostGain }),
		)
		losing := quorum.Count(s.late, func(f Flow) bool { return f.Handled < f.Appended })
		if losing > faulty && due < appended || r.events > 0 && s.KeptWaiting && backlog > target/2*carried {
			r.left = endsAfter
		}
		least, r.carried[s.Group] = min(least, due), carried
	}
	if r.events = max(least, 1); r.left == 0 || len(groups) == 0 {
		r.events, r.left = 0, 0
	}
}

// Events returns how many may be appended in a second, or 0 if there is no limit.
func (r *Ration) Events() float64 { return r.events }

// Limit takes the bytes a second that all streams together may bring, or 0 if there is no limit.
func (w *Window) Limit(bytes float64) { w.ration = bytes }

// splitRation shares it max-min fairly among members, and then among each one's streams. One that uses up its part asks for a little more.
func (w *Window) splitRation() {
	if w.ration == 0 {
		return
	}
	demands := map[wire.MemberID][]float64{}
	for _, f := range w.flights {
		demands[f.member] = append(demands[f.member], headroom*f.proven())
	}
	var members []float64
	for member := range w.loads.All() {
		var sum float64
		for _, demand := range slices.Sorted(slices.Values(demands[member])) { // a map's order would change the rounding
			sum += demand
		}
		members = append(members, sum)
	}
	level := fair.Level(w.ration, members)
	for member, l := range w.loads.All() {
		l.ration = fair.Level(level, demands[member])
	}
}

// Ration returns the bytes a second that each of a member's streams may bring, 0 if there is no limit, or Trails.
func (w *Window) Ration(member wire.MemberID) int64 {
	switch {
	case w.ration > 0:
		return max(int64(w.load(member).ration), MinRation)
	case w.Trailing():
		return Trails
	}
	return 0
}

// Rationed returns what a relay keeps to, given what each broker states: the most that a quorum allows, or 0 if there
// is no limit. One that trails or is away counts as the strictest. So f+1 that are poor sources suffice, in whichever way.
func Rationed(stated []int64, quorumSize int) int64 {
	const unlimited = math.MaxInt64
	allowed, strictest := slices.Clone(stated), int64(unlimited)
	for i, ration := range allowed {
		if ration == 0 {
			allowed[i] = unlimited
		} else if ration > 0 {
			strictest = min(strictest, ration)
		}
	}
	if ration := max(quorum.Reached(quorumSize, allowed), strictest); ration < unlimited {
		return max(ration, MinRation)
	}
	return 0
}
