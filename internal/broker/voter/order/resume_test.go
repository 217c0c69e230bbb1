package order_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// recover plans from the accounts of some brokers, and has them resume.
func (c *cluster) recover(brokers ...*broker) *wire.RecoveryStatement {
	s := c.plan(brokers...).Statement
	c.resume(s, brokers...)
	return s
}

func (c *cluster) plan(brokers ...*broker) *recovery.Plan {
	var answers []*wire.RecoveryAnswer
	accounts, challenge := make([]*wire.RecoveryAccount, len(c.brokers)), make([]byte, len(c.brokers)*identity.NonceSize)
	for _, b := range brokers {
		b.order.Account(func(account *wire.RecoveryAccount, changes []*wire.MembersChange) {
			accounts[b.id] = account
			copy(challenge[b.id*identity.NonceSize:], account.GetNonce())
			answers = append(answers, &wire.RecoveryAnswer{Changes: changes})
		})
	}
	c.await(time.Second, "accounts", func() bool { return len(answers) == len(brokers) })
	for i, b := range brokers {
		accounts[b.id].Challenge = challenge
		answers[i].Account = c.keys.Notary(b.id).Sign(recovery.DomainAccount, accounts[b.id])
	}
	plan, err := recovery.NewPlan(c.keys.Cluster, answers)
	c.must(err)
	return plan
}

func (c *cluster) resume(s *wire.RecoveryStatement, brokers ...*broker) {
	for _, b := range brokers {
		b.order.Resume(order.Resumption{RecoveryStatement: s, Authorised: func(*identity.Cluster) error { return nil }}, c.must)
	}
}

// withhold turns the frames of agreement that lose picks into harmless ones.
func (c *cluster) withhold(lose func(from, to wire.Seat, claim agree.Claim) bool) {
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if claim, err := agree.Peek(frame.GetAgreement()); err == nil && lose(from, to, claim) {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
}

// Brokers 0 to 2 decide a block and lose their disks. Only 3 and 4 have locked it, and
// their CHANGEs never reach a leader, so the marked ones and the two that know nothing are the quorum.
func TestRecoveryKeepsABlockThatOnlyLostBrokersKnewDecided(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	last := uint64(len(c.chain)) + 3
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool {
		return claim.Height >= last && (to >= 5 || to >= 3 && claim.Kind == agree.Accept)
	})
	c.await(time.Second, "the last block", func() bool { return len(c.chain) == int(last) })
	for _, b := range c.brokers[:3] {
		b.Disk.Wipe()
	}
	c.withhold(func(from, to wire.Seat, claim agree.Claim) bool {
		return claim.Height == last && (from == 3 || from == 4) && (claim.Kind != agree.Change || uint64(to) == claim.Term%7)
	})
	c.start(c.brokers[:3]...)
	c.RunFor(3 * time.Second)
	if s := c.recover(c.brokers...); s.Height != last-1 || s.Lock == nil {
		t.Fatalf("the plan names height %d, want %d and a lock", s.Height, last-1)
	}
	c.awaitProgress(5*time.Second, c.brokers...) // which fails on a fork
}

// Only broker 0 has locked the block. It is marked, so nobody waits for it, and it dies once it has given its account.
func TestRecoveryKeepsALockThatOnlyThePlanCarries(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	last := uint64(len(c.chain)) + 3
	var locked agree.Claim
	c.withhold(func(from, to wire.Seat, claim agree.Claim) bool {
		if from == 0 && claim.Kind == agree.Accept {
			locked = claim
		}
		return claim.Height >= last && (claim.Term > 0 || from == 1 && to != 0 || to >= 5)
	})
	c.await(time.Second, "broker 0 to lock", func() bool { return locked.Height == last })
	c.must(c.brokers[0].votes.SetMustRejoin(true))
	c.brokers[0].process.Kill()
	for _, b := range c.brokers[1:3] {
		b.Disk.Wipe()
	}
	c.start(c.brokers[:3]...)
	c.RunFor(3 * time.Second)
	s := c.plan(c.brokers...).Statement
	c.brokers[0].process.Kill()
	c.resume(s, c.brokers[1:]...)
	c.RunFor(100 * time.Millisecond)
	c.edit = nil
	if c.awaitProgress(time.Minute, c.brokers[1:]...); c.chain[last-1].Hash != locked.Block {
		t.Error("another block was decided")
	}
}

