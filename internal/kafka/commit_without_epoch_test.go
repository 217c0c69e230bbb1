package kafka_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// docs/kafka.md: "A consumer that fences should skip a record with no epoch. It cannot
// commit that record, so the lane's owner will get it again."
func TestRecordThatCameWithNoEpochCannotBeCommitted(t *testing.T) {
	t.Parallel()
	// skipAndCommit does what examples/kafka/Payments.java does with the event at offset 0.
	skipAndCommit := func(r *rig, c *classic, epoch []string) {
		if c.commit(1); len(epoch) == 0 && r.group().Lanes[0].Committed != 0 {
			r.Error("the consumer got offset 0 with no epoch, skipped it, and committed it: nobody will handle it")
		}
	}

	// It has one connection for everything, as sarama does. The gateway has not seen the old one end.
	t.Run("an answer is lost with its connection", func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, tallylog.Event{})
		c := r.join("c", group)
		c.one(0) // this answer never reaches the client
		c.wire = r.dial("c")
		if records, _ := c.fetch(0, 1, time.Second); len(records) > 0 {
			skipAndCommit(r, c, header(records[0], epochHeader))
		}
	})

	t.Run("a fetch crosses an eager rebalance", func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, tallylog.Event{})
		c, fetcher := r.join("c", group), r.dial("c")
		fetcher.soon(0) // fetched ahead, and thrown away at the rebalance
		c.lanes = nil
		c.rejoin()
		// The next rebalance begins before the gateway has read the fetch that goes back.
		wantCode(t, ask[*kmsg.JoinGroupResponse](c.wire, joinRequest(group, c.id, topic, nil)).ErrorCode, nil)
		records, _ := fetcher.fetch(0, 1, time.Second)
		if len(records) == 0 {
			records, _ = fetcher.fetch(0, 1, time.Second)
		}
		wantCode(t, ask[*kmsg.SyncGroupResponse](c.wire, &kmsg.SyncGroupRequest{Version: 3, Group: group, MemberID: c.id}).ErrorCode, nil)
		if len(records) > 0 {
			skipAndCommit(r, c, header(records[0], epochHeader))
		}
	})
}
