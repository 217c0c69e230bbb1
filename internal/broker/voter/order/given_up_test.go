package order_test

import (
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
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// loss is a cluster whose brokers 5 and 6 have decided blocks that the other five then gave up. Those two are down.
type loss struct {
	*cluster
	kept    uint64
	givenUp []*control.Block // the whole old chain
}

// afterLoss runs a test after a recovery that opened an era, and after one of an earlier release.
func afterLoss(t *testing.T, test func(*testing.T, loss)) {
	t.Parallel()
	for name, rules := range map[string]identity.Rules{"era": identity.NewestRules, "earlier release": identity.FourthRules} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, giveUpBlocks(t, rules))
		})
	}
}

func giveUpBlocks(t *testing.T, rules identity.Rules) loss {
	c := newCluster(t, 7, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) })
	c.run()
	c.holdBack(agree.Write)
	l, backups, heard := loss{cluster: c, kept: uint64(len(c.chain))}, c.backUp(), c.brokers[:5]
	c.edit = nil
	c.await(20*time.Second, "blocks to lose", func() bool { return min(c.brokers[5].height, c.brokers[6].height) > l.kept+20 })
	c.kill(c.brokers...)
	l.givenUp, c.chain = c.chain, slices.Clone(c.chain[:l.kept])
	for i, b := range heard {
		b.Disk.Restore(backups[i])
	}
	c.withhold(func(_, _ wire.Seat, claim agree.Claim) bool { return claim.Era == 0 && claim.Height == l.kept+1 })
	c.start(heard...)
	c.RunFor(3 * time.Second)
	if rules == identity.FourthRules {
		c.recoverAsEarlierRelease(heard)
	} else {
		c.recover(heard...)
	}
	c.awaitProgress(20*time.Second, heard...)
	c.edit = nil
	return l
}

// recoverAsEarlierRelease has brokers decide a next block that is a recovery's gap ahead in terms.
func (c *cluster) recoverAsEarlierRelease(brokers []*broker) {
	chain := &controltest.Chain{Keys: c.keys, State: c.stateAt(uint64(len(c.chain))), Now: c.Now().UnixNano()}
	block := chain.State.NewBlock(agree.TermAt(c.Now())/7*7, chain.Reports(), nil)
	decision := &wire.Agreement{Block: block.Bytes}
	for _, b := range brokers {
		decision.Certificate = append(decision.Certificate, agree.Sign(c.keys.Notary(b.id), agree.Claim{Kind: agree.Accept, Height: block.Height, Term: block.Term, Block: block.Hash}).Signed)
	}
	for _, b := range brokers {
		b.order.Step(decision)
	}
}

// oldState is what a checkpoint of the given-up history would hold, so many blocks past the last that was kept.
func (l loss) oldState(past uint64) *control.State {
	s := control.New(l.keys.Cluster)
	for _, block := range l.givenUp[:l.kept+past] {
		s.Apply(block)
	}
	return s
}

func (l loss) outgrow() {
	l.await(time.Minute, "the new history to be longer", func() bool { return l.brokers[3].height > l.kept+30 })
}

func TestABrokerThatHoldsGivenUpBlocksStopsAndSaysSoAtEveryStart(t *testing.T) {
	afterLoss(t, func(t *testing.T, l loss) {
		late := l.brokers[5]
		late.checkpoint = l.kept + 20
		l.chain, l.givenUp = slices.Clone(l.givenUp), l.chain // its replay must not count as a fork
		l.withhold(func(_, _ wire.Seat, _ agree.Claim) bool { return true })
		for range 2 {
			l.kill(late)
			l.startFrom(late, l.stateAt(late.checkpoint))
			l.await(time.Second, "the broker to stop", func() bool { return late.failure != nil })
			if !errors.Is(late.failure, order.ErrGivenUp) || late.voting() {
				t.Errorf("it stopped with %v, voting %v", late.failure, late.voting())
			}
		}
	})
}

func TestABrokerThatMissedARecoveryIsNotLedIntoTheOldHistory(t *testing.T) {
	afterLoss(t, missRecovery)
}

// Five peers are up, so the broker can do without the word of one.
func TestACheckpointOfAnotherEraWaitsUntilAQuorumKnowNoLaterOne(t *testing.T) {
	t.Parallel()
	l := giveUpBlocks(t, identity.NewestRules)
	late := l.brokers[5]
	for _, boasters := range []wire.Seat{2, 1} {
		l.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
			if ping := frame.GetPing(); ping != nil && from < boasters {
				ping.Known.Serial++
			} else if to == late.id {
				dropDecisions(from, to, frame)
			}
		}
		l.loseDisks(late)
		if admitted := l.admits(late, l.stateAt(uint64(len(l.chain)))); admitted != (boasters == 1) {
			t.Errorf("%d peers claim a later era, and the checkpoint is admitted: %v", boasters, admitted)
		}
	}
}

