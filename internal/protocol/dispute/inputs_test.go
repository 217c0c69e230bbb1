package dispute

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Earlier rules appended such a result in a group of one topic.
func TestAResultProvesItsInputsThoughItsWorkerNamedOtherTopics(t *testing.T) {
	emission := &wire.Emission{Group: "g", Topic: 1, From: []uint64{5}, Results: []uint32{1}, MoreTopics: []byte{1}}
	commit := &wire.Commit{Worker: 7, Lanes: []*wire.LaneCommit{{Lane: 3, Offset: 9}}, Emission: wire.Encode(emission)}
	body := wire.Encode(&wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}}})
	trailer, fields := batch.Trailer{Commit: wire.Encode(&wire.SignedRequest{Body: body})}, statetest.Event(0, "result")
	event := lane.Event(fields.Append(nil))
	leaf := lane.Leaf(new(event.Digest()))
	inputs := (&Event{Event: event, Facts: &wire.EventFacts{Leaves: leaf[:], Trailer: trailer.Append(nil)}}).Inputs()
	if len(inputs) != 1 || inputs[0].Worker != 7 || inputs[0].Topic != 1 || inputs[0].Lane != 3 || inputs[0].From != 5 || inputs[0].To != 9 {
		t.Errorf("its inputs are %v", inputs)
	}
}
