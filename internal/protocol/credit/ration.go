package credit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/trial"
)

// A window keeps appends to what brokers can execute, but delivery can be the scarcer: liars take appends and
// serve nothing. Appends would then take the servers' time from delivery, and the backlog would take the rest.
// So a broker that keeps a group waiting rations appends to what the group gets.
// See journal/decisions/appends-give-way.md.

const (
	// Lanes that are on time may grow by so much. So late ones count once they have a ninth of the load.
	headroom = 1.125
	// A ration leaves room to work off a backlog in clearIn, but no group gets more than mostGain times what is appended for it.
	clearIn, mostGain = 8 * time.Second, 2
	// While groups' backlog is of less than levelWithin, nothing cuts a ration, and it grows by so much. Their
	// commits then vary only with what is appended, and a broker on a slow machine always has a queue.
	levelWithin, levelGrowth = 500 * time.Millisecond, 1.15
	// One review cuts no deeper than this, since commits come in bursts. A ration that has grown too far gets an early cut.
	deepestCut, earlyCut = 0.7, 0.93
	// Events cost less to send from a backlog than to append and send, so only this part of what groups got goes back at once.
	regained = 0.9
	// A ration grows by creep at each review, and by easing times the square of those in a row that find all keeping up.
	creep, easing = 0.01, 0.002
	// Groups keep up while they commit this part of what is appended. One that is neither level nor
	// kept waiting at any of so many reviews is slow by itself.
	keepingUp, slowAfter = 0.96, 15
	// A ration ends once it is so many times what is used, and all have kept up at so many reviews.
	unusedAt, endsAfter = 1.5, 5
	// MinRation is what a relay may always send in a second.
	MinRation = 32 << 10
	// Trails is stated by a trailing broker that has no ration. It cannot tell how groups fare, and is no source for them.
	Trails = -1
)

// Flow sums up some of the groups' lanes. Rates are of events in a second.
type Flow struct{ appended, committed, backlog float64 }

// Add takes one lane. Its backlog leaves out what may only be waiting for the next commit.
func (f *Flow) Add(appended, committed, backlog float64) {
	f.appended, f.committed, f.backlog = f.appended+appended, f.committed+committed, f.backlog+backlog
}

// due returns the appends that the lanes can carry.
func (f Flow) due() float64 {
	if trial.Deep {
		return max(f.committed-f.backlog/clearIn.Seconds(), f.committed/8)
	}
	return max(f.committed-f.backlog/clearIn.Seconds(), f.committed/mostGain)
}

// Supply is what a broker has lately seen of appends and delivery.
type Supply struct {
	Appended float64 // events in a second, to all topics
	// All is every lane of the groups that have workers. Late is those of the groups that this broker
	// keeps waiting, if they are late, by their owners' members.
	All  Flow
	Late []Flow
	// Queued is set while new events queue at this broker, which shows a shortage seconds before commits do.
	Queued bool
}

// due counts no member for more than the (f+1)-th, so that no f can bring a ration about.
func (s *Supply) due(faulty int) float64 {
	excesses := make([]float64, max(len(s.Late), faulty+1))
	for i, late := range s.Late {
		excesses[i] = max(headroom*late.appended-late.due(), 0)
	}
	due, most := headroom*s.Appended, quorum.Reached(faulty+1, excesses)
	for _, excess := range excesses {
		due -= min(excess, most)
	}
	return due
}

// Ration is the rate of appends that one broker allows. The zero value has no limit.
type Ration struct {
	events float64 // in a second, or 0
	// Reviews since groups were level or kept waiting, and since all have kept up.
	behind, calm int
}

// Review is for about once a second. No ration begins while the late lanes gain, however slowly.
func (r *Ration) Review(s *Supply, faulty int) {
	if r.events > 0 && s.All.backlog < levelWithin.Seconds()*s.All.appended {
		r.behind, r.calm, r.events = 0, r.calm+1, r.events*levelGrowth
		r.endIfUnused(s)
		return
	}
	losing := quorum.Count(s.Late, func(late Flow) bool { return late.committed < late.appended })
	if due := s.due(faulty); due < s.Appended && (r.events > 0 || losing > faulty) {
		// Appends come in bursts after a wait, and one of those must not raise the ration.
		*r = Ration{events: max(due, deepestCut*min(s.Appended, cmp.Or(r.events, s.Appended)))}
		return
	} else if r.events == 0 {
		return
	}
	if r.behind, r.calm = r.behind+1, r.calm+1; s.All.backlog < s.All.appended {
		r.behind = 0
	}
	blameless := r.behind <= slowAfter
	if s.Queued || r.behind > 0 && blameless && s.All.committed < keepingUp*s.All.appended {
		r.calm = 0
	}
	if s.Queued && blameless && s.Appended > 0 && s.All.committed < s.All.appended {
		r.events = min(r.events, s.Appended*min(max(s.All.committed/s.All.appended, deepestCut), earlyCut))
		return
	}
	r.events *= 1 + creep + easing*float64(r.calm*r.calm)
	if s.All.appended > 0 { // what a backlog no longer needs goes back at once
		r.events = max(r.events, regained*s.Appended*min(s.All.due()/s.All.appended, mostGain))
	}
	r.endIfUnused(s)
}

func (r *Ration) endIfUnused(s *Supply) {
	if r.calm >= endsAfter && r.events > unusedAt*s.Appended {
		r.events = 0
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
		demands[f.member] = append(demands[f.member], headroom*f.lasting.Mean)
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
