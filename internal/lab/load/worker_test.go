package load

import (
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
