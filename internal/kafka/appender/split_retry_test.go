package appender

import (
	"testing"

	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

// runOf has a record for each date, and comes on one connection.
func runOf(epoch int16, sequence int32, dates ...int64) records.Batch {
	b := sentOn(1, epoch, sequence, dates[0])
	for _, date := range dates[1:] {
		b.Events = append(b.Events, batchOf(1, 0, date).Events...)
	}
	return b
}

func TestRecordsOfARetryThatWasSplitAreStoredOnceInANewEpoch(t *testing.T) {
	t.Parallel()
	begin := func(t *testing.T) *Appender {
		t.Parallel()
		a := newAppender(t, tallytest.New(t, tallytest.Config{}), 8, 8)
		abandon(t, a, runOf(0, 0, 10, 11, 12))
		abandon(t, a, runOf(0, 3, 13))
		return a
	}
	t.Run("no part is answered", func(t *testing.T) {
		a := begin(t)
		abandon(t, a, runOf(0, 0, 10))
		abandon(t, a, runOf(0, 1, 11, 12))
		wantTold(t, a, runOf(1, 0, 10, 11, 12, 13, 14), 0)
	})
	t.Run("the new epoch splits them too", func(t *testing.T) {
		a := begin(t)
		abandon(t, a, runOf(0, 1, 11, 12))
		wantTold(t, a, runOf(1, 0, 10, 11, 12), 0)
		wantTold(t, a, runOf(1, 3, 12), 4) // a new payment, for which it has given up 13
	})
	t.Run("the first part is answered", func(t *testing.T) {
		a := begin(t)
		wantTold(t, a, runOf(0, 0, 10), 0)
		wantTold(t, a, runOf(1, 0, 11, 12, 13, 14), 1)
	})
}
