package pace

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/protocol/tempo"
)

func TestSchedule(t *testing.T) {
	for name, c := range map[string]struct {
		Conditions
		want Schedule
	}{
		"one site":             {Conditions{0, 2 * ms, ms, 8 * ms, 0, 0, 0}, Schedule{5 * ms, 5 * ms, 8 * ms, 0}},
		"voters and stores":    {Conditions{0, 2 * ms, ms, 8 * ms, 2, 0, 0}, Schedule{ms, 5 * ms / 2, 4 * ms, 8 * ms}},
		"a busy machine":       {Conditions{easyLateness, 4 * ms, ms, 16 * ms, 0, 0, 0}, Schedule{3 * ms, 5 * ms, 8 * ms, 0}},
		"a busy voter":         {Conditions{160 * time.Microsecond, 2 * ms, ms, 16 * ms, 2, 0, 0}, Schedule{ms, 5 * ms / 2, 4 * ms, 8 * ms}},
		"voters that share":    {Conditions{ms, 9 * ms, ms, 30 * ms, 2, 0, 0}, Schedule{30 * ms, 5 * ms / 2, 40 * ms, 40 * ms}},
		"distant sites":        {Conditions{0, 60 * ms, 55 * ms, 200 * ms, 0, 0, 0}, Schedule{0, 5 * ms, 8 * ms, 15 * ms}},
		"long queues":          {Conditions{0, 60 * ms, ms, 200 * ms, 0, 0, 0}, Schedule{0, 5 * ms, 8 * ms, 0}},
		"a shared machine":     {Conditions{ms, 9 * ms, ms, 30 * ms, 0, 0, 0}, Schedule{30 * ms, 5 * ms, 40 * ms, 0}},
		"four workers":         {Conditions{0, 2 * ms, ms, 2 * ms, 0, 4, 0}, Schedule{5 * ms, 5 * ms, 8 * ms, 0}},
		"a hundred workers":    {Conditions{0, 2 * ms, ms, 2 * ms, 2, 100, 0}, Schedule{17 * ms, 5 * ms / 2, 20 * ms, 20 * ms}},
		"and five stores":      {Conditions{0, 2 * ms, ms, 2 * ms, 5, 100, 0}, Schedule{2 * ms, 5 * ms / 2, 5 * ms, 8 * ms}},
		"thousands of workers": {Conditions{0, 2 * ms, ms, 2 * ms, 0, 3000, 0}, Schedule{29 * ms, 5 * ms, 32 * ms, 0}},
		"and six stores":       {Conditions{0, 2 * ms, ms, 2 * ms, 6, 3000, 0}, Schedule{66 * ms / 10, 5 * ms / 2, 96 * ms / 10, 9600 * time.Microsecond}},
		"off the beat":         {Conditions{0, 2 * ms, ms, 8 * ms, 6, 300, 20 * ms}, Schedule{7 * ms, 5 * ms / 2, 10 * ms, 10 * ms}},
		"and slow heights":     {Conditions{0, 2 * ms, ms, 40 * ms, 6, 300, 20 * ms}, Schedule{17 * ms, 5 * ms / 2, 20 * ms, 20 * ms}},
		"strict followers":     {Conditions{ms, ms, ms, 4 * ms, 0, 0, 0}, Schedule{12 * ms, 5 * ms, 14 * ms, 0}},
	} {
		if got := c.schedule(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestBlocksGoFreeOnlyWhereABeatsBundlesComeFarApartAndBlocksCanBeAfforded(t *testing.T) {
	load := func(events int) tempo.Load {
		return tempo.Load{Producers: 210, Relays: 28, Weight: tempo.Weight(events, events<<10)}
	}
	for name, c := range map[string]struct {
		Conditions
		events int
		free   bool
	}{
		"the full load":          {Conditions{Stores: 6, Fed: 300}, 400_000, true},
		"a tenth of it":          {Conditions{Stores: 6, Fed: 300}, 40_000, false},
		"with no stores":         {Conditions{Fed: 300}, 400_000, false},
		"short of processors":    {Conditions{Stores: 6, Fed: 300, Lateness: 300 * time.Microsecond}, 400_000, false},
		"a tenth, between sites": {Conditions{Stores: 6, Fed: 300, Distance: 40 * ms}, 40_000, true},
	} {
		if _, free := c.Needed(load(c.events)); free != c.free {
			t.Errorf("%s: free is %v", name, free)
		}
	}
}

// A new load passes through longer beats, and a broker keeps its wish while that is near.
func TestTheFullLoadEndsAtOneBeatWhicheverItHadBefore(t *testing.T) {
	needed, _ := Conditions{Stores: 6, Fed: 300}.Needed(tempo.Load{Producers: 175, Relays: 24, Weight: tempo.Weight(400_000, 400_000*1100)})
	for _, before := range []time.Duration{4 * ms, 6 * ms, 12 * ms, 16 * ms} {
		if wish := tempo.Wish(before, needed); wish != 8*ms {
			t.Errorf("after a beat of %v it wishes for %v", before, wish)
		}
	}
}
