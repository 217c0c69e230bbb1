package appender

import (
	"strconv"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

func oneLane(t *testing.T, reader string) *tallytest.Cluster {
	return tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{reader}},
	}})
}

// unnamed is a payment of a client that gives no name and sends an old version.
func unnamed(id int, b records.Batch) records.Batch {
	b.Windowless = true
	return redated(paying(strconv.Itoa(id), b))
}

func TestUnknownClientThatMayDateAnewIsServedInANewEpochOnATrimmedTopic(t *testing.T) {
	t.Parallel()
	cluster := oneLane(t, "*")
	a := newAppender(t, cluster, 8, 8)
	wantTold(t, a, unnamed(0, sentOn(1, 0, 0, 10)), 0)
	trimAll(t, cluster)
	const batches = maxUnanswered + 2
	for i := 1; i < batches; i++ {
		wantTold(t, a, unnamed(i, sentOn(1, 0, int32(i), 10+int64(i))), int64(i))
	}
	// It still has no copy stored of what it dates anew within its window, or repeats from beyond it.
	wantStored(t, a, unnamed(batches-1, sentOn(2, 1, 0, 100)), -1, errUnsure)
	wantStored(t, a, unnamed(0, sentOn(3, 2, 0, 10)), -1, errUnsure)
	wantTold(t, a, unnamed(batches, sentOn(4, 3, 0, 100)), batches)
}

func TestRefusalsEndForAReleasedGatewaysProducerThatMayDateAnew(t *testing.T) {
	t.Parallel()
	cluster := oneLane(t, "bank-1")
	sendAsReleased(t, cluster, 1, batchOf(7, 0, 10).Events)
	a := newAppender(t, cluster, 8, 8)
	inEpoch := func(epoch int16) records.Batch {
		b := unnamed(int(epoch), sentOn(1, epoch, 0, 20))
		b.ProducerID = 7
		return b
	}
	wantStored(t, a, inEpoch(1), -1, errUnsure) // it may be the one stored record
	wantTold(t, a, inEpoch(2), 1)
}
