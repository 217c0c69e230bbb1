package order_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// show has a liar send some brokers a message, in place of its next ping to each.
func (c *cluster) show(liar wire.Seat, m *wire.Agreement, to ...wire.Seat) {
	c.t.Helper()
	left, before := map[wire.Seat]bool{}, c.edit
	for _, id := range to {
		left[id] = true
	}
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if before(from, to, frame); from == liar && left[to] && frame.GetPing() != nil {
			frame.Content = &wire.OrderFrame_Agreement{Agreement: m}
			delete(left, to)
		}
	}
	c.await(time.Second, "the liar to send", func() bool { return len(left) == 0 })
	c.edit = before
}

// Brokers 0 and 1 lie, and one honest disk is lost, so three of seven are out and a recovery promises to lose
// nothing. Every link stays up, no frame of an honest broker is touched, and every broker is handed the plan.
func TestTwoLiarsAndOneLostDiskCannotForkARecovery(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.gang = []wire.Seat{0, 1}
	height := uint64(len(c.chain)) + 3

	// The leader proposes to 2, 3 and 4. Its friend's WRITE goes to 2 alone, which so becomes the only one to lock.
	var block []byte
	var claim agree.Claim
	accepts := map[wire.Seat]*wire.Signed{}
	holding := true
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		m := frame.GetAgreement()
		vote, err := agree.Peek(m)
		if err != nil || vote.Height != height || vote.Term > 0 {
			return
		}
		if len(m.Block) > 0 && block == nil {
			block, claim = m.Block, vote
		}
		if vote.Kind == agree.Accept && m.Vote != nil && to <= 1 {
			accepts[from] = m.Vote
		}
		if holding && from <= 1 && to > 1 && (vote.Kind != agree.Write || to > 4 || from == 1 && to != 2) {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
	c.await(time.Second, "broker 2 to accept", func() bool { return accepts[2] != nil })
	c.RunFor(10 * time.Millisecond)

	// Broker 2 loses its disk. The liars say that they have lost theirs.
	for _, b := range c.brokers[:3] {
		b.Disk.Wipe()
	}
	holding = false
	c.start(c.brokers[:3]...)
	c.RunFor(3 * time.Second)
	plan := c.plan(c.brokers...)
	if len(c.chain) != int(height)-1 || len(plan.Unheard()) > 0 || plan.LiarsToLose() != 2 {
		t.Fatalf("%d blocks are decided, %v are not heard, and a loss takes %d liars among %v", len(c.chain), plan.Unheard(), plan.LiarsToLose(), plan.Whole())
	}

	// While the admins sign, the held-back WRITE has 3 and 4 accept. Only the liars can see a quorum.
	c.show(1, &wire.Agreement{Vote: agree.Sign(c.keys.Notary(1), claim).Signed}, 3, 4)
	c.RunFor(time.Second)
	claim.Kind = agree.Accept
	decision := &wire.Agreement{Block: block, Certificate: []*wire.Signed{agree.Sign(c.keys.Notary(0), claim).Signed, agree.Sign(c.keys.Notary(1), claim).Signed}}
	for id := wire.Seat(2); id <= 4 && accepts[id] != nil; id++ {
		decision.Certificate = append(decision.Certificate, accepts[id])
	}

	// A liar's admin has the signed file, so it chooses the moment: just after 3 and 4 are shown the decision.
	c.show(0, decision, 3, 4)
	c.RunUntil(10*time.Millisecond, func() bool { return c.brokers[3].height == height && c.brokers[4].height == height })
	for _, b := range c.brokers {
		b.order.Resume(order.Resumption{RecoveryStatement: plan.Statement, Authorised: func(*identity.Cluster) error { return nil }}, func(error) {})
	}
	c.RunFor(10 * time.Second) // which fails on a fork
}

// The liars lock a block at two whole brokers after those have given their accounts, and alone see it decided.
func TestARecoveryKeepsABlockThatWasLockedAfterThePlanWasMade(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.holdBack(agree.Write)
	height := uint64(len(c.chain)) + 1
	s := c.plan(c.brokers...).Statement
	if s.Lock != nil {
		t.Fatal("the plan keeps a block")
	}
	// Brokers 0 to 2 decide the block, and forget it. The plan is for the runs that follow.
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool {
		return claim.Kind == agree.Accept && to >= 3 || claim.Kind == agree.Write && to >= 5 || claim.Height > height
	})
	hide := c.edit
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if hide(from, to, frame); frame.GetDecisions() != nil {
			frame.GetDecisions().Decisions = nil
		}
	}
	c.await(time.Minute, "the block", func() bool { return len(c.chain) == int(height) })
	for _, b := range c.brokers[:3] {
		b.Disk.Wipe()
	}
	// The CHANGEs of the two that have the lock never reach a leader.
	c.withhold(func(from, to wire.Seat, claim agree.Claim) bool {
		return claim.Height == height && (from == 3 || from == 4) && (claim.Kind != agree.Change || uint64(to) == claim.Term%7)
	})
	c.start(c.brokers[:3]...)
	c.RunFor(3 * time.Second)
	later := c.plan(c.brokers...).Statement
	s.Nonces, s.Whole = later.Nonces, later.Whole
	c.resume(s, c.brokers...)
	c.awaitProgress(time.Minute, c.brokers...) // which fails on a fork
}

