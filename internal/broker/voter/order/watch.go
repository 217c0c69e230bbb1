package order

import (
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/voter/order/pace"
	"github.com/tallyway/tallylog/internal/broker/voter/order/timing"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// requestBudget bounds the bytes of large and backlogged requests forwarded a second. Each member has an
	// equal part, and a request counts as leastRequestCost at least, for its signature.
	requestBudget    = 1 << 20
	leastRequestCost = 256
)

// budget returns what is left for forwarding one member's requests, or all participants'.
func (o *Order) budget(member wire.MemberID) *rate.Limiter {
	if o.state.Cluster().Participant(member) {
		member = wire.NoMember
	}
	return o.budgets.OrNew(member, func() *rate.Limiter {
		return rate.NewLimiter(requestBudget/rate.Limit(o.state.Cluster().Roster().Size()), control.MaxRequestBytes)
	})
}

func (o *Order) tendWatch() {
	w, now := &o.watch, o.clock.now()
	if w.Tick(now); !o.voting || !o.isSeated() || o.isFarBehind() {
		w.Restart(now)
		return
	}
	if o.core.Leader() == o.self {
		return
	}
	if w.WantsSample(now) {
		o.probe()
	}
	// The leader is not to blame while there is no quorum. Liars may deny that they vote,
	// but a block that passes the sample over proves one.
	if !o.quorumSaysItVotes() && !w.PassedOver() {
		w.Hold(now)
		return
	}
	o.complain(w.JudgeBulk())
	share, complaint := w.JudgeSample(o.delays(), o.position())
	if share {
		o.sendDue(agree.Everyone, w.Due())
	}
	o.complain(complaint)
	for _, p := range o.voters {
		if !o.core.Complained() && o.isVoting(p) && o.core.MaySitOut(p.id, p.excused) {
			o.complain(w.JudgeSitOut(o.delays(), o.position(), p.id))
		}
	}
	o.complain(w.JudgeWindow(o.delays(), o.position().Gap, o.succession.Strict(o.core.Stage().Term)))
}

func (o *Order) position() timing.Position {
	leader, least := o.peers[o.core.Leader()], pace.Conditions{Stores: o.state.Cluster().FewestStores(), Fed: o.audience.Size()}.Least()
	return timing.Position{
		Height: o.height(), PeersHeight: o.peersHeight(), Leads: leader.id == o.self, Behind: o.isBehind(),
		Dropped: leader.dropped, Gap: max(least, pace.MinGap, o.rhythm.beating(o.cfg.Loop.Now())),
		Silence: o.clock.now() - max(leader.heard, o.ticker.busySince), // while all was idle, nothing called for an answer
	}
}

func (o *Order) probe() {
	w, now, waiting := &o.watch, o.clock.now(), 0
	due := o.pool.DueWithin(o.state, func(r *identity.Request) bool {
		size := len(r.Signed.GetBody()) + len(r.Signed.GetCertificate())
		waiting += size
		return o.budget(r.Peer.Member).AllowN(o.cfg.Loop.Now(), max(size, leastRequestCost))
	})
	w.NoteBulk(now, waiting)
	o.gaugeLinks()
	if due != nil {
		w.Begin(now, due, o.sendDue(o.core.Leader(), due))
	}
}

// sendDue returns the bytes of the evidence. Only the leader has a use for the backlog.
func (o *Order) sendDue(to wire.Seat, due *control.Due) int {
	evidence := &wire.OrderDue{}
	for _, r := range due.Reports {
		evidence.Reports = append(evidence.Reports, r.Signed)
	}
	for _, r := range due.Requests {
		evidence.Requests = append(evidence.Requests, r.Signed)
	}
	if to == o.core.Leader() {
		for _, r := range due.Backlog {
			evidence.Backlog = append(evidence.Backlog, r.Signed)
		}
	}
	size := proto.Size(evidence)
	o.send(to, &wire.OrderFrame{Content: &wire.OrderFrame_Due{Due: evidence}})
	return size
}

// seatsThatVote returns those whose brokers say that they vote, or else all the others.
func (o *Order) seatsThatVote(voting bool) []wire.Seat {
	seats := make([]wire.Seat, 0, len(o.peers))
	for _, p := range o.peers {
		if o.isVoting(p) == voting {
			seats = append(seats, p.id)
		}
	}
	return seats
}

func (o *Order) complain(c timing.Complaint) {
	if c == "" || o.core.Complained() {
		return
	}
	o.cfg.Log.Info("complaining of the leader", "leader", o.core.Leader(), "term", o.core.Stage().Term, "because", string(c))
	o.watch.Complained(o.clock.now(), c)
	o.core.Complain()
}
