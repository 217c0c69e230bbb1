package order

import (
	"testing"
	"time"
)

func TestSchedule(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		conditions
		want schedule
	}{
		"one site":             {conditions{0, 2 * ms, ms, 8 * ms, 0, 0}, schedule{5 * ms, 5 * ms, 8 * ms, 0}},
		"voters and stores":    {conditions{0, 2 * ms, ms, 8 * ms, 2, 0}, schedule{ms, 5 * ms / 2, 4 * ms, 8 * ms}},
		"a busy machine":       {conditions{easyLateness, 4 * ms, ms, 16 * ms, 0, 0}, schedule{3 * ms, 5 * ms, 8 * ms, 0}},
		"a busy voter":         {conditions{160 * time.Microsecond, 2 * ms, ms, 16 * ms, 2, 0}, schedule{ms, 5 * ms / 2, 4 * ms, 8 * ms}},
		"voters that share":    {conditions{ms, 9 * ms, ms, 30 * ms, 2, 0}, schedule{30 * ms, 5 * ms / 2, 40 * ms, 40 * ms}},
		"distant sites":        {conditions{0, 60 * ms, 55 * ms, 200 * ms, 0, 0}, schedule{0, 5 * ms, 8 * ms, 15 * ms}},
		"long queues":          {conditions{0, 60 * ms, ms, 200 * ms, 0, 0}, schedule{0, 5 * ms, 8 * ms, 0}},
		"a shared machine":     {conditions{ms, 9 * ms, ms, 30 * ms, 0, 0}, schedule{30 * ms, 5 * ms, 40 * ms, 0}},
		"four workers":         {conditions{0, 2 * ms, ms, 2 * ms, 0, 4}, schedule{5 * ms, 5 * ms, 8 * ms, 0}},
		"a hundred workers":    {conditions{0, 2 * ms, ms, 2 * ms, 2, 100}, schedule{17 * ms, 5 * ms / 2, 20 * ms, 20 * ms}},
		"and five stores":      {conditions{0, 2 * ms, ms, 2 * ms, 5, 100}, schedule{2 * ms, 5 * ms / 2, 5 * ms, 8 * ms}},
		"thousands of workers": {conditions{0, 2 * ms, ms, 2 * ms, 0, 3000}, schedule{29 * ms, 5 * ms, 32 * ms, 0}},
		"and six stores":       {conditions{0, 2 * ms, ms, 2 * ms, 6, 3000}, schedule{66 * ms / 10, 5 * ms / 2, 96 * ms / 10, 9600 * time.Microsecond}},
		"strict followers":     {conditions{ms, ms, ms, 4 * ms, 0, 0}, schedule{12 * ms, 5 * ms, 14 * ms, 0}},
	} {
		if got := c.schedule(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
