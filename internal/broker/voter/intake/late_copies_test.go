package intake_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

func startHeavy(t *testing.T, stores int, sizes ...int) *loaded {
	return loadOn(t, brokertest.Start(t, identitytest.New(4, 1, identitytest.Stores(stores)).Cheap(), 1), sizes...)
}

// copies returns the bytes that the first member has had from relays and from peers, for each that the second has had from relays.
func (l *loaded) copies() (brought, pulled float64) {
	all := float64(traffic(l.Cluster, 1, channel.Stream.Name, true).Read)
	return float64(traffic(l.Cluster, 0, channel.Stream.Name, true).Read) / all, float64(traffic(l.Cluster, 0, pull.Channel.Name, false).Read) / all
}

func (l *loaded) expectLevel(t *testing.T) {
	t.Helper()
	height := l.Nodes[1].Broker.Status().Executed
	if l.RunFor(100 * time.Millisecond); l.Nodes[0].Broker.Status().Executed < height {
		t.Error("the member is still behind")
	}
}

func TestAMemberWhoseLinksAreFullCatchesUpFromRelays(t *testing.T) {
	t.Parallel()
	const size = 100 << 10 // 20 MB a second in all
	l := startHeavy(t, 1, size, size, size, size)
	link := &simhost.Link{BytesPerSecond: 11e6}
	l.Nodes[0].Stores[0].Machine.Link = link
	l.RunFor(2500 * time.Millisecond)
	link.BytesPerSecond *= 10
	l.RunFor(time.Second)
	l.expectLevel(t)
	brought, pulled := l.copies()
	if t.Logf("relays brought %.3f of the bytes, and it pulled %.3f", brought, pulled); pulled > 0.03 {
		t.Fail()
	}
}

func TestARelayDoesNotSendWhatWasPulledWhileItsLinkPaused(t *testing.T) {
	t.Parallel()
	l := startHeavy(t, 1, 1, 1, 1, 0)
	l.sizes[lateMember] = 900 << 10
	for range 3 {
		l.RunFor(200 * time.Millisecond)
		l.Cut(l.relays[lateMember].Machine, l.Nodes[0].Stores[0].Machine)
		l.RunFor(200 * time.Millisecond)
		l.Heal()
	}
	l.expectLevel(t)
	brought, pulled := l.copies()
	if t.Logf("relays brought %.3f of the bytes, and it pulled %.3f", brought, pulled); brought+pulled > 1.2 {
		t.Fail()
	}
}
