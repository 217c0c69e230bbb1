package order

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order/pace"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

// rhythm is this broker's side of the cluster's beat. Pongs carry each broker's clock and wish.
type rhythm struct {
	ahead    time.Duration // the common clock, of this broker's uptime
	wish     time.Duration
	shown    atomic.Pointer[agreedBeat]
	reported time.Time // when it last reported on a beat
	cue      pace.Cue
}

type agreedBeat struct {
	tempo.Beat
	apart bool
}

// Beat returns the cluster's, and whether the brokers are at different sites. Bundles then reach them at different times, so none reports on the beat.
func (o *Order) Beat() (beat tempo.Beat, apart bool) {
	shown := o.rhythm.shown.Load()
	return shown.Beat, shown.apart
}

func (r *rhythm) length() time.Duration { return r.shown.Load().Length }

// tune follows the peers' last pongs.
func (o *Order) tune() {
	r, c := &o.rhythm, o.conditions()
	var load tempo.Load
	if o.cfg.Load != nil {
		load = o.cfg.Load()
	}
	r.wish = tempo.Wish(r.length(), c.Needed(load))
	if tempo.XBeat > 0 && load.Producers > 0 {
		r.wish = time.Duration(tempo.XBeat * 1e6)
	}
	var readings []tempo.Reading
	var wishes []time.Duration
	for _, p := range o.voters {
		if p.link != nil && p.link.wish != 0 && o.isLive(p) {
			readings, wishes = append(readings, p.link.clock), append(wishes, tempo.Bounded(p.link.wish))
		} else {
			wishes = append(wishes, r.wish)
		}
	}
	r.ahead = tempo.Midpoint(r.ahead, readings, len(o.voters), o.state.Cluster().Faulty())
	r.shown.Store(&agreedBeat{tempo.Beat{Length: quorum.Median(wishes), Zero: o.time.began.Add(-r.ahead)}, c.Distance > pace.FarApart})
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

// cued reports whether the leader may propose now, given whether it could if there were no beat.
func (o *Order) cued(paced func() bool) bool {
	beats := make([]time.Duration, len(o.voters))
	for i, p := range o.voters {
		beats[i] = p.beat
	}
	turn, wait := o.rhythm.cue.Turn(o.clock.now(), o.rhythm.length(), quorum.Reached(o.state.Cluster().Quorum(), beats), o.shortStreams)
	if wait > 0 {
		o.paceAlarm.Within(wait)
	}
	switch turn {
	case pace.OnBeat:
		return o.reached(o.pace.Vote)
	case pace.OffBeat:
		return tempo.XHalf > 0 && o.reached(o.pace.Propose) && o.pool.HasBundles(o.state)
	case pace.Free:
		return paced()
	}
	return false
}

// shortStreams returns those with a bundle that f+1 brokers have reported, and no quorum has. They are in order, and come with whether more than f members own them.
func (o *Order) shortStreams() (short []wire.StreamID, many bool) {
	cluster, ends := o.state.Cluster(), map[wire.StreamID][]uint64{}
	for _, p := range o.voters {
		if r := o.pool.Report(p.id); r != nil {
			for _, h := range o.pool.Unproposed(o.state.Streams().Unordered(r.Body.GetHoldings())) {
				id := wire.StreamID(h.GetStream())
				ends[id] = append(ends[id], h.GetFirst()+uint64(len(h.GetHashes())/proof.Size))
			}
		}
	}
	var members []wire.MemberID
	for s := range o.state.Streams().All() {
		if quorum.Reached(cluster.Witnesses(), ends[s.ID]) > quorum.Reached(cluster.Quorum(), ends[s.ID]) {
			if short = append(short, s.ID); !slices.Contains(members, s.Member) {
				members = append(members, s.Member)
			}
		}
	}
	return short, len(members) > cluster.Faulty()
}
