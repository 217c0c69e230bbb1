package appender

import (
	"testing"

	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

// The gateway checks a batch's keys, and is then held up until their topic has been made again.
func TestKeysThatWereCheckedForALostTopicDoNotReachOneWithOtherLanes(t *testing.T) {
	t.Parallel()
	cluster := tallytest.New(t, tallytest.Config{})
	backup := recoverytest.BackUp(t, cluster)
	backup.CreateTopic("remade", 2)
	a := newAppender(t, cluster, 8, 8)
	backup.Recover()
	backup.CreateTopic("remade", 4)
	for end, producer := range []int64{-1, 1} {
		b := batchOf(producer, 0, 10)
		b.Events[0].Topic, b.KeyedFor = "remade", 2
		wantStored(t, a, b, -1, errRemade)
		b.KeyedFor = 4
		wantStored(t, a, b, int64(end), nil)
	}
}
