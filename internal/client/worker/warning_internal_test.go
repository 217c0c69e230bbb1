package worker

import (
	"testing"
	"time"
)

func TestAStandbyThatMissedItsLanesHeedsNoWarning(t *testing.T) {
	standby := &session{}
	standby.noteWarning(true)
	if standby.heedWarning(nil, time.Second); standby.insisting {
		t.Error("it asks every broker, with no lane to ask for")
	}
}
