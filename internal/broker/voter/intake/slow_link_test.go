package intake_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const lateMember wire.MemberID = 2

// storeOf returns the first member's store that takes a member's stream.
func (l *loaded) storeOf(member wire.MemberID) *simhost.Process {
	return l.Nodes[0].Stores[slices.IndexFunc(l.streams(0), func(at []wire.MemberID) bool { return slices.Contains(at, member) })]
}

func (l *loaded) flights() uint64 {
	return l.Nodes[0].Process.Loop.Measures().Snapshot().Changes[measure.Change{Action: measure.MovedStream, Reason: "its bundles come late"}]
}

func TestAStreamLeavesALinkThatStaysSlowAndIsPulledNoMore(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 3, 1000, 1000, 1000, 1000)
	l.RunFor(time.Second)
	slow := l.storeOf(lateMember)
	l.Delay(l.relays[lateMember].Machine, slow.Machine, 100*time.Millisecond)
	l.RunFor(time.Second)
	before := pulled(l.Cluster, 0)
	if l.RunFor(3 * time.Second); l.storeOf(lateMember) == slow || pulled(l.Cluster, 0) > before || l.flights() != 1 {
		t.Errorf("it moved %d times, and %d more bundles were pulled", l.flights(), pulled(l.Cluster, 0)-before)
	}
}

func TestAStreamStaysThroughAPauseOfItsLink(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 3, 1000, 1000, 1000, 1000)
	l.RunFor(time.Second)
	from, to := l.relays[lateMember].Machine, l.storeOf(lateMember).Machine
	l.Delay(from, to, 100*time.Millisecond)
	l.RunFor(100 * time.Millisecond)
	l.Delay(from, to, 0)
	if l.RunFor(2 * time.Second); l.flights() > 0 {
		t.Error("it moved")
	}
}

func TestARelayThatIsLateEverywhereMovesEverMoreSeldom(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 3, 1000, 1000, 1000, 1000)
	for _, store := range l.Nodes[0].Stores {
		l.Delay(l.relays[lateMember].Machine, store.Machine, 60*time.Millisecond)
	}
	if l.RunFor(12 * time.Second); l.flights() == 0 || l.flights() > 4 {
		t.Errorf("it moved %d times", l.flights())
	}
}

func TestStreamsStayWhereAllOfAMembersLinksAreSlow(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 3, 1000, 1000, 1000, 1000)
	for _, store := range l.Nodes[0].Stores {
		for _, relay := range l.relays {
			l.Delay(relay.Machine, store.Machine, 60*time.Millisecond)
		}
	}
	if l.RunFor(3 * time.Second); l.flights() > 0 {
		t.Errorf("they moved %d times", l.flights())
	}
}
