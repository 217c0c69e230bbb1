package appender

import (
	"testing"

	"github.com/tallyway/tallylog/tallytest"
)

// The client never reads the second gateway's answer, and comes back to the first in a new epoch.
func TestRecordThatAnotherGatewayStoredIsNotStoredAgainByTheFirstInANewEpoch(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	first, second := newAppender(t, cluster, 8, 8), newAppender(t, cluster, 8, 8)
	second.prefix = namePrefix + "other."
	wantTold(t, first, sentOn(1, 0, 0, 10), 0)
	first.Rest(1)
	wantStored(t, second, sentOn(1, 0, 1, 11), 1, nil)
	second.Rest(1)
	wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), first, sentOn(2, 1, 0, 11)) })
}

// The first gateway has not seen the client leave. librdkafka can stop for good when it is told of a gap.
func TestClientThatComesBackIsNotBlamedForTheBatchesThatAnotherGatewayStored(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	first, second := newAppender(t, cluster, 8, 8), newAppender(t, cluster, 8, 8)
	second.prefix = namePrefix + "other."
	wantTold(t, first, sentOn(1, 0, 0, 10), 0)
	wantTold(t, second, sentOn(1, 0, 1, 11), 1)
	wantTold(t, first, sentOn(2, 0, 2, 12), 2)
	wantStored(t, first, sentOn(2, 0, 4, 13), -1, ErrGap)
}

func TestRecordThatAnotherGatewayStoredIsNotStoredAgainOnAConnectionThatStayedOpen(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	first, second := newAppender(t, cluster, 8, 8), newAppender(t, cluster, 8, 8)
	second.prefix = namePrefix + "other."
	wantTold(t, first, sentOn(1, 0, 0, 10), 0)
	wantStored(t, second, sentOn(1, 0, 1, 11), 1, nil)
	wantStored(t, first, sentOn(1, 1, 0, 11), -1, errUnsure)
}
