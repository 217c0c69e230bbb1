package kafka

import (
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/appender"
)

func TestKeysAreStillPlacedInATopicThatHasGoneSinceItWasDescribed(t *testing.T) {
	const lanes = 4
	key, now := []byte("account"), identitytest.New(4, 1).Cluster
	r := &appender.Run{Events: []lane.Fields{{Key: key}}, Counts: countsOf(tallylog.TopicConfig{Name: "gone", Lanes: lanes}, now)}
	r.Partition = int32(lane.OfKey(key, lanes))
	if err := followKeys(r); err != nil {
		t.Error(err)
	}
	if forebears := lane.Forebears(now.TopicNamed("gone"), 3); forebears != nil {
		t.Errorf("its lane has the forebears %v", forebears)
	}
}
