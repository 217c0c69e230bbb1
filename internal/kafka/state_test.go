package kafka_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/tallytest"
)

func TestSecondGatewayOfOneNameDoesNotShareItsState(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	config := r.config
	config.Timeout = 100 * time.Millisecond
	if _, err := kafka.New(t.Context(), config); err == nil || !strings.Contains(err.Error(), "--name") {
		t.Fatalf("a second gateway got %v", err)
	}
}
