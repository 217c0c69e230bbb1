package order

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/host/measure"

	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func TestOneLongSyncIsForgottenWhileNothingIsDecided(t *testing.T) {
	w := simhost.New(1)
	log := &voteLog{loop: w.Machine("broker").Start(nil, nil).Loop, typical: measure.Average[time.Duration]{Mean: time.Second}, ended: w.Now()}
	w.RunFor(300 * time.Millisecond)
	betweenIdleBlocks := log.syncTime()
	if w.RunFor(3 * time.Second); betweenIdleBlocks != time.Second || log.syncTime() > 20*time.Millisecond {
		t.Errorf("a sync is said to take %v, and later %v", betweenIdleBlocks, log.syncTime())
	}
}