func TestBrokersRememberARecoveryAcrossRestarts(t *testing.T) {
	afterLoss(t, func(t *testing.T, l loss) {
		l.RunFor(time.Second)
		l.kill(l.brokers[:5]...)
		l.start(l.brokers[:5]...)
		l.awaitProgress(20*time.Second, l.brokers[:5]...)
		missRecovery(t, l)
	})
}

// missRecovery starts an empty broker beside a liar, for which broker 0 stands. It has kept the old blocks, and is the only one to give any.
func missRecovery(t *testing.T, l loss) {
	late := l.brokers[6]
	folder, err := datadir.OpenView(l.brokers[5].Disk.Mount())
	l.must(err)
	var old []*wire.Agreement
	for record, err := range order.Certified(folder.Votes, 1) {
		if claim, _ := agree.Peek(record); err == nil && claim.Kind == agree.Accept {
			old = append(old, record)
		}
	}
	l.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if answer := frame.GetDecisions(); answer != nil {
			if answer.Decisions = nil; from == 0 {
				answer.Decisions = old[:min(len(old), 64)]
			}
		}
	}
	if l.loseDisks(late); late.height < l.kept || len(old) < int(l.kept)+5 || l.kept > 60 {
		t.Fatalf("it is at height %d, not %d, and was shown %d blocks", late.height, l.kept, len(old))
	}
	l.edit = nil
	l.awaitVoting(3*time.Second, late)
}

// Its execution may be far behind its blocks, and so want a checkpoint below them.
func TestARestartedBrokerAdmitsNoCheckpointOfTheOldHistory(t *testing.T) {
	afterLoss(t, func(t *testing.T, l loss) {
		old, b := l.oldState(20), l.brokers[3]
		l.outgrow()
		l.kill(b)
		if l.start(b); l.admits(b, old) {
			t.Error("it admitted the checkpoint while it replayed its vote log")
		}
		if l.RunFor(time.Second); l.admits(b, old) || !l.admits(b, l.stateAt(old.Height())) || !l.admits(b, l.stateAt(l.kept)) {
			t.Error("it did not tell the histories apart afterwards")
		}
	})
}

// An empty broker, or one that has the last kept block, is offered checkpoints by two liars and a broker that was left out.
func TestALaggardAdmitsNoCheckpointOfTheOldHistory(t *testing.T) {
	afterLoss(t, func(t *testing.T, l loss) {
		late := l.brokers[6]
		l.outgrow()
		l.edit = dropDecisions
		for _, from := range []uint64{0, l.kept} {
			late.Disk.Wipe()
			late.checkpoint = from
			l.start(late)
			l.RunFor(time.Second)
			for _, past := range []uint64{1, 2, 3, 20} {
				if l.admits(late, l.oldState(past)) {
					t.Errorf("from height %d, it admitted one %d past the recovery", from, past)
				}
			}
			if !l.admits(late, l.stateAt(l.kept)) || !l.admits(late, l.stateAt(l.kept+20)) {
				t.Errorf("from height %d, it refused one that was kept", from)
			}
		}
	})
}

// It learns of the recovery only while it writes the checkpoint.
func TestALaggardGoesOnFromNoGivenUpCheckpoint(t *testing.T) {
	afterLoss(t, func(t *testing.T, l loss) {
		givenUp, late, shown := l.oldState(3), l.brokers[6], false
		var seam *wire.Agreement
		l.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
			switch dropDecisions(from, to, frame); {
			case to != late.id:
			case frame.GetSeam() != nil:
				seam = frame.GetSeam()
				drop(frame)
			case frame.GetLink() != nil && !shown, frame.GetLink() != nil && late.height < l.kept:
				drop(frame)
			case shown && seam != nil && frame.GetPing() != nil:
				seam, frame.Content = nil, &wire.OrderFrame_Seam{Seam: seam}
			case !shown && frame.GetPing() != nil:
				frame.GetPing().Known, frame.GetPing().Pledged = nil, 0
			}
		}
		late.Disk.Wipe()
		late.checkpoint = l.kept
		l.start(late)
		if l.RunFor(time.Second); !l.admits(late, givenUp) {
			t.Fatal("it knew of the recovery")
		}
		if shown = true; seam != nil {
			l.RunFor(time.Second)
		}
		late.order.Install(givenUp)
		l.RunFor(time.Second)
		l.edit = nil
		if l.RunFor(3 * time.Second); !errors.Is(late.failure, order.ErrGivenUp) {
			t.Errorf("it applied the new blocks up to %d on top of the given-up checkpoint; voting: %v", late.height, late.voting())
		}
	})
}

