package order

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/pace"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

// rhythm is this broker's side of the cluster's beat. Pongs carry each broker's clock and wish.
type rhythm struct {
	began    time.Time
	ahead    time.Duration // the common clock, of this broker's uptime
	wish     time.Duration
	shown    atomic.Pointer[agreedBeat]
	reported time.Time // when it last reported on a beat
	cue      pace.Cue
}

type agreedBeat struct {
	tempo.Beat
	free bool
}

// Beat returns the cluster's, and whether blocks go free of it, so that this broker does not report on it.
func (o *Order) Beat() (beat tempo.Beat, free bool) {
	shown := o.rhythm.shown.Load()
	return shown.Beat, shown.free
}

func (r *rhythm) length() time.Duration { return r.shown.Load().Length }

// tune follows the peers' last pongs.
func (r *rhythm) tune(voters []*peer, live func(*peer) bool, faulty int, c pace.Conditions, streams tempo.Load) {
	needed, free := c.Needed(streams)
	r.wish = tempo.Wish(r.length(), needed)
	var readings []tempo.Reading
	var wishes []time.Duration
	for _, p := range voters {
		if p.link != nil && p.link.wish != 0 && live(p) {
			readings, wishes = append(readings, p.link.clock), append(wishes, tempo.Bounded(p.link.wish))
		} else {
			wishes = append(wishes, r.wish)
		}
	}
	r.ahead = tempo.Midpoint(r.ahead, readings, len(voters), faulty)
	r.show(quorum.Median(wishes), free)
}

func (r *rhythm) show(length time.Duration, free bool) {
	r.shown.Store(&agreedBeat{tempo.Beat{Length: length, Zero: r.began.Add(-r.ahead)}, free})
}

// takeRhythm follows the timing of a pong.
func (l *link) takeRhythm(pong *wire.OrderPong) {
	least := time.Duration(pong.GetClock()) - l.order.uptime()
	l.clock, l.wish = tempo.Reading{Least: least, Most: least + l.delays.RoundTrip()}, time.Duration(pong.GetWish())
}

// beating returns the length of the beat if this broker reports on it, or zero.
func (r *rhythm) beating(now time.Time) time.Duration {
	if length := r.length(); now.Sub(r.reported) < 2*length {
		return length
	}
	return 0
}

// hear notes that a broker's report is on a beat. Only a leader is sure to get them all, and only its cue matters.
func (r *rhythm) hear(now time.Duration, from *peer, beat time.Duration, voters []*peer, need int) {
	from.beat = beat
	beats := make([]time.Duration, len(voters))
	for i, p := range voters {
		beats[i] = p.beat
	}
	r.cue.Hear(now, quorum.Reached(need, beats))
}

// cued reports whether the leader may propose now, given the step of the schedule that it would wait for if there were no beat.
func (o *Order) cued(step time.Duration, ahead bool) bool {
	short := func() ([]wire.StreamID, bool) { return shortStreams(o.state, o.pool, o.voters) }
	turn, wait := o.rhythm.cue.Turn(o.clock.now(), o.rhythm.shown.Load().Beat, short)
	if wait > 0 {
		o.paceAlarm.Within(wait)
	}
	switch turn {
	case pace.OnBeat:
		return o.reached(o.pace.Vote)
	case pace.OffBeat:
		return o.reached(step) && o.pool.HasBundles(o.state)
	case pace.Free:
		return o.reached(step) && (ahead || !o.awaitsReports())
	}
	return false
}

// shortStreams returns those with a bundle that f+1 brokers have reported, and no quorum has. They are in order, and come with whether more than f members own them.
func shortStreams(state *control.State, pool *control.Pool, voters []*peer) (short []wire.StreamID, many bool) {
	cluster, ends := state.Cluster(), map[wire.StreamID][]uint64{}
	for _, p := range voters {
		if r := pool.Report(p.id); r != nil {
			for _, h := range pool.Unproposed(state.Streams().Unordered(r.Body.GetHoldings())) {
				id := wire.StreamID(h.GetStream())
				ends[id] = append(ends[id], h.GetFirst()+uint64(len(h.GetHashes())/proof.Size))
			}
		}
	}
	var members []wire.MemberID
	for s := range state.Streams().All() {
		if quorum.Reached(cluster.Witnesses(), ends[s.ID]) > quorum.Reached(cluster.Quorum(), ends[s.ID]) {
			if short = append(short, s.ID); !slices.Contains(members, s.Member) {
				members = append(members, s.Member)
			}
		}
	}
	return short, len(members) > cluster.Faulty()
}
