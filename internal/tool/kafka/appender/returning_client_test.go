package appender

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// The client never reads the second gateway's answer, and comes back to the first in a new epoch.
func TestRecordThatAnotherGatewayStoredIsNotStoredAgainByTheFirstInANewEpoch(t *testing.T) {
	known.Bug(t)
	cluster := tallytest.New(t, tallytest.Config{})
	first, second := newAppender(t, cluster, 8, 8), newAppender(t, cluster, 8, 8)
	second.prefix = namePrefix + "other."
	wantTold(t, first, sentOn(1, 0, 0, 10), 0)
	first.Rest(1)
	wantStored(t, second, sentOn(1, 0, 1, 11), 1, nil)
	second.Rest(1)
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), first, sentOn(2, 1, 0, 11)) })
}
