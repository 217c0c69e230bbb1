package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// An owner that gives credit for one event at a time waits for the disk nearly always, but by its own choice.
func TestAnOwnerCannotMakeADebtByDrippingCredit(t *testing.T) {
	const eventBytes, oneEvent = 1000, 1500
	debts := 0
	r := newRig(t, Config{Owes: func(*wire.Debts) { debts++ }})
	r.fullReads, r.readTime = true, 100*ms
	r.append(eventBytes, make([]uint32, 300)...)
	r.RunFor(ms)
	r.feed.emptyCache()
	p := r.worker()
	for began := r.Now(); r.Now().Sub(began) < 5*time.Second; {
		credit := uint64(oneEvent)
		for _, down := range p.deliveries {
			for _, part := range down.Parts {
				credit += part.Cost
			}
		}
		p.subscribe(credit, 0)
	}
	if sent := p.lastPart().GetEnd(); debts > 0 || sent < 30 || sent > 50 {
		t.Errorf("the feed sent %d events, and told of debts %d times", sent, debts)
	}
}
