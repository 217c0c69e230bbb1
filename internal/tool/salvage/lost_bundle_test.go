package salvage_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
)

// The next test takes the same steps with the bundle kept, so its loss alone stops the cluster.
func TestAClusterGoesOnAfterEveryCopyOfOneBundleIsLost(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	s.stopAfterTwoEvents(true)
	s.expectServiceAfterRecovery()
}

func TestAClusterGoesOnIfOneCopyOfItsLastBundleIsLeft(t *testing.T) {
	t.Parallel()
	s := start(t, uint32(identity.NewestRules))
	s.stopAfterTwoEvents(false)
	s.expectServiceAfterRecovery()
}

func (s *stopped) expectServiceAfterRecovery() {
	s.recoverFromLast()
	s.RunFor(time.Minute)
	s.produce("b", firstLane)(1)
}
