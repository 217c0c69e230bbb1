package broker_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestARootOfAGivenUpHistoryStopsNoBroker(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before", "after", "after, under a later term"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			reportGivenUpRoot(t, identity.NewestRules, when)
		})
	}
}

// The third rules do not date a recovery, so only its sender can say which history a report is of.
func TestARootOfAGivenUpHistoryStopsNoBrokerUnderTheThirdRules(t *testing.T) {
	reportGivenUpRoot(t, identity.ThirdRules, "after")
}

// A recovery leaves out honest broker 4, which has executed blocks that it gives up. Its root for one of those
// reaches the others before the recovery or after it. Two liars then name false roots. A broker that stops fails the test.
func reportGivenUpRoot(t *testing.T, rules identity.Rules, when string) {
	l := startLoadedWith(t, 7, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(rules) })
	l.appendMany(3, 1)
	l.Nodes[0].Kill()
	l.appendMany(40, 1)
	givenUp := l.status(4).Executed
	last := &wire.Report{Steady: l.Now().UnixNano(), Executed: givenUp, Root: make([]byte, proof.Size)}
	for _, n := range l.Nodes {
		n.Kill()
	}
	l.Restart(0)
	l.wipe(1, 2, 3, 5, 6)
	if when == "before" {
		l.reportOnce(4, last)
	}
	l.apply(l.plan(6))
	l.Await("the six vote", 20*time.Second, l.AllVoting)
	if when == "after" {
		l.RunFor(3 * time.Second) // so that all have executed the recovery
		l.reportOnce(4, last)     // as it does when it starts, before it hears that it must stop
	}
	if when == "after, under a later term" { // only the report's date then shows which history it is of
		l.RunFor(3 * time.Second)
		l.reportOnceIn(math.MaxUint64, 4, last)
	}
	l.Await("the new history is the longer", 5*time.Minute, func() bool { return l.status(0).Executed > givenUp+5 })
	for _, liar := range []wire.MemberID{5, 6} {
		l.Nodes[liar].Kill()
		l.RunFor(100 * time.Millisecond)
		l.reportOnceIn(math.MaxUint64, liar, &wire.Report{Steady: math.MaxInt64, Executed: l.status(0).Executed, Root: make([]byte, proof.Size)})
	}
}
