package tallylog_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// So many long names do not fit in the first page of a description.
func TestADescriptionListsEachWorkerOfACrowdedGroupOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs many workers")
	}
	const workers = 200
	client := tallytest.New(t, tallytest.Config{SessionTimeout: time.Minute}).Client(0)
	var want []string
	for i := range workers {
		want = append(want, fmt.Sprintf("%0128d", i))
		runWorker(t, client, tallylog.WorkerConfig{Name: want[i]}, func(context.Context, tallylog.Batch) error { return nil })
	}
	var names []string
	for deadline := time.Now().Add(time.Minute); !slices.Equal(names, want); time.Sleep(100 * time.Millisecond) {
		group, err := client.DescribeGroup(t.Context(), tallytest.Group)
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("%d of %d workers are listed: %v", len(names), workers, err)
		}
		names = nil
		for _, w := range group.Workers {
			names = append(names, w.Name)
		}
		slices.Sort(names)
	}
}
