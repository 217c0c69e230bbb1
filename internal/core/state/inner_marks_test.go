package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// loadInTurn gives each of many topics that share a size its events, and checks that each keeps
// its share, and that together they take no more than a quarter more, beside a slack for each.
func loadInTurn(t *testing.T, slack uint64, load func(*statetest.Log, wire.TopicID)) {
	const topics, size = 32, 16 * megabyte
	l := newLog(retain(time.Hour, size, size/8), noGroups, func(c *wire.Cluster) {
		for id := uint32(2); id <= topics; id++ {
			c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: fmt.Sprint("topic-", id), Lanes: 1, Writers: []uint32{0}, Readers: []uint32{0}})
		}
	})
	for topic := wire.TopicID(1); topic <= topics; topic++ {
		load(l, topic)
		idle(l, 2*time.Second)
	}
	idle(l, 10*time.Second)
	var all uint64
	for topic := wire.TopicID(1); topic <= topics; topic++ {
		kept := describeTopic(l, topic).GetTopic().GetRetention().GetKeptBytes()
		if all += kept; kept < size/topics {
			t.Errorf("topic %d keeps only %d bytes", topic, kept)
		}
	}
	if all > size+size/4+topics*slack {
		t.Errorf("the topics keep %d bytes, with a size of %d", all, size)
	}
}

func eventsOf(topic wire.TopicID, count, size int) []lane.Fields {
	return slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: topic}, Value: make([]byte, size)}}, count)
}

func TestTopicsThatEachGetOneLargeBatchKeepOnlyTheirShares(t *testing.T) {
	loadInTurn(t, 0, func(l *statetest.Log, topic wire.TopicID) { l.Append(eventsOf(topic, 200, 10_000)...) })
}

func TestTopicsThatEachOnceHadAllTheRoomKeepOnlyTheirShares(t *testing.T) {
	loadInTurn(t, 0, func(l *statetest.Log, topic wire.TopicID) {
		for range 8/topic + 1 {
			l.Append(eventsOf(topic, 200, 10_000)...)
		}
	})
}

// A topic keeps its size, and an event goes only as a whole.
func TestATopicKeepsAtMostOneEventBeyondItsSize(t *testing.T) {
	const event = 1_000_000
	loadInTurn(t, event, func(l *statetest.Log, topic wire.TopicID) { l.Append(eventsOf(topic, 3, event)...) })
}

func TestTopicsWhoseEventsAreLargerThanTheirSharesStayWithinAQuarterMore(t *testing.T) {
	known.Bug(t)
	loadInTurn(t, 0, func(l *statetest.Log, topic wire.TopicID) { l.Append(eventsOf(topic, 1, 1_000_000)...) })
}
