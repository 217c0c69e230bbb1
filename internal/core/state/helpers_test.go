package state_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var event = statetest.Event

func newLog(edits ...func(*wire.Cluster)) *statetest.Log {
	return statetest.New(identitytest.New(7, 1, edits...).Cheap())
}

func laneID(number uint32) lane.ID { return lane.ID{Topic: identitytest.TopicID, Number: number} }

// results decodes the results of a block's first bundle.
func results(t rapid.TB, outcome *state.Outcome) []*wire.BatchResult {
	t.Helper()
	var all []*wire.BatchResult
	for _, leaf := range outcome.Results[0].Leaves {
		result := new(wire.BatchResult)
		if err := wire.Decode(leaf, result); err != nil {
			t.Fatal(err)
		}
		all = append(all, result)
	}
	return all
}

func wantStatuses(t *testing.T, outcome *state.Outcome, want ...wire.BatchResult_Status) {
	t.Helper()
	got := results(t, outcome)
	if !slices.EqualFunc(got, want, func(r *wire.BatchResult, s wire.BatchResult_Status) bool { return r.Status == s }) {
		t.Fatalf("results are %v, want %v", got, want)
	}
}

func wantOffsets(t *testing.T, result *wire.BatchResult, want ...uint64) {
	t.Helper()
	if result.Status != wire.BatchResult_APPENDED || !slices.Equal(result.Offsets, want) {
		t.Fatalf("result is %v, want offsets %v", result, want)
	}
}

func wantRefusal(t *testing.T, refusal *wire.Refusal, want wire.Refusal_Code) {
	t.Helper()
	if refusal == nil || refusal.Code != want {
		t.Fatalf("refusal is %v, want %v", refusal, want)
	}
}

// idle runs an empty block for each second of d, and returns the last outcome.
func idle(l *statetest.Log, d time.Duration) (last *state.Outcome) {
	for range d / time.Second {
		l.Advance(time.Second)
		last = l.Execute(nil)
	}
	return last
}