// Only broker 3 sees a block decided. It shows that to the plan's author, and to no broker.
func TestRecoveryNeedsNoBlockFromTheBrokerThatShowedIt(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	last := uint64(len(c.chain)) + 3
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool {
		return claim.Height >= last && to != 3 && claim.Kind == agree.Accept
	})
	hide := c.edit
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if hide(from, to, frame); frame.GetDecisions() != nil && from == 3 {
			frame.GetDecisions().Decisions = nil
		}
	}
	c.await(time.Second, "the last block", func() bool { return c.brokers[3].height == last })
	c.brokers[2].Disk.Wipe()
	c.start(c.brokers[2])
	c.RunFor(3 * time.Second)
	s := c.plan(c.brokers...).Statement
	if s.Height != last || c.brokers[0].height == last {
		t.Fatalf("the plan names height %d, and broker 0 is at %d, for a hidden block %d", s.Height, c.brokers[0].height, last)
	}
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		// It sends no block and casts no vote, but for the CHANGE that the marked broker waits for.
		if claim, err := agree.Peek(frame.GetAgreement()); from == 3 && err == nil && claim.Kind != agree.Change {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		} else if from == 3 && frame.GetDecisions() != nil {
			frame.GetDecisions().Decisions = nil
		}
	}
	c.resume(s, c.brokers[:3]...)
	c.awaitProgress(10*time.Second, c.brokers[:3]...)
}

// giveUpBlocks has brokers 5 and 6 decide blocks with 0 to 2, which then lose their disks. The other five recover without them.
func giveUpBlocks(t *testing.T, withheld wire.Vote_Kind) (*cluster, *wire.RecoveryStatement) {
	c := newCluster(t, 7, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })
	c.run()
	c.Partition(c.brokers[3].Machine, c.brokers[4].Machine)
	c.RunFor(300 * time.Millisecond)
	for _, b := range c.brokers[5:] {
		b.process.Kill()
	}
	for _, b := range c.brokers[:3] {
		b.Disk.Wipe()
	}
	c.Heal()
	c.start(c.brokers[:3]...)
	c.RunFor(3 * time.Second)
	c.withhold(func(_, _ wire.Seat, claim agree.Claim) bool { return claim.Kind == withheld })
	s := c.recover(c.brokers[:5]...)
	if int(s.Height)+5 > len(c.chain) {
		t.Fatalf("the plan gives up only the blocks from %d to %d", s.Height, len(c.chain))
	}
	c.RunFor(100 * time.Millisecond)
	return c, s
}

func TestBlocksThatARecoveryGaveUpAreNeverTakenBack(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	liars, honest := c.brokers[5:], c.brokers[:5]
	c.start(liars...) // which show their blocks before any new one is decided
	c.RunFor(2 * time.Second)
	for _, b := range honest {
		if b.height != s.Height {
			t.Fatalf("broker %d went on from block %d to %d of the old history", b.id, s.Height, b.height)
		}
	}
	for _, b := range liars {
		b.process.Kill()
	}
	c.chain, c.edit = c.chain[:s.Height], nil
	c.awaitProgress(20*time.Second, honest...)
}

// A plan is kept in memory alone, and a whole broker needs none to vote in its terms.
func TestABrokerThatLockedANewBlockTakesNoGivenUpOneWithoutThePlan(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	whole := c.brokers[3]
	whole.process.Kill()
	c.start(whole, c.brokers[5], c.brokers[6])
	if c.RunFor(2 * time.Second); whole.height != s.Height {
		t.Errorf("it went on from block %d to %d of the old history", s.Height, whole.height)
	}
}

func TestABrokerThatHoldsGivenUpBlocksStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	late := c.brokers[5]
	late.checkpoint = late.height
	state := c.stateAt(late.height)
	c.chain, c.edit = c.chain[:s.Height], nil
	c.awaitProgress(5*time.Second, c.brokers[:5]...)
	c.startFrom(late, state)
	c.await(time.Second, "the broker to stop", func() bool { return late.failure != nil })
	if !errors.Is(late.failure, order.ErrGivenUp) || late.voting() {
		t.Errorf("it stopped with %v, voting %v", late.failure, late.voting())
	}
}

func TestABrokerThatMissedARecoveryIsNotLedIntoTheOldHistory(t *testing.T) {
	t.Parallel()
	missRecovery(t, func(*cluster) {})
}

