package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Each topic gets several times its share in one batch, and all those are more than a disk.
func TestTopicsThatAreLoadedInTurnFillNoDiskAndKeepTheirShares(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	const topics, size, events = 16, 8 << 20, 100
	l := startLoadedWith(t, 4, func(c *wire.Cluster) {
		all := c.Topics[0].Writers
		c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: size}
		for id := uint32(2); id <= topics; id++ {
			c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: fmt.Sprint("topic-", id), Lanes: 1, Writers: all, Readers: all})
		}
	})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(32 << 20)
	}
	for topic := wire.TopicID(topics); topic > 0; topic-- {
		if _, _, err := l.producer.Add(nil, slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: topic}, Value: make([]byte, 20_000)}}, events)); err != nil {
			t.Fatal(err)
		}
		if !l.append(1, 20*time.Second) {
			t.Fatalf("appends have stopped at topic %d: %v", topic, l.status(0))
		}
	}
	l.RunFor(5 * time.Second)
	l.replaceEveryDisk()

	admin, _ := l.Client(0, identity.Admin)
	for topic := uint32(1); topic <= topics; topic++ {
		described := l.request(admin, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: topic}}}, 5*time.Second).GetTopic()
		start := described.GetStarts()[0]
		if kept := described.GetRetention().GetKeptBytes(); kept < size/topics || start == 0 {
			t.Errorf("topic %d keeps %d bytes, from offset %d", topic, kept, start)
		}
		if got := l.ask(&wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: topic, Offset: start}}}); got.Event == nil {
			t.Errorf("the first kept event of topic %d gives %v", topic, got)
		}
	}
}
