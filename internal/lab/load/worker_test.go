package load

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

func TestALossCountsThoughItsTenuresFirstCallIsNotedLater(t *testing.T) {
	p := &process{Config: Config{Clock: clock.New(time.Now())}, record: &record.Load{History: check.New(Block), Groups: map[string]*record.Deliveries{"": {}}, Losses: map[record.Loss]uint64{}}}
	w := p.newWorker(scenario.Worker{Group: &scenario.Group{}})
	var loss tallylog.Loss
	loss.Lane, loss.Epoch, loss.Cause = 3, 1, tallylog.CauseSilence
	w.lost(loss)
	for _, epoch := range []uint64{1, 2} {
		var b tallylog.Batch
		b.Lane, b.Epoch = loss.Lane, epoch
		if w.note(time.Second, time.Second, b, nil); w.holds[b.Lane].tenure.Taken != (epoch == loss.Epoch) {
			t.Errorf("the tenure of epoch %d is %+v", epoch, w.holds[b.Lane].tenure)
		}
	}
}

func TestALaneIsUndeliveredFromASecondAfterItsEventWasAppendedUntilItsCall(t *testing.T) {
	const ms = time.Millisecond
	totals := &record.Deliveries{Inherited: map[record.LaneSecond]record.Histogram{}}
	p := &process{Config: Config{Clock: clock.New(time.Now())}, record: &record.Load{History: check.New(Block), Groups: map[string]*record.Deliveries{"": totals}}}
	p.Scenario = &scenario.Scenario{}
	w := p.newWorker(scenario.Worker{Group: &scenario.Group{}})
	for offset, call := range []struct{ appended, at time.Duration }{{0, 50 * ms}, {100 * ms, 1000 * ms}, {150 * ms, 1350 * ms}, {160 * ms, 1450 * ms}} {
		var b tallylog.Batch
		b.Events = []tallylog.Record{{Appended: p.Origin.Add(call.appended)}}
		w.note(call.at, call.at, b, []check.Event{{Offset: uint64(offset)}})
	}
	if want := append(make([]int, 12), 1, 1, 1); !slices.Equal(totals.UndeliveredByTick, want) {
		t.Errorf("the counts are %v", totals.UndeliveredByTick)
	}
}
