package intake

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
)

// A pull of what a relay is still sending crosses this member's links twice, and makes the next
// bundle later still. So the broker measures how late relays are, whether or not it has pulled
// meanwhile, and waits for as long as that shows its own links to be behind.

// maxPatience ends the wait however slow the links are.
const maxPatience = 8 * time.Second

// trail follows how long one relay takes to bring the bundles that other members have.
type trail struct {
	number uint64    // of the bundle that is being timed
	since  time.Time // zero unless one is
	lag    time.Duration
	until  time.Time // when lag is out of date
}

// lacks times a bundle, unless an earlier one is being timed.
func (t *trail) lacks(number uint64, now time.Time) {
	if t.since.IsZero() {
		t.number, t.since = number, now
	}
}

// brought notes the relay's next bundle. Only that counts, so a dead relay never looks late.
func (t *trail) brought(number uint64, now time.Time) {
	if t.since.IsZero() {
		return
	}
	if waited := now.Sub(t.since); number >= t.number || waited > t.lagAt(now) {
		t.lag, t.until = waited, now.Add(max(2*waited, maxGrace))
	}
	if number >= t.number {
		t.since = time.Time{}
	}
}

func (t *trail) lagAt(now time.Time) time.Duration {
	if now.After(t.until) {
		return 0
	}
	return t.lag
}

// lag returns how late the relays of over f members are, at most of the stores. So liars
// cannot raise it past an honest relay's, and one bad store does not, since the rest can pull.
func (rs *relays) lag() time.Duration {
	cluster, now := rs.cfg.Trust.Cluster(), rs.cfg.Loop.Now()
	members, stores := make([]time.Duration, cluster.Seats()), make([]time.Duration, len(rs.stores.connected))
	for _, r := range rs.conns {
		lag := r.trail.lagAt(now)
		if seat, votes := cluster.SeatOf(r.member); votes {
			members[seat] = max(members[seat], lag)
		}
		if i := slices.Index(rs.stores.connected, r.store); i >= 0 {
			stores[i] = max(stores[i], lag)
		}
	}
	most := min(len(cluster.Stores(rs.cfg.Self))/2+1, len(stores))
	return min(quorum.Reached(cluster.Witnesses(), members), quorum.Reached(most, stores))
}

// reviewPatience takes the time of a pull for a sign too, which serves while few members send.
func (in *Intake) reviewPatience() {
	in.puller.queueing = in.relays.lag()
	in.backlog.late.patience = min(2*max(in.puller.queueing, in.puller.lag()), maxPatience)
}
