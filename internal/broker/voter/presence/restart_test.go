package presence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// restarted returns a broker whose first block has so many sessions, and a way to have one's worker dial it.
func restarted(t *testing.T, sessions int) (_ *broker, dial func(worker uint64)) {
	b := newBroker(t)
	credential, executed := b.keys.Credential(1, identity.Worker), b.log.Executed
	b.log.Executed = nil
	for range sessions {
		b.join(credential)
	}
	b.log.Executed = executed
	return b, func(worker uint64) { b.call(credential, worker) }
}

func TestARestartedBrokerWaitsWhileWorkersKeepComingBack(t *testing.T) {
	b, dial := restarted(t, 8)
	for worker := range uint64(7) {
		b.decide(time.Second)
		dial(1 + worker)
	}
	b.decide(time.Second)
	b.wantAccused("while they came back")
	b.decide(time.Second)
	b.wantAccused("once no more came", 8)
}

func TestARestartedBrokerWaitsNoLongerForADeadWorkerIfTheRestArePrompt(t *testing.T) {
	b, dial := restarted(t, 2)
	dial(1)
	b.decide(timeout + 2*blockPeriod)
	b.wantAccused("a session after the restart", 2)
}

func TestWorkersThatTrickleBackKeepADeadOnesSessionOnlySoLong(t *testing.T) {
	b, dial := restarted(t, 20)
	for worker := range uint64(13) {
		dial(1 + worker)
		b.decide(time.Second)
	}
	if !slices.Contains(b.accused, 20) {
		t.Errorf("four sessions after the restart, the broker had called only %v silent", b.accused)
	}
}
