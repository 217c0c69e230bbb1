package kafka_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

const fetchWait = 500 * time.Millisecond

func TestConsumerThatGetsNoHeartbeatThroughAfterARestartGetsAnErrorAndNoRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, tallylog.Event{})
	c := r.joinBriefly("c")
	eventually(t, "it has had the lane", func() bool {
		synced := ask[*kmsg.SyncGroupResponse](c.wire, &kmsg.SyncGroupRequest{Version: 3, Group: group, MemberID: c.id})
		if synced.ErrorCode != 0 {
			c = r.joinBriefly("c")
		}
		return bytes.Contains(synced.MemberAssignment, []byte(topic))
	})
	r.crash()
	r.crash()
	fetcher := r.dial("c")
	wantCode(t, fetcher.verdict(0), kerr.TopicAuthorizationFailed)

	// It was a reader after all, and the consumer now says that it leaves.
	ask[*kmsg.LeaveGroupResponse](r.dial("c"), &kmsg.LeaveGroupRequest{Group: group, MemberID: c.id})
	wantCode(t, fetcher.verdict(0), nil)
}

// It has one connection for everything, as sarama does. The gateway has not seen the old one end.
func TestConsumerThatGetsNoHeartbeatThroughOnANewConnectionGetsNoRecordWithoutItsEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{})
	c := r.join("c", group)
	c.one(0) // this answer never reaches the client
	c.wire = r.dial("c")
	for _, wait := range []time.Duration{7 * time.Second, fetchWait} {
		if records, code := c.fetch(0, 1, wait); len(records) > 0 || code != 0 {
			t.Fatalf("it got %d records with no epoch, and the error %d", len(records), code)
		}
	}
}
