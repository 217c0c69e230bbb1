package order_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Every test here also fails if two brokers decide different blocks at one height.

// lockedAtTwo has brokers 0 to 2 decide a block and lose their disks. Only 3 and 4 have locked it.
func lockedAtTwo(t *testing.T) (_ *cluster, last uint64) {
	c := running(t, 7, 1)
	last = uint64(len(c.chain)) + 3
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool {
		return claim.Era == 0 && claim.Height >= last && (to >= 5 || to >= 3 && claim.Kind == agree.Accept)
	})
	c.await(time.Second, "the last block", func() bool { return len(c.chain) == int(last) })
	c.loseDisks(c.brokers[:3]...)
	return c, last
}

func TestRecoveryKeepsABlockThatOnlyLostBrokersKnewDecided(t *testing.T) {
	t.Parallel()
	c, last := lockedAtTwo(t)
	c.recover(c.brokers...)
	if c.awaitProgress(5*time.Second, c.brokers...); c.era().Proven != last-1 || c.era().Last != last {
		t.Errorf("the cut is %d to %d, and block %d was locked", c.era().Proven, c.era().Last, last)
	}
	for _, b := range c.brokers {
		b.PowerLoss()
	}
	c.start(c.brokers...)
	c.awaitProgress(10*time.Second, c.brokers...) // with no plan, so the marks are gone
	c.loseDisks(c.brokers[0])
	c.awaitVoting(5*time.Second, c.brokers[0]) // past the carried block, which has no votes
}

func TestRecoveryKeepsALockThatOnlyAMarkedBrokerHas(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	last := uint64(len(c.chain)) + 3
	var locked agree.Claim
	c.withhold(func(from, to wire.Seat, claim agree.Claim) bool {
		if from == 0 && claim.Kind == agree.Accept && claim.Era == 0 {
			locked = claim
		}
		return claim.Era == 0 && claim.Height >= last && (claim.Term > 0 || from == 1 && to != 0 || to >= 5)
	})
	c.await(time.Second, "broker 0 to lock", func() bool { return locked.Height == last })
	c.must(c.brokers[0].votes.SetMustRejoin(true))
	c.kill(c.brokers[0])
	c.start(c.brokers[0])
	c.loseDisks(c.brokers[1:3]...)
	c.recover(c.brokers...)
	if c.awaitProgress(5*time.Second, c.brokers...); c.chain[last-1].Hash != locked.Block {
		t.Error("another block was decided")
	}
}

// Only broker 3 sees a block decided. It tells the plan's author, and shows no broker.
func TestABrokerThatWithholdsABlockIsNamedAndTheBlockIsKeptWithoutIt(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	last := uint64(len(c.chain)) + 3
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool {
		return claim.Era == 0 && claim.Height >= last && to != 3 && claim.Kind == agree.Accept
	})
	c.also(func(from, to wire.Seat, frame *wire.OrderFrame) {
		if from == 3 {
			dropDecisions(from, to, frame)
		}
	})
	c.await(time.Second, "the last block", func() bool { return c.brokers[3].height == last })
	c.loseDisks(c.brokers[2])
	c.recover(c.brokers...)
	c.RunFor(3 * time.Second)
	c.requireAwaited(c.brokers[:3], 3)
	c.kill(c.brokers[3])
	c.recover(c.brokers[:3]...)
	if c.awaitProgress(10*time.Second, c.brokers[:3]...); c.era().Last != last {
		t.Errorf("the cut is at %d, and block %d was decided", c.era().Last, last)
	}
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
	c.apply(plan, c.brokers...)
	if c.awaitProgress(10*time.Second, c.brokers...); c.chain[height-1].Hash != claim.Block {
		t.Error("the block that the liars saw decided was given up")
	}
}

// Blocks that are decided between an account and its plan void nothing, and are kept.
func TestAPlanHoldsThoughPendingBlocksAreDecidedAfterItWasMade(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.holdBack(agree.Accept)
	height := uint64(len(c.chain)) + 1
	plan := c.plan(c.brokers...)
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool {
		return claim.Era == 0 && (claim.Kind == agree.Accept && to >= 3 || claim.Height > height)
	})
	c.await(time.Minute, "the block", func() bool { return len(c.chain) == int(height) })
	c.apply(plan, c.brokers...)
	if c.awaitProgress(5*time.Second, c.brokers...); plan.Statement.GetHeight() >= height || c.era().Proven != height {
		t.Errorf("a plan for block %d was cut at %d, and %d was decided", plan.Statement.GetHeight(), c.era().Proven, height)
	}
}

