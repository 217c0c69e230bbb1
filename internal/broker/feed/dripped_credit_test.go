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

// Lane 0 got an event every 50 ms, and each read brings one.
func TestAFeedOwesALaneThatItSendsMoreSlowlyThanItGrew(t *testing.T) {
	for name, test := range map[string]struct {
		readTime time.Duration
		between  uint64 // the weight that the owner allows, but for a moment every 125 ms, which takes in each survey
		owes     bool
	}{
		"it trickles":                      {readTime: 100 * ms, owes: true},
		"it gains a little":                {readTime: 40 * ms},
		"its owner takes frames by choice": {readTime: 40 * ms, between: 1},
	} {
		t.Run(name, func(t *testing.T) {
			var told []*wire.Debt
			r := newRig(t, Config{Owes: func(debts *wire.Debts) { told = append(told, debts.Workers...) }})
			for range 200 {
				r.append(10, 0)
				r.log.Advance(50 * ms)
				r.RunFor(50 * ms)
			}
			r.feed.emptyCache()
			r.readTime = test.readTime
			p := r.worker()
			p.subscribe(plenty, 0)
			for was := r.feed.surveys; r.feed.surveys == was; {
				r.RunFor(ms)
			}
			r.RunFor(100 * ms)
			for range 48 {
				p.send(&wire.FeedUp{MostWeight: new(uint64(0))})
				r.RunFor(30 * ms)
				p.send(&wire.FeedUp{MostWeight: &test.between})
				r.RunFor(85 * ms) // and each send takes five
			}
			if len(told) > 0 != test.owes {
				t.Fatalf("the feed owes %v", told)
			}
			for _, debt := range told {
				if recent := debt.Recent[0]; recent == 0 || recent > 21 || recent > debt.Offsets[0]/2+2 {
					t.Errorf("the feed owes %v", debt)
				}
			}
		})
	}
}
