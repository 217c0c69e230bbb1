package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// holdBack stops the cluster by withholding the votes of one kind for a height.
func (c *cluster) holdBack(kind wire.Vote_Kind) {
	height := uint64(len(c.chain)) + 3
	c.withhold(func(_, _ wire.Seat, claim agree.Claim) bool { return claim.Height >= height && claim.Kind == kind })
	c.await(time.Second, "the block before", func() bool {
		return !slices.ContainsFunc(c.brokers, func(b *broker) bool { return b.height != height-1 })
	})
	c.RunFor(2 * time.Second)
}

// overtake lets broker 0 alone decide a height, and then has the others take a plan from before that.
// Broker 3 dies after a wait, before they have decided. A second plan must bring the rest together.
func (c *cluster) overtake(s *wire.RecoveryStatement, wait time.Duration) {
	height := s.Height + 1
	c.edit = func(_, to wire.Seat, frame *wire.OrderFrame) {
		claim, err := agree.Peek(frame.GetAgreement())
		if answer := frame.GetDecisions(); answer != nil {
			answer.Decisions = nil
		} else if err == nil && claim.Kind == agree.Accept && (to != 0 || claim.Term >= s.Term) {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
	c.await(20*time.Second, "broker 0 to decide", func() bool { return c.brokers[0].height == height })
	c.resume(s, c.brokers[1:]...)
	c.RunFor(wait)
	c.brokers[3].process.Kill()
	c.RunFor(100 * time.Millisecond)
	c.edit = nil
	if c.RunFor(2 * time.Second); c.brokers[1].height >= height {
		c.t.Fatal("broker 1 took a block of the old terms on the word of one peer")
	}
	if !c.plan(c.brokers[:3]...).Needed() {
		c.t.Fatal("no broker is marked, and so admins would be refused a second plan")
	}
	c.recover(c.brokers[:3]...)
	c.awaitProgress(30*time.Second, c.brokers[:3]...)
	if c.plan(c.brokers[:3]...).Needed() {
		c.t.Error("a plan is said to be needed once the cluster has gone on")
	}
}

func TestAPlanCountsALateDecisionOfABlockThatIsLockedAgain(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Accept)
	s := c.plan(c.brokers...).Statement
	if s.Lock == nil {
		t.Fatal("the plan keeps no block")
	}
	c.overtake(s, 10*time.Second)
}

func TestALaterPlanJoinsBrokersThatALateDecisionSplit(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Write)
	s := c.plan(c.brokers...).Statement
	if s.Lock != nil {
		t.Fatal("the plan keeps a block")
	}
	c.overtake(s, 0)
}

func TestABrokerThatAloneTookAPlanFollowsTheOthersAndVotesAgain(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Write)
	c.resume(c.plan(c.brokers...).Statement, c.brokers[3])
	c.RunFor(100 * time.Millisecond)
	c.edit = nil
	c.awaitProgress(20*time.Second, c.brokers...)
	c.brokers[0].process.Kill()
	c.awaitProgress(20*time.Second, c.brokers[1:]...)
}