func TestAPlanIsVoidOnceTheClusterHasExecutedARequestMadeAfterIt(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Write)
	plan := c.plan(c.brokers...)
	c.edit = nil
	c.awaitProgress(20*time.Second, c.brokers...)
	c.RunFor(2 * time.Second)
	if refusals := c.offer(plan, c.brokers...); slices.Contains(refusals, nil) {
		t.Errorf("a liar's admin stopped a running cluster with an old plan: %v", refusals)
	}
}

func TestABrokerThatWithholdsItsSealIsNamedAndCanBeLeftOut(t *testing.T) {
	t.Parallel()
	c, _ := lockedAtTwo(t)
	c.also(func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if from == 6 && frame.GetSitting() != nil {
			drop(frame)
		}
	})
	first, before := c.recover(c.brokers...), len(c.chain)
	c.RunFor(5 * time.Second)
	c.requireAwaited(c.brokers[:6], 6)
	if plan := c.plan(c.brokers...); len(c.chain) > before || len(plan.Awaiting(6)) != 6 || len(plan.Awaiting(5)) > 1 {
		t.Fatalf("%d blocks follow; %v wait for broker 6, and %v for broker 5", len(c.chain)-before, plan.Awaiting(6), plan.Awaiting(5))
	}
	c.recover(c.brokers[:6]...)
	if refusals := c.offer(first, c.brokers[:6]...); slices.Contains(refusals, nil) { // anyone who has the file can replay it
		t.Errorf("the earlier plan was taken again: %v", refusals)
	}
	c.awaitProgress(20*time.Second, c.brokers[:6]...)
}

func TestAPlanGoesOnThoughALiarWithholdsItsSeal(t *testing.T) {
	known.Bug(t)
	c, _ := lockedAtTwo(t)
	c.apply(c.plan(c.brokers...), c.brokers[:6]...)
	c.awaitProgress(10*time.Second, c.brokers[:6]...)
}

// To the others, broker 3 looks like a liar that withholds its seal. But it is honest, and alone has the lock of a decided block.
func TestAPlanWaitsForTheSealOfABrokerThatIsHandedItLate(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	last := uint64(len(c.chain)) + 3
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool {
		return claim.Era == 0 && claim.Height >= last && (to == 2 || to == 3 && claim.Kind == agree.Accept)
	})
	c.await(time.Second, "the last block", func() bool { return len(c.chain) == int(last) })
	c.loseDisks(c.brokers[:2]...)
	plan := c.plan(c.brokers...)
	c.apply(plan, c.brokers[:3]...)
	c.RunFor(time.Minute)
	c.offer(plan, c.brokers[3])
	if c.awaitProgress(10*time.Second, c.brokers...); c.era().Last != last {
		t.Errorf("the cut is at %d, and block %d was decided", c.era().Last, last)
	}
}

// sealOf signs one in a liar's name.
func (c *cluster) sealOf(plan *recovery.Plan, liar wire.Seat, seal *wire.EraSeal) *wire.Signed {
	name := &identity.Era{ID: proof.Sum(proof.KindPlan, wire.Encode(plan.Statement))}
	return c.keys.Notary(liar).In(name).Sign(recovery.DomainSeal, seal)
}

