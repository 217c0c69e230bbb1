package broker_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A recovery leaves out honest broker 4, which has executed blocks that it gives up. Its root for one of those
// reaches the others before the recovery or after it. Two liars then name false roots. A broker that stops fails the test.
func TestARootOfAGivenUpHistoryStopsNoBroker(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before", "after"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 7, keepAll())
			l.appendMany(3, 1)
			l.Nodes[0].Kill()
			l.appendMany(40, 1)
			givenUp := l.status(4).Executed
			for _, n := range l.Nodes {
				n.Kill()
			}
			l.Restart(0)
			l.wipe(1, 2, 3, 5, 6)
			if when == "before" {
				l.claimRootOnce(4, givenUp)
			}
			l.apply(l.plan(6))
			l.Await("the six vote", 20*time.Second, l.AllVoting)
			if when == "after" {
				late := true
				l.Nodes[4].Machine.Latency = 20 * time.Millisecond // so that it speaks before it hears that it must stop
				l.Restart(4, func(cfg *broker.Config) {
					cfg.Network, cfg.Fatal = lateToAgree{cfg.Network, &late}, func(error) { l.Nodes[4].Kill() }
				})
				l.RunFor(time.Second)
				late = false
				l.Await("broker 4 has stopped", 10*time.Second, func() bool { return !l.Nodes[4].Alive() })
			}
			l.Await("the new history is the longer", 5*time.Minute, func() bool { return l.status(0).Executed > givenUp+5 })
			for _, liar := range []wire.MemberID{5, 6} {
				l.Nodes[liar].Kill()
				l.RunFor(100 * time.Millisecond)
				l.reportOnce(liar, &wire.Report{Steady: math.MaxInt64, Executed: l.status(0).Executed, Root: make([]byte, proof.Size)})
			}
		})
	}
}
