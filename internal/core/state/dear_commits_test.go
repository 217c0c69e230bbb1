package state_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// The group's other members run no worker meanwhile, as between the runs of a nightly job.
func TestAHostileWorkerThatHasLeftKeepsNoOtherMembersSendsWaiting(t *testing.T) {
	known.Bug(t)
	hostile, worker := wasteful()
	honest := hostile.OpenProducer(0, "")
	hostile.commitSingly(t, worker, 0, 0, 400)
	hostile.ask(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: &wire.Commit{Worker: worker, Leaving: true}}})
	if idle(hostile.Log, 2*time.Minute); len(hostile.describe().Workers) > 0 {
		t.Fatal("the worker has not left")
	}
	if !sends(t, hostile.Log, honest, event(0, "pay")) {
		t.Errorf("the topic has %v", retentionOf(hostile.Log, 1))
	}
}
