package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// fault is one kind of trouble. It strikes for about the given time, and returns
// where, or "" if there was nothing to strike.
type fault struct {
	name   string
	strike func(r *run, lasts time.Duration) string
}

var faults = []fault{
	{"kill", onAnyNode(func(n *node, lasts time.Duration) { n.kill(); n.keepDown(lasts) })},
	{"power-loss", onAnyNode(func(n *node, lasts time.Duration) { n.PowerLoss(); n.keepDown(lasts) })},
	{"freeze", onAnyNode(freeze)},
	{"reset", onAnyNode(func(n *node, _ time.Duration) { n.Reset(n.run.rand.Float64()) })},
	{"slow-link", onAnyNode(func(n *node, lasts time.Duration) { swell(n.run, &n.Latency, lasts) })},
	{"clock-step", onAnyNode(func(n *node, _ time.Duration) { stepClock(n, time.Second) })},
	{"wrong-clocks", stepClocks},
	{"revoked-key", replayRevokedKey},
	{"partition", partition},
	{"one-way-cuts", cutOneWay},
	{"lost-votes", loseVotes},
	{"blackout", blackout},
	{"kill-leader", killLeader},
	{"reconfigure", reconfigure},
	{"stolen-keys", stealKeys},
	{"disaster", disaster},
	{"restock", restock},
	{"cut-store", cutStore},
	{"two-faced-relay", twoFacedRelay},
	{"lose-stores", onBroker(loseStores)},

	{"power-loss-mid-write", onServer(func(s *server, _ time.Duration) { s.Disk.PowerLossAt(1 + s.run.rand.IntN(12)) })},
	{"power-loss-after-vote", onBroker(func(b *brokerNode, _ time.Duration) { b.dieAfterVote = true })},
	{"resign", onBroker((*brokerNode).resign)},
	{"failed-sync", onServer((*server).failSync)},
	{"slow-disk", onServer((*server).slowDisk)},
	{"full-disk", onServer((*server).fillDisk)},

	{"wipe", onServer((*server).wipe, forgetful, twinned)},
	{"wipe-all", onBroker(wipeAll, forgetful)},
	{"rot", onServer((*server).rot, forgetful)},
	{"rot-events", onServer((*server).rotEvents, forgetful)},
	{"old-disk", onServer((*server).rollBack, forgetful, rolledBack, twinned)},
	{"wild-clock", onBroker(func(b *brokerNode, _ time.Duration) { stepClock(b.node, 24*time.Hour) }, forgetful, rolledBack, twinned, lying)},

	{"client-clock", onClient(func(n *node, _ time.Duration) { stepClock(n, 24*time.Hour) })},
	{"leave", onClient(leave)},
	{"zombie", onClient(zombie)},
}

// storm strikes with the plan's faults at random moments.
func (r *run) storm() {
	var strike func()
	strike = func() {
		if r.calm || r.Elapsed() >= r.plan.storm || len(r.plan.faults) == 0 {
			return
		}
		f, lasts := pick(r.rand, r.plan.faults), between(r.rand, 30*time.Millisecond, r.plan.longest)
		if where := f.strike(r, lasts); where != "" {
			r.result.Fired[f.name]++
			r.log.Warn("fault", "kind", f.name, "where", where, "lasts", lasts.Round(time.Millisecond))
		}
		r.After(time.Duration(r.rand.ExpFloat64()*float64(r.plan.faultGap)), strike)
	}
	r.After(between(r.rand, 100*time.Millisecond, time.Second), strike)
	r.runUntil(r.plan.storm, func() bool { return false })
	r.restartUnderLiar()
}

// undoAfter ends a fault when its time is up, or else when the storm ends.
func (r *run) undoAfter(lasts time.Duration, undo func()) {
	r.After(min(lasts, r.plan.storm-r.Elapsed()), undo)
}

func (r *run) endFaults() {
	r.calm = true
	r.Latency.Rare, r.Scheduling.Rare, r.Work.Rare = 0, 0, 0
	for _, s := range r.servers() {
		s.Disk.PowerLossAt(0)
		s.Disk.FailSyncAt(0)
		s.of.dieAfterVote = false
	}
}

func (r *run) nodes() []*node {
	nodes := slices.Clone(r.clients)
	for _, s := range r.servers() {
		nodes = append(nodes, s.node)
	}
	return nodes
}

// onBroker strikes a broker with one of the given characters, or with none given, any.
func onBroker(strike func(*brokerNode, time.Duration), characters ...character) func(*run, time.Duration) string {
	voter := func(b *brokerNode) *server { return b.server }
	return aim(voter, func(s *server, lasts time.Duration) { strike(s.of, lasts) }, characters)
}

// onServer is onBroker for the voter or one of its stores.
func onServer(strike func(*server, time.Duration), characters ...character) func(*run, time.Duration) string {
	return aim(func(b *brokerNode) *server { return pick(b.run.rand, append(b.servers(), b.server)) }, strike, characters)
}

