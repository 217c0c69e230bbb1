package apitest

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestStatusListsNoProposalThatHasBeenApplied(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{})
		expectOpen := func(want int) {
			t.Helper()
			if status, err := cluster.Client(2).Status(t.Context()); err != nil || len(status.Proposals) != want {
				t.Errorf("the status has the proposals %v (%v)", status.Proposals, err)
			}
		}
		p, err := cluster.Client(0).Admin().Propose(t.Context(), "", tallylog.DeleteGroup(tallytest.Group))
		for member := 1; member < 3 && err == nil; member++ {
			time.Sleep(2300 * time.Millisecond)
			expectOpen(1)
			_, err = cluster.Client(member).Admin().Approve(t.Context(), p.ID)
		}
		if expectOpen(0); err != nil {
			t.Fatal(err)
		}
	})
}

func TestItIsNotSafeToStopABrokerThatIsNotKnown(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		status, err := madeup.Cluster(t, tallytest.Config{}).Client(0).Status(t.Context())
		if err = errors.Join(err, status.SafeToStop(9, 0)); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("got %v", err)
		}
	})
}
