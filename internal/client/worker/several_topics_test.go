package worker_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/liar"
)

// twoTopics is a cluster whose group has them. The test sends one block's events at a time, and so knows their order.
type twoTopics struct {
	*brokertest.Cluster
	t        *testing.T
	producer *producer.Producer
	reader   *client.Client
	sent     map[uint32][]wire.TopicID // by lane, for each event
	handled  map[uint32][]wire.TopicID
}

func startTwoTopics(t *testing.T, lanes uint32) *twoTopics {
	t.Parallel()
	keys := identitytest.New(4, 1, patient, func(c *wire.Cluster) {
		first := c.Topics[0]
		first.Lanes = lanes
		c.Groups[0].Topic, c.Groups[0].MoreTopics = lane.Topics{1, 2}.Wire()
		c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "refunds", Lanes: lanes, Writers: first.Writers, Readers: first.Readers})
	}).Cheap()
	c := &twoTopics{Cluster: brokertest.Start(t, keys, 1), t: t, sent: map[uint32][]wire.TopicID{}, handled: map[uint32][]wire.TopicID{}}
	c.reader, _ = c.Client(0, identity.Reader)
	core, _ := c.Client(0, identity.Producer)
	producer.Open(producer.Config{Client: core}, 5*time.Second, func(opened *producer.Producer, _ error) { c.producer = opened })
	c.Await("the producer opens", 5*time.Second, func() bool { return c.producer != nil })
	return c
}

func (c *twoTopics) send(topic wire.TopicID, number uint32, count, size int) {
	events := slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: topic, Number: number}, Value: make([]byte, size)}}, count)
	ticket, _, err := c.producer.Add(nil, events)
	if err != nil {
		c.t.Fatal(err)
	}
	c.Await("the events are appended", 10*time.Second, func() bool {
		select {
		case <-ticket.Done():
			return true
		default:
			return false
		}
	})
	c.sent[number] = append(c.sent[number], slices.Repeat([]wire.TopicID{topic}, count)...)
}

// work starts a worker whose handler may be nil.
func (c *twoTopics) work(handle func(worker.Call) error) *worker.Runner {
	core, _ := c.Client(1, identity.Worker)
	config := worker.Config{Client: core, Group: identitytest.Group, Topic: 1, MoreTopics: lane.Topics{2}}
	return worker.Run(config, 100, func(call worker.Call, done func(error)) func(wire.Cause) {
		var err error
		finished := len(call.Events)
		if handle != nil {
			err, finished = handle(call), 1
		}
		c.handled[call.Lane] = append(c.handled[call.Lane], slices.Repeat([]wire.TopicID{call.Topic}, finished)...)
		core.Loop.Post(func() { done(err) })
		return nil
	})
}

// drain requires every commit that it sees to be a prefix of its lane's order, and the handler to have had that order.
func (c *twoTopics) drain(limit time.Duration) {
	c.t.Helper()
	describe := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: identitytest.Group}}}}}
	for deadline, left := c.Elapsed()+limit, 1; left > 0; {
		var rows []*wire.GroupLaneInfo
		c.reader.Submit(describe, 5*time.Second, func(r *wire.Result, _ error) { rows = r.GetGroup().GetInfo().GetLanes() })
		c.Await("the group is described", 5*time.Second, func() bool { return rows != nil })
		left = 0
		for number, order := range c.sent {
			first, second := rows[number].Committed, rows[len(rows)/2+int(number)].Committed
			prefix := slices.DeleteFunc(slices.Clone(order[:first+second]), func(topic wire.TopicID) bool { return topic != 1 })
			if left += len(order) - int(first+second); len(prefix) != int(first) {
				c.t.Fatalf("lane %d is committed to %d and %d, which is no prefix", number, first, second)
			}
		}
		if c.Elapsed() > deadline {
			c.t.Fatalf("%d events are still not committed", left)
		}
	}
	for number, order := range c.sent {
		if !slices.Equal(c.handled[number], order) {
			c.t.Errorf("lane %d got %v, not %v", number, c.handled[number], order)
		}
	}
}

// Each worker in turn is told another lie about where the topics end. The first topic's events take longer to fetch.
func TestNoLiarChangesOrHoldsUpTheOrderOfTwoTopics(t *testing.T) {
	for seat := range wire.Seat(4) {
		t.Run(fmt.Sprint("broker ", seat), func(t *testing.T) {
			c, tally := startTwoTopics(t, 1), &liar.Tally{}
			c.Nodes[seat].Kill()
			c.Restart(seat, func(b *broker.Config) {
				b.Network, b.Disk = liar.Wrap(liar.Config{
					Loop: b.Loop, Network: b.Network, Disk: b.Disk, Trust: b.Trust, Credential: b.Credential, Notary: b.Notary,
					Lies: []string{"reorder"}, Gang: []wire.MemberID{wire.MemberID(seat)}, Active: func() bool { return true }, Tally: tally,
				})
			})
			c.Await("every broker votes", 10*time.Second, c.AllVoting)
			for range 8 {
				for range 6 {
					c.send(1, 0, 2, 200<<10)
					c.send(2, 0, 1, 10)
				}
				runner := c.work(nil)
				c.drain(5 * time.Second)
				c.send(2, 0, 1, 10)
				c.drain(2 * time.Second)
				runner.Leave()
				c.RunFor(time.Second)
			}
			if tally.Counts()["reorder"] == 0 {
				t.Error("no lie was told")
			}
		})
	}
}

// A worker can borrow memory for only some of them at once, and needs the next of both topics to choose.
func TestLargeEventsInTwoTopicsOfManyLanesAllCome(t *testing.T) {
	const lanes, large = 512, 96
	c := startTwoTopics(t, lanes)
	for number := range uint32(large) {
		for i := range uint32(3) {
			c.send(wire.TopicID(1+(number+i)%2), number, 1, 140<<10)
		}
	}
	c.work(nil)
	c.drain(10 * time.Second)
}

// A commit can list only so many, so most commits are cut.
func TestRejectionsInTwoTopicsAreCommittedInTheirOrder(t *testing.T) {
	c := startTwoTopics(t, 3)
	for i := range 60 {
		c.send(wire.TopicID(1+i%2), uint32(i/2%3), group.MaxRejections/cmp.Or(i%7, 1), 10)
	}
	c.work(func(call worker.Call) error {
		return &worker.Rejection{Offset: call.Offset, Reason: fmt.Sprint("no such account in payment ", call.Offset)}
	})
	c.drain(10 * time.Second)
}