func aim(at func(*brokerNode) *server, strike func(*server, time.Duration), characters []character) func(*run, time.Duration) string {
	return func(r *run, lasts time.Duration) string {
		fit := slices.DeleteFunc(slices.Clone(r.brokers), func(b *brokerNode) bool {
			return len(characters) > 0 && !slices.Contains(characters, b.character)
		})
		if len(fit) == 0 {
			return ""
		}
		s := at(pick(r.rand, fit))
		strike(s, lasts)
		return s.Address
	}
}

func onClient(strike func(*node, time.Duration)) func(*run, time.Duration) string {
	return func(r *run, lasts time.Duration) string {
		n := pick(r.rand, r.clients)
		strike(n, lasts)
		return n.Address
	}
}

func onAnyNode(strike func(*node, time.Duration)) func(*run, time.Duration) string {
	return func(r *run, lasts time.Duration) string {
		if r.rand.IntN(3) == 0 {
			return onClient(strike)(r, lasts)
		}
		return onServer(func(s *server, lasts time.Duration) { strike(s.node, lasts) })(r, lasts)
	}
}

func freeze(n *node, lasts time.Duration) {
	if n.alive() && !n.gone {
		frozen := n.process
		frozen.Freeze()
		n.run.undoAfter(lasts, func() {
			if !n.gone { // a death since then may be a freeze too
				frozen.Thaw()
			}
		})
	}
}

// zombie starts a client again while its frozen process is yet to wake.
func zombie(n *node, lasts time.Duration) {
	if old := n.process; n.alive() && !n.isRelay() {
		freeze(n, lasts)
		n.start()
		n.run.undoAfter(2*lasts, old.Kill)
	}
}

func leave(n *node, lasts time.Duration) {
	if n.alive() && n.leave != nil {
		n.process.Loop.Post(n.leave)
		n.keepDown(lasts)
	}
}

func swell(r *run, delay *time.Duration, lasts time.Duration) {
	extra := between(r.rand, 5*time.Millisecond, 500*time.Millisecond)
	*delay += extra
	r.undoAfter(lasts, func() { *delay -= extra })
}

// stepClock's error lasts through the calm.
func stepClock(n *node, most time.Duration) {
	n.Skew = between(n.run.rand, time.Millisecond, most) * pick(n.run.rand, []time.Duration{-1, 1})
}

func partition(r *run, lasts time.Duration) string {
	var side []*simhost.Machine
	var names []string
	for _, n := range some(r.rand, r.nodes(), pick(r.rand, []float64{0.2, 0.5})) {
		side, names = append(side, n.Machine), append(names, n.Address)
	}
	r.Heal()
	r.Partition(side...)
	r.undoAfter(lasts, r.Heal)
	return strings.Join(names, " ")
}

func cutOneWay(r *run, lasts time.Duration) string {
	var cuts []string
	for range 1 + r.rand.IntN(2*len(r.servers())) {
		from, to := pick(r.rand, r.nodes()), pick(r.rand, r.servers()).node
		if r.rand.IntN(2) == 0 {
			from, to = to, from
		}
		r.Cut(from.Machine, to.Machine)
		cuts = append(cuts, from.Address+">"+to.Address)
	}
	r.undoAfter(lasts, r.Heal)
	return strings.Join(cuts, " ")
}

// loseVotes leaves rounds half done, which is when agreement is hardest. A connection
// that stays open loses nothing, so this stands for very unlucky resets.
func loseVotes(r *run, lasts time.Duration) string {
	w, kind := r.witness, pick(r.rand, []wire.Vote_Kind{agree.Write, agree.Accept, agree.Accept, agree.Change, agree.Complaint})
	w.losing, w.spared = map[wire.Vote_Kind]bool{kind: true}, 0
	for _, b := range some(r.rand, r.brokers, pick(r.rand, []float64{0, 0.3})) {
		w.spared |= 1 << b.id
	}
	r.undoAfter(lasts, func() { w.losing = nil })
	return fmt.Sprintf("every %v but those to %b", kind, w.spared)
}

func blackout(r *run, lasts time.Duration) string {
	for _, s := range r.servers() {
		s.PowerLoss()
		s.keepDown(between(r.rand, time.Millisecond, lasts))
	}
	return "all voters and stores"
}

// loseStores leaves a voter running alone.
func loseStores(b *brokerNode, lasts time.Duration) {
	for _, s := range b.keptStores() {
		pick(b.run.rand, []func(){s.kill, s.PowerLoss})()
		s.keepDown(lasts)
	}
}

func wipeAll(b *brokerNode, lasts time.Duration) {
	for _, s := range b.servers() {
		s.wipe(between(b.run.rand, time.Millisecond, lasts))
	}
}

func (r *run) leader() *brokerNode { return r.brokers[r.keys.Cluster.Roster().Leader(r.witness.term)] }

func killLeader(r *run, lasts time.Duration) string {
	b := r.leader()
	b.kill()
	b.keepDown(lasts)
	return b.Address
}
