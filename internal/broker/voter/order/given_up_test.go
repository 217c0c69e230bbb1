package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// dropDecisions empties every answer to a broker that is behind.
func dropDecisions(_, _ wire.Seat, frame *wire.OrderFrame) {
	if answer := frame.GetDecisions(); answer != nil {
		answer.Decisions = nil
	}
}

// Its execution may be far behind its blocks, and so want a checkpoint below them.
func TestARestartedBrokerAdmitsNoCheckpointOfTheOldHistory(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	old, b := c.stateAt(uint64(len(c.chain))), c.brokers[3]
	c.chain, c.edit = c.chain[:s.Height], nil
	c.await(20*time.Second, "the new history to be longer", func() bool { return b.height > old.Height()+10 })
	b.process.Kill()
	c.start(b)
	if c.admits(b, old) {
		t.Error("it admitted the checkpoint while it replayed its vote log")
	}
	b.process.Kill()
	c.start(b)
	if c.RunFor(time.Second); c.admits(b, old) || !c.admits(b, c.stateAt(old.Height())) || !c.admits(b, c.stateAt(s.Height)) {
		t.Error("it did not tell the histories apart afterwards")
	}
}

// It would stop for good as soon as it had jumped.
func TestABrokerFarBehindARecoveryAdmitsNoCheckpointOfTheOldHistory(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	old, late := c.stateAt(uint64(len(c.chain))), c.brokers[6]
	c.chain, c.edit = c.chain[:s.Height], nil
	c.awaitProgress(5*time.Second, c.brokers[:5]...)
	c.edit = dropDecisions
	late.Disk.Wipe()
	c.start(late)
	if c.RunFor(time.Second); c.admits(late, old) || !c.admits(late, c.stateAt(s.Height)) || !c.admits(late, c.stateAt(uint64(len(c.chain)))) {
		t.Error("it did not tell the histories apart")
	}
}

func TestABrokerWithoutThePlanHelpsToDecideNoNewBlockOnceItIsAboutToJump(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Write)
	whole := c.brokers[3]
	whole.process.Kill()
	c.start(whole)
	if c.RunFor(time.Second); !c.admits(whole, c.stateAt(uint64(len(c.chain)))) {
		t.Fatal("a broker that has locked no new block refused the checkpoint")
	}
	c.chain, c.edit = c.chain[:s.Height], nil
	if c.RunFor(20 * time.Second); len(c.chain) > int(s.Height) {
		t.Error("the five decided a block")
	}
}

// Late votes let broker 0 decide the block that the plan keeps. The others vote for it again, and only
// broker 3, a liar, sees all of those votes. It shows them to broker 2 without the block, and falls silent.
func TestVotesOfTheNewTermsDoNotKeepABrokerFromTheSameBlock(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Accept)
	s := c.plan(c.brokers...).Statement
	height := s.Height + 1
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool { return claim.Kind == agree.Accept && to != 0 })
	hide := c.edit
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		hide(from, to, frame)
		dropDecisions(from, to, frame)
	}
	c.await(20*time.Second, "broker 0 to decide", func() bool { return c.brokers[0].height == height })
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		claim, err := agree.Peek(frame.GetAgreement())
		if dropDecisions(from, to, frame); err == nil && claim.Kind == agree.Accept && (to != 3 || claim.Term < s.Term) || frame.GetSeam() != nil && to != 2 {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
	c.resume(s, c.brokers[1:]...)
	c.await(20*time.Second, "the liar to decide", func() bool { return c.brokers[3].height == height })
	c.RunFor(100 * time.Millisecond)
	c.brokers[3].process.Kill()
	c.RunFor(100 * time.Millisecond)
	if slices.ContainsFunc(c.brokers[1:3], func(b *broker) bool { return b.height == height }) {
		t.Fatal("an honest broker saw the new votes with the block")
	}
	c.edit = nil
	c.awaitProgress(30*time.Second, c.brokers[:3]...)
}

// Only brokers 3 and 4 lock the first new block, and the others jump to the old history.
func TestBrokersThatTwoPlansSplitGoOnOnceThoseThatJumpedAreEmptied(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Write)
	old, heard := c.stateAt(uint64(len(c.chain))), c.brokers[:5]
	c.edit = func(_, to wire.Seat, frame *wire.OrderFrame) {
		if claim, err := agree.Peek(frame.GetAgreement()); err == nil && claim.Kind == agree.Write && to < 3 && len(frame.GetAgreement().Block) == 0 {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
	c.RunFor(10 * time.Second)
	for _, b := range heard {
		if admitted := c.admits(b, old); admitted != (b.id < 3) {
			t.Fatalf("broker %d admitted the checkpoint: %v", b.id, admitted)
		} else if admitted {
			b.order.Install(old)
		}
	}
	c.edit = nil
	if c.RunFor(5 * time.Second); len(c.chain) > int(old.Height()) || c.brokers[3].height > s.Height {
		t.Fatal("one side went on")
	}
	if c.refusal(c.brokers[0], c.plan(heard...).Statement) == nil {
		t.Error("a broker that jumped took a plan for the new history")
	}
	for _, b := range heard[:3] {
		b.Disk.Wipe()
	}
	c.chain = c.chain[:s.Height]
	c.start(heard[:3]...)
	c.RunFor(3 * time.Second)
	c.recover(heard...)
	c.awaitProgress(30*time.Second, heard...)
}

// Execution may be held up across both.
func TestASecondRecoveryLetsNoGivenUpCheckpointIn(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	old, heard := c.stateAt(uint64(len(c.chain))), c.brokers[:5]
	c.chain, c.edit = c.chain[:s.Height], nil
	c.await(20*time.Second, "the new history to be longer", func() bool { return heard[3].height > old.Height()+10 })
	heard[0].Disk.Wipe()
	c.start(heard[0])
	c.RunFor(3 * time.Second)
	c.recover(heard...)
	c.awaitProgress(20*time.Second, heard...)
	if c.admits(heard[3], old) || !c.admits(heard[3], c.stateAt(old.Height())) {
		t.Error("it did not tell the histories apart")
	}
}

// Broker 6 has yet to learn that it was left out.
func TestABrokerAdmitsNoCheckpointOfALaterRecoveryBelowItsOwnBlocks(t *testing.T) {
	t.Parallel()
	c, s := giveUpBlocks(t, agree.Accept)
	late := c.brokers[6]
	c.chain, c.edit = c.chain[:s.Height], nil
	c.awaitProgress(5*time.Second, c.brokers[:5]...)
	kept, other := c.stateAt(s.Height), c.stateAt(s.Height+2)
	for _, b := range c.brokers[:5] {
		b.process.Kill()
	}
	c.chain = c.chain[:s.Height]
	if c.start(late); c.admits(late, other) || !c.admits(late, kept) || late.height <= other.Height() {
		t.Errorf("at height %d, it did not tell the histories apart", late.height)
	}
}