// Brokers 3 and 4 alone have the lock, and hide it from some. Whoever is shown both seals names them.
func TestLiarsThatSendDifferentSealsOpenNoTwoErasAndAreNamed(t *testing.T) {
	t.Parallel()
	c, last := lockedAtTwo(t)
	c.gang = []wire.Seat{3, 4}
	honest := slices.Concat(c.brokers[:3], c.brokers[5:])
	plan, told := c.plan(c.brokers...), false
	c.also(func(from, to wire.Seat, frame *wire.OrderFrame) {
		switch m := frame.GetSitting(); {
		case m == nil:
		case slices.Contains(c.gang, from) && to >= 5:
			m.Seals = []*wire.Signed{c.sealOf(plan, 3, &wire.EraSeal{Height: last - 1}), c.sealOf(plan, 4, &wire.EraSeal{Height: last - 1})}
		case !told && (from >= 5) != (to >= 5), slices.Contains(c.gang, from) && len(m.Votes) > 0:
			m.Seals, m.Votes = slices.DeleteFunc(m.Seals, func(s *wire.Signed) bool { return slices.Contains(c.gang, wire.Seat(s.Broker)) }), nil
		}
		if m := frame.GetSitting(); m != nil && slices.Contains(c.gang, from) {
			m.Votes = nil
		}
	})
	c.apply(plan, c.brokers...)
	c.RunFor(time.Second)
	told = true
	c.RunFor(2 * time.Second)
	c.requireAwaited(honest, 3, 4)
	c.kill(c.brokers[3:5]...)
	c.chain = c.chain[:last-1] // only liars had it
	c.recover(honest...)
	c.awaitProgress(20*time.Second, honest...)
}

// Only liars have the lock, and only they see the first opening certified. Its era may have acknowledged that block.
func TestASecondPlanAdoptsTheCutOfALockedOpeningAndIgnoresItsCertificate(t *testing.T) {
	t.Parallel()
	c, last := lockedAtTwo(t)
	c.gang = []wire.Seat{3, 4}
	liars, honest, hidden := c.brokers[3:5], slices.Concat(c.brokers[:3], c.brokers[5:]), true
	c.also(func(_, to wire.Seat, frame *wire.OrderFrame) {
		if m := frame.GetSitting(); hidden && !slices.Contains(c.gang, to) && len(m.GetVotes()) > 1 {
			m.Votes = m.Votes[:1]
		} else if hidden && frame.GetLink() != nil {
			drop(frame)
		}
	})
	c.recover(c.brokers...)
	c.await(5*time.Second, "the liars to enter the era", func() bool { return liars[0].height > last && liars[1].height > last })
	c.RunFor(time.Second)
	dead := liars[0].order.Trust().Chain().Links()
	c.kill(liars...)
	c.chain = c.chain[:last]
	second := c.recover(honest...)
	for _, b := range honest {
		c.must(b.order.Trust().Follow(dead...))
	}
	hidden = false
	if c.awaitProgress(20*time.Second, honest...); c.era().Serial != second.Statement.GetSerial() || c.era().Parent.Parent != nil || c.era().Last != last {
		t.Errorf("the era is %+v, and should be a sibling that carries block %d", c.era(), last)
	}
}

// Brokers that have taken a plan resign in turn, as fast as their links allow.
func TestTakingAPlanEarnsTheNextLeaderNoPatience(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Write)
	c.apply(c.plan(c.brokers...), c.brokers...)
	c.RunFor(time.Second) // in which the new era's first term loses its votes
	c.edit = nil
	c.awaitProgress(10*time.Second, c.brokers...)
}

func TestASealOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Write)
	c.apply(c.plan(c.brokers...), c.brokers[:2]...)
	c.RunFor(time.Second)
	before := len(c.chain)
	for _, b := range c.brokers {
		b.PowerLoss()
	}
	c.edit = nil
	c.start(c.brokers...)
	if c.RunFor(20 * time.Second); len(c.chain) > before || c.brokers[0].voting() || c.brokers[0].limit != uint64(before) {
		t.Fatalf("%d blocks were decided after the seals, and execution is limited to %d", len(c.chain)-before, c.brokers[0].limit)
	}
	if plan := c.recover(c.brokers...); !plan.Needed() {
		t.Error("no broker is marked, and so admins would be refused a second plan")
	}
	if c.awaitProgress(20*time.Second, c.brokers...); c.plan(c.brokers...).Needed() {
		t.Error("a plan is said to be needed once the cluster has gone on")
	}
}

func TestABrokerThatAloneTookAPlanIsFreedByAnotherWhileTheClusterRuns(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Write)
	c.apply(c.plan(c.brokers...), c.brokers[3])
	c.edit = nil
	c.awaitProgress(20*time.Second, c.brokers...)
	plan := c.plan(c.brokers...)
	c.RunFor(3 * time.Second) // while the admins sign
	c.apply(plan, c.brokers...)
	c.awaitVoting(5*time.Second, c.brokers...)
	c.kill(c.brokers[0])
	c.awaitProgress(20*time.Second, c.brokers[1:]...)
}

