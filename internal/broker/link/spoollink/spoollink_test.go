package spoollink

import (
	"reflect"
	"testing"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

func someStep() *Step {
	row := func(index uint32, local lane.Event, chain byte) payloads.Row {
		name := payloads.Name{Ref: batch.Ref{Stream: 3, Number: uint64(index), Hash: proof.Hash{4}}, Size: 900, Index: index, Chapter: payloads.Chapter{After: 5, Height: 9, Hash: proof.Hash{6}}}
		return payloads.Row{
			Part:   payloads.Part{Name: name, At: 10 + uint32(chain), Length: 20, Shared: index > 0},
			Origin: lane.Origin{Member: 2, Producer: 7, Time: 100 + int64(index), Height: 6 + uint64(index)}, Local: local, Chain: proof.Hash{chain},
		}
	}
	return &Step{Stamp{1, 2}, []payloads.Stretch{
		{Lane: lane.ID{Topic: 1, Number: 2}, Before: lane.Head{End: 8, Chain: proof.Hash{1}}, Rows: []payloads.Row{row(0, nil, 0), row(1, lane.Event("own"), 2)}},
		{Lane: lane.ID{Topic: 2}, Rows: []payloads.Row{row(1, nil, 3)}},
	}}
}

func TestOrdersAndAnswersComeAsTheyWereSent(t *testing.T) {
	order, answer := &wire.SweepOrder{}, &wire.SweepAnswer{}
	err := wire.Decode(wire.Marshal(someStep().Order()), order)
	if step, stepErr := StepIn(order); err != nil || stepErr != nil || !reflect.DeepEqual(step, someStep()) {
		t.Errorf("the step came as %+v: %v, %v", step, err, stepErr)
	}
	sent := &Survey{
		Stamp: Stamp{1, 2}, Needs: lane.Table[uint64]{1: {0, 5}, 3: {9}}, Leads: lane.Table[uint64]{1: {4, 5}, 3: {9}},
		Late: []lane.ID{{Topic: 1, Number: 1}}, SweptBelow: []uint64{7}, Rivalled: []string{"audit"}, Backlog: true,
	}
	if survey, err := SurveyIn(sent.Order()); err != nil || !reflect.DeepEqual(survey, sent) {
		t.Errorf("the survey came as %+v: %v", survey, err)
	}
	held := Holdings{[]Holding{{lane.Ranges{{From: 0, To: 4}, {From: 6, To: 7}}, []uint64{3}, 9, 2}}, 100, 40, 20}
	if err := wire.Decode(wire.Marshal(held.Answer()), answer); err != nil || !reflect.DeepEqual(HoldingsIn(answer), held) {
		t.Errorf("the holdings came as %+v: %v", HoldingsIn(answer), err)
	}
}

func TestAReplaysCallsAndAnswersComeAsTheyWereSent(t *testing.T) {
	sent := &ReplayCall{Slot: 2, MaxBytes: 100, Wants: []Want{{lane.ID{Topic: 1, Number: 2}, lane.Range{From: 3, To: 4}}}}
	if call, err := ReplayCallIn(sent.Message()); err != nil || !reflect.DeepEqual(call, sent) {
		t.Errorf("the call came as %+v: %v", call, err)
	}
	for _, m := range []*wire.ReplayCall{{Slot: MaxReplays}, {MaxBytes: MaxReplayStep + 1}, {From: []uint64{1}}, {Lanes: sent.Message().Lanes, From: []uint64{1}, To: []uint64{1}}} {
		if _, err := ReplayCallIn(m); err == nil {
			t.Errorf("%v passed", m)
		}
	}
	given, answer := ReplayStep{someStep().Stretches, []lane.ID{{Topic: 1}}}, &wire.ReplayAnswer{}
	err := wire.Decode(wire.Marshal(given.Answer(1)), answer)
	if step, stepErr := ReplayStepIn(answer); err != nil || stepErr != nil || !reflect.DeepEqual(step, given) {
		t.Errorf("the step came as %+v: %v, %v", step, err, stepErr)
	}
}

func TestTheAnswerToACallFitsItsFrameAndAStoreWithNoSpoolHasNothing(t *testing.T) {
	call, largest := &Call{}, lane.EventOverhead+lane.MaxEventSize
	for call.Add(Stamp{}, spool.Ask{MaxBytes: 1, FirstBytes: largest}) {
		if len(call.Asks)*(spool.Overhead+largest) > storelink.MaxReadBytes {
			t.Fatalf("a call took %d asks that may each bring the largest event", len(call.Asks))
		}
	}
	for _, p := range call.PiecesIn(&wire.StoreAnswer{Process: 1}, nil) {
		if !reflect.DeepEqual(p, spool.Nothing()) {
			t.Errorf("found %+v", p)
		}
	}
}

func FuzzSteps(f *testing.F) {
	f.Add(wire.Marshal(someStep().Order()))
	f.Fuzz(func(t *testing.T, b []byte) {
		order := &wire.SweepOrder{}
		if wire.Decode(b, order) != nil {
			return
		}
		step, err := StepIn(order)
		for i := 0; err == nil && i < len(step.Stretches); i++ {
			if len(step.Stretches[i].Rows) == 0 {
				t.Errorf("a step passed as %+v", step)
			}
		}
	})
}
