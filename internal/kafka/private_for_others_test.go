package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// The gateway's member became a reader after the first event was sent.
func TestAConsumerIsNotLedPastAnEventThatOthersCanOpen(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-1"}}},
		Groups: []tallylog.GroupConfig{{Name: group, Topic: topic, Members: []string{"bank-1"}}},
	})
	r.fill(0, tallylog.Event{Value: []byte("for bank-1")})
	admin := must(tallylog.Dial(t.Context(), r.cluster.AdminProfile()))(t)
	defer func() { _ = admin.Close() }()
	both := []string{"bank-0", "bank-1"}
	must(admin.Admin().Propose(t.Context(), "",
		tallylog.UpdateTopic(topic, func(c *tallylog.TopicConfig) { c.Readers = both }),
		tallylog.UpdateGroup(group, func(c *tallylog.GroupConfig) { c.Members = both })))(t)
	r.fill(0, tallylog.Event{Value: []byte("for both")})
	r.crash()

	c := r.join("c", group)
	if records, code := c.fetch(0, 1<<20, patience); len(records) > 0 || !kerr.IsRetriable(kerr.ErrorForCode(code)) {
		t.Fatalf("the fetch gave %v, %v", records, kerr.ErrorForCode(code))
	}
	wantCode(t, c.commit(1), kerr.PolicyViolation)
	r.wantCommitted(0)
	if got := r.dial("outsider").second(1); string(got.Value) != "for both" {
		t.Errorf("a later offset gave %q", got.Value)
	}
}
