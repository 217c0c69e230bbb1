package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Each new client starts from the founding configuration, as a command does from its cluster file.
func TestStatusComesWithThePresentConfigurationIfAQuorumCanGiveIt(t *testing.T) {
	const deadline = 2 * time.Second
	l := startLoaded(t, 4, keepAll())
	next := control.Unchanged(l.Keys.Cluster)
	next.Settings.RetentionAge *= 2
	l.Carry(next, 0, 1, 2)
	l.RunFor(time.Second)

	for dead, want := range []uint64{next.Version, next.Version, l.Keys.Cluster.Version()} {
		core, _ := l.Client(1, identity.Reader)
		var known uint64
		core.Status(deadline, func([]*wire.BrokerStatus) { known = core.Trust.Cluster().Version() })
		l.Await("the status comes", 2*deadline, func() bool { return known != 0 })
		if known != want {
			t.Errorf("with %d brokers dead, the status came with version %d of the configuration, want %d", dead, known, want)
		}
		l.Nodes[3-dead].Kill()
		l.RunFor(time.Second)
	}
}
