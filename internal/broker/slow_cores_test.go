package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestARestartedBrokerCatchesUpOnACoreThatHasLittleToSpare(t *testing.T) {
	t.Parallel()
	restartOnSlowCore(t, 100)
}

// Without it the others are a bare quorum, so their pace costs the cluster its spare fault.
func TestABrokerWhoseCoreIsTooSlowForTheOthersPaceIsNotLeftBehind(t *testing.T) {
	known.Bug(t)
	restartOnSlowCore(t, 400)
}

func restartOnSlowCore(t *testing.T, slower time.Duration) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40, CheckpointBytes: 32 << 10})
	offerSteadily(l, 3, 64, 256)
	l.Nodes[3].Kill()
	l.RunFor(5 * time.Second)
	l.Nodes[3].Machine.Cores = &simhost.Cores{Count: 1, Costs: simhost.ServerCosts(slower)}
	l.Restart(3)
	l.Await("it has caught up and votes", time.Minute, func() bool {
		return l.status(3).State == wire.BrokerStatus_VOTING && l.status(3).Executed+10 > l.status(0).Executed
	})
}