func TestAnEmptyBrokerThatAloneTookAPlanIsFreedByAnother(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.kill(c.brokers[2:]...)
	c.brokers[2].Disk.Wipe()
	c.start(c.brokers[2])
	c.RunFor(3 * time.Second)
	c.apply(c.plan(c.brokers[:3]...), c.brokers[2])
	c.start(c.brokers[3])
	c.awaitProgress(20*time.Second, c.brokers[:2]...)
	plan := c.plan(c.brokers...)
	c.RunFor(3 * time.Second) // while the admins sign
	c.apply(plan, c.brokers...)
	c.awaitVoting(5*time.Second, c.brokers...)
	c.kill(c.brokers[0])
	c.awaitProgress(20*time.Second, c.brokers[1:]...)
}

func TestABrokerThatAloneTookAPlanNeverVotesInTheOldEra(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	c.holdBack(agree.Write)
	c.apply(c.plan(c.brokers...), c.brokers[3])
	c.edit = nil
	c.awaitProgress(20*time.Second, c.brokers...)
	if c.RunUntil(time.Minute, c.brokers[3].voting) && c.era().Parent == nil {
		t.Error("it votes in the era that its plan ends")
	}
}

func TestBrokersThatAloneTookAPlanVoteAgainUnaided(t *testing.T) {
	known.Bug(t)
	c := running(t, 7, 1)
	c.holdBack(agree.Write)
	plan, alone := c.plan(c.brokers...), c.brokers[5:]
	c.apply(plan, alone...)
	c.edit = nil
	c.RunFor(time.Second)
	c.awaitVoting(time.Minute, alone...)
	if refusals := c.offer(plan, alone...); slices.Contains(refusals, nil) {
		t.Errorf("the plan was taken again: %v", refusals)
	}
	c.kill(c.brokers[0], c.brokers[1], alone[0])
	c.start(alone[0])
	c.awaitProgress(20*time.Second, c.brokers[2:]...)
}

// Every copy of a bundle is lost, and agreement has gone on past its block.
func TestAPlanGivesUpDecidedBlocksThatNoBrokerCanExecute(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	lost := uint64(len(c.chain)) + 1
	for _, b := range c.brokers {
		b.lacks = lost
	}
	c.RunFor(time.Second)
	plan := c.plan(c.brokers...)
	if s := plan.Statement; !plan.Needed() || !s.GetGiveUp() || s.GetHeight() != lost-1 {
		t.Fatalf("the plan keeps %d, and gives up the rest: %v", s.GetHeight(), s.GetGiveUp())
	}
	c.brokers[2].lacks = lost + 2 // it finds some while the admins sign
	c.RunFor(time.Second)
	c.edit = func(_, _ wire.Seat, frame *wire.OrderFrame) {
		if frame.GetSitting() != nil {
			drop(frame)
		}
	}
	c.apply(plan, c.brokers...)
	c.RunFor(time.Second)
	c.chain, c.edit = c.chain[:lost+1], nil
	if c.RunFor(3 * time.Second); len(c.chain) > int(lost+1) {
		t.Fatal("brokers voted for a cut that they could not execute")
	}
	c.requireAwaited([]*broker{c.brokers[0], c.brokers[1], c.brokers[3]}, 2)
	for _, b := range c.brokers {
		b.lacks = lost + 2
	}
	c.await(5*time.Second, "the opening", func() bool { return len(c.chain) > int(lost+1) })
	if c.awaitProgress(5*time.Second, c.brokers...); c.era().Proven != lost+1 || c.era().Last != lost+1 {
		t.Fatalf("the cut is %d to %d", c.era().Proven, c.era().Last)
	}
	// Their logs still hold the blocks that were given up, ahead of those that took their place.
	c.kill(c.brokers...)
	c.start(c.brokers...)
	c.awaitProgress(10*time.Second, c.brokers...)
	c.loseDisks(c.brokers[0])
	c.awaitVoting(5*time.Second, c.brokers[0])
}

