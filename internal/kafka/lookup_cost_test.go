package kafka_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestALookUpByTimeDoesNotReadAllBeforeItsAnswer(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const older = 20_000
		r := newRig(t, tallytest.Config{Lanes: 1})
		r.fill(0, make([]tallylog.Event, older)...)
		time.Sleep(time.Minute)
		since := time.Now()
		r.fill(0, tallylog.Event{})
		if got := r.dial("c").listOffset(0, since.UnixMilli()).Offset; got != older {
			t.Fatalf("it found offset %d", got)
		}
		read := map[*tallylog.Client]uint64{}
		for c := r.config.Clients.Next(); read[c] == 0; c = r.config.Clients.Next() {
			if read[c] = 1 + c.Stats().HandlerWait.Events; read[c] > older/10 {
				t.Errorf("a client of the gateway read %d events to pass %d", read[c]-1, older)
			}
		}
	})
}

// eventsRead counts those that the gateway's clients have been given.
func (r *rig) eventsRead() (events uint64) {
	for seen, c := map[*tallylog.Client]bool{}, r.config.Clients.Next(); !seen[c]; c = r.config.Clients.Next() {
		seen[c], events = true, events+c.Stats().HandlerWait.Events
	}
	return events
}

func TestAnEventThatIsDatedFarAheadCostsALookUpOnlyItsOwnBlock(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const older = 10_000
		r := newRig(t, tallytest.Config{Lanes: 2})
		r.fill(1, make([]tallylog.Event, older)...)
		time.Sleep(time.Minute)
		r.fill(1, tallylog.Event{Timestamp: time.Now().AddDate(1, 0, 0)})
		time.Sleep(time.Minute)
		r.spread(2, older, 0)
		time.Sleep(time.Minute)
		since := time.Now()
		r.spread(2, 1, 0)
		w := r.dial("c")
		for lane := range int32(2) {
			if got := w.listOffset(lane, since.UnixMilli()).Offset; got != older {
				t.Errorf("in lane %d it found offset %d", lane, got)
			}
		}
		if read := r.eventsRead(); read > older { // sources send some way past the end of a read
			t.Errorf("the gateway read %d events", read)
		}
	})
}

func TestLookUpsAreExactWhateverProducersClocksSay(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const lanes = 3
		r, random := newRig(t, tallytest.Config{Lanes: lanes}), rand.New(rand.NewPCG(1, 2))
		skews := []time.Duration{0, 0, 0, 90 * time.Millisecond, 150 * time.Millisecond, 3 * time.Second, 40 * time.Second, -5 * time.Second, -time.Hour}
		for range 60 { // which is more stretches than the cluster keeps
			events := make([]tallylog.Event, 1+random.IntN(40))
			events[0].Timestamp = time.Now().Add(skews[random.IntN(len(skews))])
			r.fill(random.IntN(lanes), events...)
			time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
		}
		var stamps [lanes][]int64
		for _, e := range r.stored() {
			stamps[e.Lane] = append(stamps[e.Lane], e.Timestamp.UnixMilli())
		}
		w := r.dial("c")
		for lane, all := range stamps {
			for _, millis := range slices.Compact(slices.Clone(all)) {
				millis += random.Int64N(2)
				want := slices.IndexFunc(all, func(stamp int64) bool { return stamp >= millis })
				if got := w.listOffset(int32(lane), millis).Offset; got != int64(want) {
					t.Errorf("lane %d at %d: got offset %d, want %d", lane, millis, got, want)
				}
			}
		}
	})
}
