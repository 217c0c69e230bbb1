package health

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// It may list the stores of a configuration that it is replaying.
func TestAStoreIsNotCalledUnknownByABrokerThatIsStarting(t *testing.T) {
	all := healthyAnswers()
	all[1].State = wire.BrokerStatus_RECOVERING
	if _, err := all.judged().SafeToStopStore(1, "s0:1", 0); err == nil || errors.Is(err, client.ErrNotFound) {
		t.Errorf("the answer is %v", err)
	}
}
