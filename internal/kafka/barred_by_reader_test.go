package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// A consumer that fetched over a connection of its own, and skipped the record, sends the same requests.
func TestReaderWithItsClientIDDoesNotKeepAConsumerFromCommitting(t *testing.T) {
	known.Bug(t)
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	r.fill(0, tallylog.Event{})
	reader := r.dial("c")
	eventually(t, "the reader is served", func() bool {
		records, _ := reader.fetch(0, 1, fetchWait)
		return len(records) > 0
	})
	must(0, reader.Close())(t)
	paused := &classic{wire: r.dial("c"), group: group, id: "of an earlier gateway"}
	wantCode(t, paused.heartbeat(), kerr.UnknownMemberID)
	c := r.join("c", group)
	c.one(0)
	code := c.commit(1)
	if code == kerr.RebalanceInProgress.Code {
		c.lanes = nil
		c.awaitLanes()
		c.one(0)
		code = c.commit(1)
	}
	wantCode(t, code, nil)
}