// Only the chain says which of the log's blocks were given up, and no checkpoint is of the new era yet.
func TestABrokerWhoseChainIsDamagedAfterARecoveryReplaysOnlyWhatWasKept(t *testing.T) {
	t.Parallel()
	for _, giveUp := range []bool{false, true} {
		c := running(t, 4, 1)
		lost := uint64(len(c.chain)) + 1
		if giveUp {
			for _, b := range c.brokers {
				b.lacks = lost
			}
		} else {
			c.loseDisks(c.brokers[2:]...)
		}
		if c.RunFor(3 * time.Second); giveUp {
			c.holdBack(agree.Write)
		}
		plan, before := c.plan(c.brokers...), uint64(len(c.chain))
		if giveUp {
			c.chain, c.edit = c.chain[:lost-1], nil
		}
		c.apply(plan, c.brokers...)
		c.await(20*time.Second, "the opening", func() bool { return c.era().Parent != nil })
		for _, b := range c.brokers {
			b.lacks = 0
		}
		c.await(time.Minute, "later blocks", func() bool { return c.brokers[0].height > before+20 })
		c.kill(c.brokers[:2]...)
		if !c.brokers[0].Disk.FlipBit("chain", 40) {
			t.Fatal("the folder has no chain")
		}
		c.start(c.brokers[0])
		c.awaitProgress(10*time.Second, c.brokers[0]) // which takes its votes
	}
}

// Broker 3 claims what nobody has, and as little else as it can. If it were not named, admins could only guess whom to leave out.
func TestABrokerWhoseFalseAccountHoldsUpAPlanIsNamed(t *testing.T) {
	t.Parallel()
	for name, boast := range map[string]func(a *wire.RecoveryAccount, lost uint64){
		"a later history":    func(a *wire.RecoveryAccount, _ uint64) { a.Height, a.Executable, a.Term = 1, 0, 1<<40 },
		"one with no blocks": func(a *wire.RecoveryAccount, _ uint64) { a.Height, a.Undecided, a.Executable, a.Term = 0, 0, 0, 1<<40 },
		"the lost bundle":    func(a *wire.RecoveryAccount, lost uint64) { a.Height, a.Executable = 0, lost },
		"every bundle":       func(a *wire.RecoveryAccount, _ uint64) { a.Height, a.Executable = 0, 1<<40 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := running(t, 4, 1)
			honest, lost := c.brokers[:3], uint64(len(c.chain))+1
			for _, b := range c.brokers {
				b.lacks = lost
			}
			c.RunFor(2 * time.Second)
			c.holdBack(agree.Write)
			c.brokers[3].boast = func(a *wire.RecoveryAccount) { boast(a, lost) }
			if !c.recover(c.brokers...).Needed() {
				t.Error("admins are told that there is nothing to recover from")
			}
			c.RunFor(3 * time.Second)
			c.requireAwaited(honest, 3)
			c.kill(c.brokers[3])
			plan := c.plan(honest...)
			c.chain, c.edit = c.chain[:lost-1], nil
			c.apply(plan, honest...)
			c.awaitProgress(20*time.Second, honest...)
		})
	}
}

func (c *cluster) backUp() (backups []simhost.Snapshot) {
	for _, b := range c.brokers {
		backups = append(backups, b.Disk.Snapshot())
	}
	return backups
}

// recoverFrom puts every broker back on a marked backup.
func (c *cluster) recoverFrom(backups []simhost.Snapshot, meanwhile func()) {
	for i, b := range c.brokers {
		b.process.Kill()
		b.Disk.Restore(backups[i])
		folder, err := datadir.Open(b.Disk.Mount(), c.keys.Cluster.ID, wire.MemberID(b.id))
		c.must(err)
		c.must(folder.Votes.SetMustRejoin(true))
	}
	c.start(c.brokers...)
	meanwhile()
	c.RunFor(2 * time.Second)
	plan := c.plan(c.brokers...)
	c.chain = c.chain[:plan.Top()]
	c.apply(plan, c.brokers...)
	c.awaitProgress(20*time.Second, c.brokers...)
}

// The brokers' cluster files, or liars, show an era whose blocks are all lost again.
func TestASecondRecoveryFromOlderBackupsPassesADeadSibling(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	older := c.backUp()
	c.RunFor(time.Second)
	c.recoverFrom(c.backUp(), func() {})
	dead, links := c.era(), c.brokers[0].order.Trust().Chain().Links()
	c.recoverFrom(older, func() {
		for _, b := range c.brokers {
			c.must(b.order.Trust().Follow(links...))
		}
	})
	if era := c.era(); era.Parent.ID != dead.Parent.ID || era.Serial <= dead.Serial || era.Judge(identity.Position{Era: dead, Height: dead.Last}) != identity.Lost {
		t.Errorf("the era %+v follows %+v", era, dead)
	}
	c.loseDisks(c.brokers[0]) // and is shown both, the dead one first
	c.awaitVoting(5*time.Second, c.brokers[0])
}

