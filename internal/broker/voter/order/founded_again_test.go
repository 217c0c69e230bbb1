package order_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Broker 2 is set up again on a new machine, and no peer shows it a vote that it cast. The others cannot decide without it.
func TestALogThatIsFoundedAgainIsNotTrusted(t *testing.T) {
	t.Parallel()
	for name, jumps := range map[string]bool{"it fetches the blocks": false, "it takes a checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := running(t, 7, 1)
			for _, b := range c.brokers[2:5] {
				b.process.Kill()
			}
			c.RunFor(100 * time.Millisecond)
			again := c.brokers[2]
			again.Disk.Wipe()
			c.must(datadir.Create(again.Disk.Mount(), c.keys.Cluster.ID, wire.MemberID(again.id)))
			c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
				if hello := frame.GetHello(); hello != nil {
					hello.YourNewestVote, hello.YourNewestVoteAhead = nil, nil
				} else if jumps {
					dropDecisions(from, to, frame)
				}
			}
			c.start(again)
			if c.RunFor(100 * time.Millisecond); jumps {
				again.order.Install(c.stateAt(uint64(len(c.chain))))
			}
			if c.RunFor(5 * time.Second); again.voting() || !again.votes.MustRejoin() {
				t.Errorf("voting: %v, marked: %v", again.voting(), again.votes.MustRejoin())
			}
			c.edit = nil
			c.start(c.brokers[3])
			c.awaitVoting(10*time.Second, again)
		})
	}
}

func TestALateFirstStartMakesUpAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.brokers[:5]...)
	c.load(10 * time.Millisecond)
	c.awaitProgress(10*time.Second, c.brokers[:5]...)
	c.brokers[4].process.Kill()
	c.start(c.brokers[5])
	c.awaitVoting(10*time.Second, c.brokers[5])
}

func TestALateFirstStartFromACheckpointMakesUpAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.start(c.brokers[:5]...)
	c.load(10 * time.Millisecond)
	c.awaitProgress(10*time.Second, c.brokers[:5]...)
	c.brokers[4].process.Kill()
	c.RunFor(100 * time.Millisecond)
	c.edit = dropDecisions
	c.start(c.brokers[5])
	c.RunFor(100 * time.Millisecond)
	c.brokers[5].order.Install(c.stateAt(uint64(len(c.chain))))
	c.edit = nil
	c.awaitVoting(10*time.Second, c.brokers[5])
}

// setUpAgain gives a broker a new log on a new machine.
func (c *cluster) setUpAgain(b *broker) {
	b.PowerLoss()
	b.Disk.Wipe()
	c.must(datadir.Create(b.Disk.Mount(), c.keys.Cluster.ID, wire.MemberID(b.id)))
}

// Brokers 0 and 1 lie. They decide blocks with 2, 3 and 4, and then act as if they had never run. Honest broker 2 is set
// up again, and can reach only the liars and the two that have never met it. No block or vote can show it its past.
func TestABrokerSetUpAgainFromItsKeysBesideTwoLiarsForksNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	c.gang = []wire.Seat{0, 1, 2}
	c.start(c.brokers[:5]...)
	c.load(10 * time.Millisecond)
	c.awaitProgress(10*time.Second, c.brokers[:5]...)
	c.brokers[3].PowerLoss()
	c.brokers[4].PowerLoss()
	for _, b := range c.brokers[:3] {
		c.setUpAgain(b)
	}
	again := c.brokers[2]
	again.state = simhost.NewDisk(1)
	c.start(c.brokers[0], c.brokers[1], again, c.brokers[5], c.brokers[6])
	for range 2 {
		if c.RunFor(5 * time.Second); again.voting() { // which fails on a fork
			t.Fatal("it votes")
		}
		again.PowerLoss()
		again.state.PowerLoss()
		c.start(again)
	}
}

