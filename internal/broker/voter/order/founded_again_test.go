package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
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
			c.must(datadir.Create(again.Disk.Mount(), c.keys.Cluster.ID, again.id))
			c.edit = func(from, to wire.MemberID, frame *wire.OrderFrame) {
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

// A checkpoint does not say which brokers have ever reported, so this one cannot tell that it never voted.
func TestALateFirstStartFromACheckpointMakesUpAQuorum(t *testing.T) {
	known.Bug(t)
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