// Execution may be held up across both.
func TestASecondRecoveryLetsNoGivenUpCheckpointIn(t *testing.T) {
	afterLoss(t, func(t *testing.T, l loss) {
		old, heard := l.oldState(20), l.brokers[:5]
		rules := max(l.tip.Cluster.Rules(), identity.FifthRules)
		l.outgrow()
		l.loseDisks(heard[0])
		l.recover(heard...)
		l.awaitProgress(20*time.Second, heard...)
		if l.admits(heard[3], old) || !l.admits(heard[3], l.stateAt(old.Height())) || l.tip.Cluster.Rules() != rules {
			t.Errorf("it did not tell the histories apart, or is under rules %d", l.tip.Cluster.Rules())
		}
	})
}

// Broker 6 has yet to learn that it was left out.
func TestABrokerAdmitsNoCheckpointOfALaterRecoveryBelowItsOwnBlocks(t *testing.T) {
	afterLoss(t, func(t *testing.T, l loss) {
		late, kept, other := l.brokers[6], l.stateAt(l.kept), l.stateAt(l.kept+2)
		l.kill(l.brokers[:5]...)
		l.chain = l.chain[:l.kept]
		if l.start(late); l.admits(late, other) || !l.admits(late, kept) || late.height <= other.Height() {
			t.Errorf("at height %d, it did not tell the histories apart", late.height)
		}
	})
}

func TestTheUpgradeOfAClusterThatHasHadARecoveryOpensAnEra(t *testing.T) {
	t.Parallel()
	l := giveUpBlocks(t, identity.FourthRules)
	l.loseDisks(l.brokers[5])
	l.awaitVoting(5*time.Second, l.brokers[:6]...)
	chain := &controltest.Chain{Keys: l.keys, State: l.stateAt(uint64(len(l.chain))), Now: l.Now().UnixNano()}
	for _, r := range chain.Change(func(next *wire.Cluster) { next.Rules = uint32(identity.FifthRules) }) {
		l.submit(r, l.brokers[:6]...)
		l.RunFor(100 * time.Millisecond)
	}
	l.await(5*time.Second, "the era", func() bool { return l.era().Parent != nil })
	l.awaitVoting(50*time.Millisecond, l.brokers[:6]...) // with no rejoin
	l.awaitProgress(5*time.Second, l.brokers[:6]...)
	l.wantTerm(l.brokers[0], 0)
	if era := l.era(); !era.Upgrade || era.Proven != 0 || len(l.tip.Recoveries) > 0 || l.stateAt(era.Last-1).Cluster().Rules() != identity.FourthRules {
		t.Errorf("the era is %+v, with the recoveries %v", era, l.tip.Recoveries)
	}
	l.kill(l.brokers[:6]...)
	l.start(l.brokers[:6]...)
	l.loseDisks(l.brokers[6])
	l.awaitVoting(10*time.Second, l.brokers...)
}

func TestNothingIsRestatedBeforeAnUpgradesEraOpens(t *testing.T) {
	t.Parallel()
	l := giveUpBlocks(t, identity.FourthRules)
	chain := &controltest.Chain{Keys: l.keys, State: l.stateAt(uint64(len(l.chain))), Now: l.Now().UnixNano()}
	var upgraded uint64
	restated := false
	l.edit = func(_, _ wire.Seat, frame *wire.OrderFrame) {
		if upgraded == 0 && l.tip.Cluster.Rules() == identity.NewestRules {
			upgraded = l.tip.Height
		}
		restated = restated || frame.GetPing().GetRestatement() != nil
		if claim, err := agree.Peek(frame.GetAgreement()); err == nil && upgraded > 0 && claim.Height > upgraded {
			drop(frame)
		}
	}
	for _, r := range chain.Change(func(next *wire.Cluster) { next.Rules = uint32(identity.NewestRules) }) {
		l.submit(r, l.brokers[:5]...)
		l.RunFor(100 * time.Millisecond)
	}
	if l.RunFor(3 * time.Second); upgraded == 0 || l.era().Parent != nil || restated {
		t.Errorf("upgraded at %d, in era %d, and restated: %v", upgraded, l.era().Serial, restated)
	}
}
