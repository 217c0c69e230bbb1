package sim

import (
	"errors"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/survey"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

const rescueEvery = time.Second

// disaster wipes, once a run, every voter's disk, and some or all stores', but those of f+1 sound brokers. That is the most
// that a recovery can make up for with no loss, so every promise must still hold.
func disaster(r *run, lasts time.Duration) string {
	// Gaps in the survivors' history could be filled only from the lost disks.
	survivors := slices.DeleteFunc(slices.Clone(r.brokers), func(b *brokerNode) bool {
		return b.character != sound || !b.alive() || b.broker.Status().MissingBlocks > 0 || b.broker.Status().DiskLow
	})
	keep := r.keys.Cluster.Witnesses()
	if r.result.Fired["disaster"] > 0 || len(survivors) < keep {
		return ""
	}
	r.rand.Shuffle(len(survivors), func(i, j int) { survivors[i], survivors[j] = survivors[j], survivors[i] })
	survivors = survivors[:keep]
	var names []string
	for _, b := range survivors {
		names = append(names, b.Address)
	}
	lost := slices.DeleteFunc(slices.Clone(r.brokers), func(b *brokerNode) bool { return slices.Contains(survivors, b) })
	// Liars may keep their disks, so that a plan names them as whole, and then never show their locks.
	refusing := r.rand.IntN(4) == 0
	wipe := func() {
		for _, b := range lost {
			if b.character == lying {
				b.sealing = pick(r.rand, sealLies)
			}
			if b.silent = refusing && b.character == lying; b.silent {
				continue
			}
			b.diskReplaced = true
			for _, s := range append(some(r.rand, b.servers()[1:], pick(r.rand, []float64{0.3, 1})), b.server) {
				s.wipe(between(r.rand, time.Millisecond, lasts))
			}
		}
	}
	switch {
	case len(r.plan.liars()) > 0 && r.rand.IntN(2) == 0:
		r.afterPrivateLock(survivors, wipe)
	case r.rand.IntN(3) == 0:
		wipe()
	default:
		r.afterPrivateDecision(lost, survivors[1:], wipe)
	}
	(&rescuer{run: r, admin: r.steadyClient("rescuer", r.keys.Credential(r.voters()[0], identity.Admin)), survivors: survivors}).watch()
	return "all but " + strings.Join(names, " ")
}

// afterPrivateDecision acts once a block is decided that only some brokers know to be so. Those
// that are cut off do not even lock it.
func (r *run) afterPrivateDecision(knowing, cutOff []*brokerNode, act func()) {
	w := r.witness
	w.losing, w.spared = map[wire.Vote_Kind]bool{agree.Accept: true}, 0
	for _, b := range knowing {
		w.spared |= 1 << b.id
	}
	for _, b := range cutOff {
		r.Partition(b.Machine)
	}
	once := sync.OnceFunc(func() {
		w.losing = nil
		act()
		r.Heal()
	})
	w.onDecision = once
	r.undoAfter(time.Second, once)
}

// rescuer plays the admins, who plan, sign and apply a recovery whenever the cluster stands still.
type rescuer struct {
	run       *run
	admin     *client.Client
	survivors []*brokerNode
	without   []wire.Seat // liars that held up an earlier plan
	signed    []*recovery.Plan
	records   []*wire.SignedRecovery // the last of those, as each signer keeps it
	stalled   int                    // plans since the last block, each of which gets longer
}

func (s *rescuer) watch() {
	r := s.run
	height, executed := r.witness.height, s.executed()
	s.admin.Loop.After(rescueEvery*time.Duration(1+min(s.stalled, 4)), func() {
		_ = s.admin.Trust.Follow(r.exported.Chain().Links()...) // it may know more
		s.reopen()
		switch {
		case r.witness.abstaining != 0: // blocks are only slow
			s.watch()
		case r.witness.height == height || s.executed() == executed || s.anySealed():
			survey.Gather(s.admin, s.records, 4*rescueEvery, s.planned, s.without...)
		case len(s.signed) > 0 && !r.calm:
			s.stalled = 0
			s.deliver(pick(r.rand, s.signed)) // anyone who has seen a plan can replay it
		default:
			s.stalled = 0
			s.watch()
		}
	})
}

// reopen proposes that, for as long as a recovery has the cluster closed.
func (s *rescuer) reopen() {
	r := s.run
	if !slices.ContainsFunc(s.statuses(), (*wire.BrokerStatus).GetRetentionPaused) {
		return
	}
	if r.addAdmins(); identity.RetentionPaused(r.exported.Cluster()) {
		next := r.nextConfig()
		next.Settings.ReopenedIn = r.exported.Cluster().Era().Serial
		proposeAmong(pick(r.rand, r.admins), r.admins, &wire.Propose{Next: next})
		r.result.Fired["reopen"]++
	}
}

func (s *rescuer) statuses() (all []*wire.BrokerStatus) {
	for _, b := range s.run.brokers {
		if b.alive() && b.broker != nil && b.character.honest() {
			all = append(all, b.broker.Status())
		}
	}
	return all
}

func (s *rescuer) executed() (highest uint64) {
	for _, status := range s.statuses() {
		highest = max(highest, status.GetExecuted())
	}
	return highest
}

// anySealed reports whether a broker waits for a plan that the others did not take.
func (s *rescuer) anySealed() bool {
	return slices.ContainsFunc(s.run.brokers, func(b *brokerNode) bool {
		return b.alive() && b.broker != nil && b.broker.Status().GetSealed() && s.run.witness.recovered < recovery.SerialOf(b.pledged())
	})
}

func (b *brokerNode) pledged() *wire.SignedRecovery {
	var pledge wire.Pledge
	if folder, err := b.open(mountCopy(b.Disk.Snapshot())); err == nil {
		encoded, _ := folder.Votes.Pledge() // it then has none
		_ = wire.Decode(encoded, &pledge)
	}
	return pledge.GetPlan()
}

func (s *rescuer) planned(plan *recovery.Plan, _ []error, err error) {
	r := s.run
	s.handOutGatheredKeys()
	if err == nil && plan.Needed() && r.upgrade.installEverywhere() {
		err = errors.New("earlier releases have no eras")
	}
	if err != nil || !plan.Needed() || len(plan.Searching()) > 0 || !s.hasSurvivors(plan) {
		s.watch()
		return
	}
	for _, b := range r.brokers {
		if liar := b.id; !b.character.honest() && !slices.Contains(s.without, liar) && plan.Accounts[liar] != nil && len(plan.Awaiting(liar)) > 0 {
			r.result.Fired["recovery-without"]++
			s.without = append(s.without, liar)
			survey.Gather(s.admin, s.records, 4*rescueEvery, s.planned, s.without...)
			return
		}
	}
	// The worst case is that the signers' clocks are as far ahead as the brokers'.
	now := s.admin.Loop.Wall()
	if plan.Made().After(now) {
		now = plan.Made()
	}
	for _, member := range r.voters()[:r.keys.Cluster.Quorum()] {
		if err := plan.Sign(r.keys.Credential(member, identity.Admin), now, s.records...); err != nil {
			r.violate(StaysUp, "signing a recovery plan: %v", err)
		}
	}
	for _, b := range r.brokers {
		b.leftOut = slices.Contains(plan.Unheard(), b.id)
	}
	s.handOutClusterFile()
	r.result.Fired["recovery-plan"]++
	r.log.Warn("recovering", "height", plan.Statement.GetHeight(), "marked", plan.Marked(), "unheard", plan.Unheard(), "gives_up", plan.Statement.GetGiveUp())
	s.signed, s.records, s.stalled = append(s.signed, plan), []*wire.SignedRecovery{plan.Signed(now)}, s.stalled+1
	name := proof.Sum(proof.KindPlan, wire.Encode(plan.Statement))
	r.witness.planned(name[:], plan.Statement.GetSerial())
	r.showLateVotes()
	s.admin.Loop.After(between(r.rand, r.plan.latency.Min, 4*r.plan.latency.Max), func() { s.deliver(plan) })
}

// hasSurvivors reports whether a plan has heard every survivor, and has each as whole unless it is a newcomer.
func (s *rescuer) hasSurvivors(plan *recovery.Plan) bool {
	return !slices.ContainsFunc(s.survivors, func(b *brokerNode) bool {
		account := plan.Accounts[b.id]
		return account == nil || !account.GetWhole() && !b.isNewcomer()
	})
}

// isNewcomer reports whether a broker's log still waits to be enrolled, and the broker has cast no vote. Such a one
// is rightly marked once its peers have lost their logs. It is in no block's quorum, so nothing is lost with it.
func (b *brokerNode) isNewcomer() bool {
	if b.run.witness.voters&(1<<b.id) != 0 {
		return false
	}
	folder, err := b.open(mountCopy(b.Disk.Snapshot()))
	if err != nil {
		return false
	}
	enrolment, err := folder.Votes.Enrolment()
	return err == nil && enrolment.Pending
}

// handOutGatheredKeys plays tallylog recover cluster-file. Operators then start their brokers with keys that no export may ever show.
func (s *rescuer) handOutGatheredKeys() {
	r, gathered := s.run, s.admin.Trust.Chain()
	needed := slices.ContainsFunc(s.statuses(), func(b *wire.BrokerStatus) bool { return b.MustRejoin || b.Sealed })
	if later, _ := gathered.Outranks(r.exported.Chain()); needed && later && rekeyed(r.exported.Cluster(), gathered.Cluster()) > 0 {
		_ = r.exported.Follow(gathered.Links()...) // Gather has checked them
		r.result.Fired["recovery-cluster-file"]++
	}
}

// handOutClusterFile restarts with the newest file each broker whose own has no survivor's address.
func (s *rescuer) handOutClusterFile() {
	for _, b := range s.run.brokers {
		known := func(survivor *brokerNode) bool { return b.cluster.Member(survivor.member).Address == survivor.Address }
		if current := s.run.exported.Cluster(); len(s.survivors) > 0 && !slices.ContainsFunc(s.survivors, known) && b.notary.InForce(current) {
			b.takeFile()
			b.kill()
		}
	}
}

func (s *rescuer) deliver(plan *recovery.Plan) {
	survey.Deliver(s.admin, plan, 4*rescueEvery, func([]error) { s.watch() })
}

// lateVotes is WRITEs that never reached the survivors of a disaster. The liars have them, and
// show them once a plan is made, so that a block is decided of which the plan knows nothing.
type lateVotes struct {
	survivors brokerSet
	writes    []*wire.Signed
	// oneShort runs when a block lacks one ACCEPT. No more is held back once it is nil.
	oneShort func()
}

// afterPrivateLock acts once all but the survivors have accepted a block.
func (r *run) afterPrivateLock(survivors []*brokerNode, act func()) {
	late := &r.witness.late
	for _, b := range survivors {
		late.survivors |= 1 << b.id
	}
	late.oneShort = sync.OnceFunc(func() {
		late.oneShort = nil
		act()
	})
	r.undoAfter(time.Second, late.oneShort)
}

// holdsBack reports whether a vote is to be kept from the survivors.
func (w *witness) holdsBack(m *wire.Agreement) bool {
	claim, err := agree.ReadClaim(m.GetVote())
	if w.late.oneShort == nil || err != nil {
		return false
	}
	if claim.Kind == agree.Accept && (w.accepts[claim]|w.hostile).size() == w.quorum()-1 {
		w.run.After(0, w.late.oneShort)
	}
	if claim.Kind != agree.Write || len(m.GetBlock()) > 0 {
		return false
	}
	w.late.writes = append(w.late.writes, m.GetVote())
	return true
}

// showLateVotes has the liars send all that was held back to one survivor.
func (r *run) showLateVotes() {
	w := r.witness
	for _, link := range slices.Backward(w.hostileLinks) {
		if len(w.late.writes) > 0 && int(link.Peer().Member) == bits.TrailingZeros64(uint64(w.late.survivors)) {
			for _, vote := range w.late.writes {
				transport.Send(link, &wire.OrderFrame{Content: &wire.OrderFrame_Agreement{Agreement: &wire.Agreement{Vote: vote}}})
			}
			r.result.Fired["late-votes"]++
			break
		}
	}
	w.late.writes = nil
}
