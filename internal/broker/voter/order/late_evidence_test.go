package order_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Broker 2 comes back on an old disk, and trusts it because those that it can reach cannot decide without it.
// A peer that holds one of its forgotten votes returns only after that.
func TestALatePeerShowsAVotingBrokerAVoteThatItForgot(t *testing.T) {
	t.Parallel()
	c := running(t, 7, 1)
	restored, knowing := c.brokers[2], c.brokers[3]
	c.gang = append(c.gang, restored.id) // it may be caught voting twice
	c.brokers[5].process.Kill()
	c.brokers[6].process.Kill()
	backups := map[*broker]func(){}
	for _, b := range []*broker{c.brokers[0], c.brokers[1], restored} {
		snapshot := b.Disk.Snapshot()
		backups[b] = func() { b.Disk.Restore(snapshot) }
	}
	c.awaitProgress(10*time.Second, c.brokers[:5]...)
	c.awaitProgress(10*time.Second, c.brokers[:5]...)
	c.brokers[4].process.Kill()
	c.Partition(knowing.Machine)
	for _, b := range c.brokers[:3] {
		b.process.Kill()
		backups[b]()
	}
	c.edit = func(_, _ wire.Seat, frame *wire.OrderFrame) { // so that its height stays where the disk left it
		if frame.GetAgreement() != nil {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
		dropDecisions(0, 0, frame)
	}
	c.start(c.brokers[0], c.brokers[1], restored, c.brokers[5], c.brokers[6])
	c.await(time.Minute, "it trusts its log", restored.voting)

	c.Heal()
	c.await(time.Minute, "it marks its log, and stops voting", func() bool { return restored.votes.MustRejoin() && !restored.voting() })
}
