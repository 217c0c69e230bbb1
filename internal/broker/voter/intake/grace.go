package intake

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/credit"
)

// maxGrace ends the wait for a relay that sends anything but the bundle.
const maxGrace = time.Second

// graces are how long a connected relay has to bring a bundle that is ordered, or that f+1 peers report.
// The two slowest brokers often have it in transit, and a pull would add to their load.
type graces struct{ ordered, reported time.Duration }

// graces are longer without stores, since pulls then share a link with votes.
func (cfg *Config) graces() graces {
	if cfg.split() {
		return graces{4 * time.Millisecond, 4 * time.Millisecond}
	}
	return graces{10 * time.Millisecond, credit.Silence}
}

// lateness knows the relays that have yet to bring bundles which other members have.
type lateness struct {
	cfg     *Config
	ordered map[*relayConn][]*want // that each owes, oldest first
	gaps    map[wire.StreamID]owing
	// patience is how long any relay is waited for, since this member's own links are that slow.
	patience func() time.Duration
}

// owing is a relay that may still bring an unordered bundle.
type owing struct {
	relay *relayConn
	ref   batch.Ref
	since time.Time
}

func newLateness(cfg *Config, patience func() time.Duration) *lateness {
	return &lateness{cfg: cfg, patience: patience, ordered: map[*relayConn][]*want{}, gaps: map[wire.StreamID]owing{}}
}

func (l *lateness) expect(w *want, from *relayConn) {
	w.relay = from
	from.trail.lacks(w.ref.Number, w.since)
	l.ordered[from] = append(l.ordered[from], w)
}

func (l *lateness) stopExpecting(w *want) {
	owed := l.ordered[w.relay]
	if i := slices.Index(owed, w); len(owed) > 1 {
		l.ordered[w.relay] = slices.Delete(owed, i, i+1)
	} else {
		delete(l.ordered, w.relay)
	}
	w.relay = nil
}

// spread returns the members of the relays that were late by a time and still are, and the stores that they are at, in no order.
func (l *lateness) spread(by time.Time) (members []wire.MemberID, stores []*store) {
	add := func(r *relayConn, since time.Time) {
		if since.After(by) {
			return
		}
		if !slices.Contains(members, r.member) {
			members = append(members, r.member)
		}
		if !slices.Contains(stores, r.store) {
			stores = append(stores, r.store)
		}
	}
	for r, owed := range l.ordered {
		add(r, owed[0].since)
	}
	for _, o := range l.gaps {
		if o.relay.mayBring(o.ref) {
			add(o.relay, o.since)
		}
	}
	return members, stores
}

// crowded reports whether more than f members' bundles are about as late as one that has been lacking since a time.
// This broker's own links are then the likely cause, and pulls would fill them further. Liars can so add only
// one queue to an honest relay's lateness. It is false while most stores are on time, since they can pull for the rest.
func (l *lateness) crowded(since time.Time) bool {
	members, stores := l.spread(since.Add(credit.MaxQueueing))
	cluster := l.cfg.Trust.Cluster()
	return len(members) > cluster.Faulty() && 2*len(stores) > len(cluster.Stores(l.cfg.Self))
}

// wait returns when to look again at a bundle that has been lacking since a time, or zero to pull it. The relay may be nil.
func (l *lateness) wait(r *relayConn, since time.Time, grace time.Duration) time.Duration {
	now := l.cfg.Loop.Now()
	if wait := grace - now.Sub(since); wait > 0 {
		return wait
	}
	if r == nil {
		return 0
	}
	if wait := l.patience() - now.Sub(since); wait > 0 {
		return min(wait, tickEvery)
	}
	if now.Sub(r.heard) < credit.Silence && now.Sub(since) < maxGrace && l.crowded(since) {
		return l.cfg.graces().ordered
	}
	return 0
}