func TestBrokersRememberARecoveryAcrossRestarts(t *testing.T) {
	t.Parallel()
	missRecovery(t, func(c *cluster) {
		c.RunFor(time.Second) // until the marks are cleared
		for _, b := range c.brokers[:5] {
			b.process.Kill()
		}
		c.start(c.brokers[:5]...)
		c.awaitProgress(20*time.Second, c.brokers[:5]...)
	})
}

// missRecovery starts an empty broker, beside a liar, once the others have recovered and then done something.
func missRecovery(t *testing.T, meanwhile func(*cluster)) {
	c, s := giveUpBlocks(t, agree.Accept)
	liar, late := c.brokers[5], c.brokers[6]
	folder, err := datadir.OpenView(liar.Disk.Mount())
	c.must(err)
	var old []*wire.Agreement
	for record, err := range order.Certified(folder.Votes, 1) {
		if claim, _ := agree.Peek(record); err == nil && claim.Kind == agree.Accept {
			old = append(old, record)
		}
	}
	c.chain, c.edit = c.chain[:s.Height], nil
	c.awaitProgress(5*time.Second, c.brokers[:5]...)
	meanwhile(c)
	// Broker 0 stands for a liar that kept the old blocks, and is the only one to give any.
	lying := true
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if answer := frame.GetDecisions(); answer != nil && lying {
			if answer.Decisions = nil; from == 0 {
				answer.Decisions = old[:min(len(old), 64)]
			}
		}
	}
	late.Disk.Wipe()
	c.start(late)
	c.RunFor(2 * time.Second) // which fails on a fork
	if late.height != s.Height {
		t.Fatalf("it is at height %d, not %d", late.height, s.Height)
	}
	lying = false
	c.awaitVoting(3*time.Second, late)
}

func TestRecoveryProvesALastBlockThatReplacedAKey(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	chain := &controltest.Chain{Keys: c.keys, State: c.stateAt(uint64(len(c.chain))), Now: c.Now().UnixNano()}
	// Broker 3's vote is in every certificate, since 5 and 6 are away.
	for _, b := range c.brokers[5:] {
		b.process.Kill()
	}
	for _, r := range chain.Change(func(next *wire.Cluster) { next.Members[3].BrokerKey = c.keys.Key("new").Public().(ed25519.PublicKey) }) {
		c.submit(r, c.brokers...)
		c.RunFor(100 * time.Millisecond)
	}
	c.RunFor(time.Second)
	last := uint64(len(c.chain))
	if c.stateAt(last).Cluster().Version() == c.stateAt(last-1).Cluster().Version() {
		t.Fatal("the last block changed no key")
	}
	for _, b := range []*broker{c.brokers[0], c.brokers[5], c.brokers[6]} {
		b.Disk.Wipe()
		c.start(b)
	}
	c.RunFor(3 * time.Second)
	heard := slices.Delete(slices.Clone(c.brokers), 3, 4)
	if s := c.recover(heard...); s.Height != last {
		t.Fatalf("the plan names height %d, not %d", s.Height, last)
	}
	c.awaitProgress(5*time.Second, heard...)
}

func (c *cluster) admits(b *broker, state *control.State) (admitted bool) {
	answered := false
	b.order.Admit(state, func(ok bool) { admitted, answered = ok, true })
	c.await(time.Second, "an answer", func() bool { return answered })
	return admitted
}

func TestABrokerThatIsAboutToJumpToTheOldHistoryHelpsToDecideNoNewBlock(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Write)
	if !c.admits(c.brokers[1], c.stateAt(uint64(len(c.chain)))) {
		t.Fatal("a broker that has locked no new block refused the checkpoint")
	}
	c.chain, c.edit = c.chain[:s.Height], nil
	if c.RunFor(10 * time.Second); len(c.chain) > int(s.Height) {
		t.Error("the five decided a block")
	}
}

func TestABrokerThatIsShownTheFirstNewBlocksVotesDoesNotJumpToTheOldHistory(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	old, late := c.stateAt(uint64(len(c.chain))), c.brokers[6]
	c.chain, c.edit = c.chain[:s.Height], nil
	c.awaitProgress(5*time.Second, c.brokers[:5]...)
	c.edit = dropDecisions
	late.Disk.Wipe()
	late.checkpoint = s.Height
	c.start(late)
	if c.RunFor(time.Second); c.admits(late, old) || !c.admits(late, c.stateAt(uint64(len(c.chain)))) {
		t.Error("it did not choose the checkpoint of the new history")
	}
}