// Broker 0 is the only liar. It has kept the others' last votes of the history that a recovery gave up, and shows
// each its own after a power loss. Their logs account for all that they have cast since, so they must go on.
func TestVotesOfAGivenUpHistoryMarkNoIntactLog(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	c.gang = []wire.Seat{0}
	kept := map[wire.Seat]*wire.Signed{}
	backups := c.backUp()
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if claim, err := agree.Peek(frame.GetAgreement()); err == nil && to == 0 && claim.Kind == agree.Accept {
			kept[from] = frame.GetAgreement().GetVote()
		}
	}
	c.RunFor(10 * time.Second)
	c.edit = nil
	c.recoverFrom(backups, func() {})
	c.RunFor(2 * time.Second)
	for _, b := range c.brokers {
		if b.votes.MustRejoin() {
			t.Fatalf("broker %d is still marked after the recovery", b.id)
		}
	}

	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if hello := frame.GetHello(); hello != nil && from == 0 {
			hello.YourNewestVote = kept[to]
		}
	}
	for _, b := range c.brokers {
		b.PowerLoss()
	}
	c.start(c.brokers...)
	c.RunFor(time.Second)
	for _, b := range c.brokers {
		if b.votes.MustRejoin() {
			t.Errorf("broker %d has marked its intact log", b.id)
		}
	}
	c.awaitProgress(time.Minute, c.brokers...)
}

// The disk is from before the recovery, so the broker can check the votes that its peers show only once it has caught up.
func TestAnUnmarkedDiskOfAnEarlierEraIsSeenToBeOld(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	backups, old := c.backUp(), c.brokers[3]
	c.loseDisks(c.brokers[:2]...)
	c.recover(c.brokers...)
	c.awaitProgress(5*time.Second, c.brokers...)
	c.holdBack(agree.Accept)
	c.kill(c.brokers[0], old)
	old.Disk.Restore(backups[3])
	c.start(old)
	if c.RunFor(20 * time.Second); old.voting() || !old.votes.MustRejoin() {
		t.Error("it trusts a log that lacks its votes in the new era")
	}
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
	if s := c.recover(heard...).Statement; s.Height != last {
		t.Fatalf("the plan names height %d, not %d", s.Height, last)
	}
	c.awaitProgress(5*time.Second, heard...)
}

// Only a liar sees the change decided. Broker 3 is started with its new key from that proof, and so cannot vote for it again.
func TestAProofOfNewKeysDecidesTheirBlockWithoutTheOldOnes(t *testing.T) {
	t.Parallel()
	c := running(t, 4, 1)
	chain, liar := &controltest.Chain{Keys: c.keys, State: c.stateAt(uint64(len(c.chain))), Now: c.Now().UnixNano()}, c.brokers[2]
	c.withhold(func(_, to wire.Seat, claim agree.Claim) bool {
		return to != liar.id && claim.Kind == agree.Accept && claim.Height-1 <= uint64(len(c.chain)) && c.stateAt(claim.Height-1).AtBoundary()
	})
	c.also(func(from, to wire.Seat, frame *wire.OrderFrame) {
		if dropDecisions(from, to, frame); frame.GetLink() != nil {
			drop(frame)
		}
	})
	for _, r := range chain.Change(func(next *wire.Cluster) { next.Members[3].BrokerKey = c.keys.Key("new").Public().(ed25519.PublicKey) }) {
		c.submit(r, c.brokers...)
		c.RunFor(100 * time.Millisecond)
	}
	c.RunFor(time.Second)
	links, boundary := liar.order.Trust().Chain().Links(), liar.height
	if c.kill(c.brokers[2:]...); len(links) != 1 || c.brokers[0].height >= boundary {
		t.Fatal("the liar does not alone have the change")
	}
	for _, b := range c.brokers[:2] {
		c.must(b.order.Trust().Follow(links...))
		c.await(time.Second, "the change to be in force", func() bool { return b.height == boundary })
	}
}
