package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAGroupOfSeveralTopicsIsRefusedWithTheReason(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		everyone := []string{"*"}
		r := newRig(t, tallytest.Config{
			Topics: []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: everyone, Readers: everyone}, {Name: "refunds", Lanes: 1, Writers: everyone, Readers: everyone}},
			Groups: []tallylog.GroupConfig{{Name: "matching", Topics: []string{topic, "refunds"}, Members: everyone}},
		}, log.instead)
		wantCode(t, ask[*kmsg.JoinGroupResponse](r.dial("c"), joinRequest("matching", "", topic, nil)).ErrorCode, kerr.InvalidGroupID)
		if !log.has("works on several topics") {
			t.Errorf("the log has no reason: %s", log.text.String())
		}
	})
}
