package record

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/lab/check"
)

func TestAQuantileIsJustAboveTheTruth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "d"))
		var h Histogram
		h.Add(d)
		if got := h.Quantile(0.5); got <= d || got > d+d/64+tick {
			t.Fatalf("%v came back as %v", d, got)
		}
	})
}

func TestAnUndeliveredEventCountsAsInfinite(t *testing.T) {
	var h Histogram
	for range 99 {
		h.Add(time.Millisecond)
	}
	if one, two := h.Expecting(100).Quantile(0.99), h.Expecting(101).Quantile(0.99); one == Never || two != Never {
		t.Fatalf("p99 is %v with one lost and %v with two", one, two)
	}
}

func TestRecordsComeBackFromTheirFiles(t *testing.T) {
	dir, first := t.TempDir(), 0
	load := &Load{Name: "load-0", History: check.New(8)}
	load.History.Tenure(check.Owner{Worker: "w"}).Deliver(0, []check.Event{{Offset: 4}})
	for _, err := range []error{load.Save(dir), Note{At: 2, Server: "a", Undone: &first}.Append(dir), Note{At: 1, Server: "b", Struck: &first}.Append(dir)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	run, err := Gather(dir)
	if err != nil {
		t.Fatal(err)
	}
	if run.Loads[0].History.Tenures[0].To != 5 || len(run.Notes) != 2 || run.Notes[0].Struck == nil || run.Notes[1].Server != "a" {
		t.Fatalf("got %+v", run)
	}
}
