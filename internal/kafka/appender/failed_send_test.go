package appender

import (
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// The send with which a new epoch passes over a stored record is fenced, and so counts for nothing.
func TestRepeatedRecordWhoseSendFailedIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	for name, epoch := range map[string]int16{"in that epoch": 1, "in the next": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := tallytest.New(t, tallytest.Config{})
			a := newAppender(t, cluster, 8, 8)
			wantStored(t, a, sentOn(1, 0, 0, 10), 0, nil)
			wantTold(t, a, movedToLaneOne(sentOn(1, 1, 0, 11)), 0)
			if _, err := cluster.Client(0).OpenProducer(t.Context(), namePrefix+"g.1"); err != nil {
				t.Fatal(err)
			}
			wantStored(t, a, sentOn(1, 1, 0, 10), -1, tallylog.ErrFenced)
			wantNoCopy(t, cluster, func() (int64, error) { return store(t.Context(), a, sentOn(1, epoch, 0, 10)) })
		})
	}
}
