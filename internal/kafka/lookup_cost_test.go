package kafka_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func TestALookUpByTimeDoesNotReadAllBeforeItsAnswer(t *testing.T) {
	known.Bug(t)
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