func TestAWholeBrokerThatShowsNoLockIsNamedAndCanBeLeftOut(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.withhold(func(from, _ wire.Seat, _ agree.Claim) bool { return from == 6 })
	for _, b := range c.brokers[:3] {
		b.Disk.Wipe()
	}
	c.start(c.brokers[:3]...)
	c.RunFor(3 * time.Second)
	first := c.recover(c.brokers...)
	c.RunFor(5 * time.Second)
	plan := c.plan(c.brokers...)
	if len(c.chain) > int(first.Height) || !slices.Equal(plan.Awaiting(6), plan.Marked()) || len(plan.Awaiting(5)) > 0 {
		t.Fatalf("%d blocks follow a plan for %d; %v wait for broker 6, and %v for broker 5", len(c.chain), first.Height, plan.Awaiting(6), plan.Awaiting(5))
	}
	c.recover(c.brokers[:6]...)
	for _, b := range c.brokers { // as anyone can who has the file
		b.order.Resume(order.Resumption{RecoveryStatement: first, Authorised: func(*identity.Cluster) error { return nil }}, func(error) {})
	}
	c.awaitProgress(20*time.Second, c.brokers[:6]...)
}

func TestAReplayedPlanDoesNotDisplaceALaterOneWhileABrokerCatchesUp(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.withhold(func(from, _ wire.Seat, _ agree.Claim) bool { return from == 6 })
	silent := c.edit
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if silent(from, to, frame); frame.GetDecisions() != nil && to == 0 {
			frame.GetDecisions().Decisions = nil
		}
	}
	for _, b := range c.brokers[:3] {
		b.Disk.Wipe()
	}
	c.start(c.brokers[:3]...)
	c.RunFor(3 * time.Second)
	first := c.recover(c.brokers...)
	c.RunFor(5 * time.Second)
	c.brokers[5].process.Kill()
	c.recover(c.brokers[:5]...)
	if c.refusal(c.brokers[0], first) == nil {
		t.Error("the earlier plan was taken")
	}
	c.edit = silent
	c.awaitProgress(time.Minute, c.brokers[:5]...)
}

func (c *cluster) refusal(b *broker, s *wire.RecoveryStatement) (refusal error) {
	b.order.Resume(order.Resumption{RecoveryStatement: s}, func(err error) { refusal = err })
	c.RunFor(time.Second)
	return refusal
}

func TestAWaitingPlanIsDroppedOnceAnotherRecoveryGivesUpItsBlocks(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	// As if a liar had shown the author later blocks of the old history, and no broker.
	other := proto.CloneOf(s)
	other.Height, other.Term, other.Lock = s.Height+1000, s.Term+agree.RecoveryGap, nil
	c.resume(other, c.brokers[0])
	c.chain, c.edit = c.chain[:s.Height], nil
	c.awaitProgress(20*time.Second, c.brokers[:5]...)
	c.RunFor(time.Second)
	if refusal := c.refusal(c.brokers[0], s); refusal != nil {
		t.Errorf("the plan in force is refused: %v", refusal)
	}
}

func TestAPlanThatNamesNoWholeBrokersIsRefused(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Write)
	s := c.plan(c.brokers...).Statement
	s.Whole = nil
	if refusal := c.refusal(c.brokers[0], s); refusal == nil || !strings.Contains(refusal.Error(), "earlier release") {
		t.Errorf("got the refusal %v", refusal)
	}
}
