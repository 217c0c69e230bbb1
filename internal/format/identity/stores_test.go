package identity_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestTheBudgetOfBatchesCountsForEachStore(t *testing.T) {
	for name, c := range map[string]struct {
		setting uint32
		stores  []int
		want    int
	}{
		"no stores":                {40_000, []int{0, 0, 0, 0}, 40_000},
		"one member has none":      {40_000, []int{6, 6, 0, 6}, 40_000},
		"the fewest count":         {40_000, []int{6, 2, 6, 3}, 80_000},
		"up to what voters manage": {40_000, []int{6, 6, 6, 6}, 120_000},
		"a setting above that":     {200_000, []int{6, 6, 6, 6}, 200_000},
	} {
		keys := identitytest.New(4, 1, identitytest.Stores(c.stores...), func(w *wire.Cluster) { w.Settings.BatchesPerSecond = c.setting })
		if got := keys.Cluster.BatchBudget(); got != c.want {
			t.Errorf("%s: the budget is %d, want %d", name, got, c.want)
		}
	}
}