func TestBrokersSetUpFromCopiesOfTheirKeysStartWithOneMoreThanAQuorum(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7, 1)
	for _, b := range c.brokers {
		b.state = simhost.NewDisk(1)
	}
	c.start(c.brokers[:5]...)
	if c.RunFor(5 * time.Second); len(c.chain) > 0 {
		t.Fatal("a bare quorum decided a block")
	}
	c.start(c.brokers[5])
	c.awaitProgress(10*time.Second, c.brokers[:6]...)
	for _, b := range c.brokers[:6] {
		b.PowerLoss()
	}
	c.start(c.brokers[:5]...)
	c.awaitProgress(10*time.Second, c.brokers[:5]...)
}

func TestARecoveryStartsABareQuorumThatCannotBeEnrolled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	for _, b := range c.brokers {
		b.state = simhost.NewDisk(1)
	}
	c.start(c.brokers[:3]...)
	c.RunFor(3 * time.Second)
	c.recover(c.brokers[:3]...)
	c.awaitProgress(10*time.Second, c.brokers[:3]...)
	c.await(10*time.Second, "the marks to clear", func() bool { return !c.brokers[0].votes.MustRejoin() })
}

// enrols reports how one broker answers the new log of another, with no third in reach.
func (c *cluster) enrols(asked, asker *broker) (granted bool) {
	for _, b := range c.brokers {
		b.PowerLoss()
	}
	var answered bool
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if answer := frame.GetEnrolment(); answer != nil && from == asked.id {
			answered, granted = true, answer.GetGranted()
		}
	}
	c.start(asked, asker)
	c.await(5*time.Second, "an answer", func() bool { return answered })
	return granted
}

func TestABrokerEnrolsOnlyALogThatMayBeTheFirst(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		before  func(c *cluster, asked, late *broker)
		granted bool
	}{
		"it has met none":     {func(*cluster, *broker, *broker) {}, true},
		"it has met this one": {func(c *cluster, asked, late *broker) { c.enrols(asked, late) }, true},
		"it has met another": {func(c *cluster, asked, late *broker) {
			c.enrols(asked, late)
			c.setUpAgain(late)
		}, false},
		"another rejoined while it was down": {func(c *cluster, asked, late *broker) {
			asked.PowerLoss()
			late.Disk.Wipe()
			c.start(late)
			c.awaitVoting(10*time.Second, late)
			c.setUpAgain(late)
			c.start(asked)
			c.awaitVoting(10*time.Second, asked)
			c.RunFor(time.Second)
		}, false},
		"its own folder was restored": {func(c *cluster, asked, _ *broker) {
			c.must(asked.votes.SetMustRejoin(true))
			asked.PowerLoss()
			c.start(asked)
			c.await(10*time.Second, "its rejoin", func() bool { return !asked.votes.MustRejoin() })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 7, 1)
			c.start(c.brokers[:6]...)
			c.awaitProgress(10*time.Second, c.brokers[:6]...)
			asked, late := c.brokers[5], c.brokers[6]
			if test.before(c, asked, late); c.enrols(asked, late) != test.granted {
				t.Errorf("granted: %v", !test.granted)
			}
		})
	}
}

// It follows the first blocks without voting, so nothing has made it sync them.
func TestAPowerLossJustAfterAFirstStartMarksNoLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, 1)
	late := c.brokers[3]
	c.start(c.brokers[:3]...)
	c.load(10 * time.Millisecond)
	c.awaitProgress(5*time.Second, c.brokers[:3]...)
	c.edit = func(from, _ wire.Seat, frame *wire.OrderFrame) {
		if from == late.id && frame.GetRequest() != nil {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
	late.SyncTime = 200 * time.Millisecond
	c.start(late)
	c.await(5*time.Second, "its report in a block", func() bool {
		return slices.ContainsFunc(c.tip.Block.Reports, func(r *control.Report) bool { return r.Broker() == late.id })
	})
	late.PowerLoss()
	late.SyncTime = time.Millisecond
	c.start(late)
	c.awaitProgress(time.Second, late)
	if c.RunFor(100 * time.Millisecond); late.votes.MustRejoin() {
		t.Error("it distrusts its log, which has lost no vote")
	}
}
