package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// The machine is modelled by the delay of new events, which doubles while it sends more than it has spare.
func TestOldEventsStartSlowlyAndSettleAtWhatTheMachineHasSpare(t *testing.T) {
	const events, usual = 20, 20 * ms
	for _, spare := range []int{16 << 20, 40 << 20} {
		delay := usual
		r := newRig(t, Config{Delay: func() time.Duration { return delay }})
		for range events {
			r.append(50_000, 0)
			r.RunFor(50 * ms)
		}
		p, id := r.reader(1), uint64(0)
		second := func() (bytes int) {
			for range 4 {
				p.bytes = 0
				for range 25 {
					if id == 0 || p.lastPart().GetEnd() == events {
						p.deliveries, id = nil, id+1
						transport.Send(p.conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: id, Credit: plenty}}})
					}
					r.append(10, 1)
					r.RunFor(10 * ms)
				}
				if bytes, delay = bytes+p.bytes, usual; 4*p.bytes > spare {
					delay = 2 * usual
				}
			}
			return bytes
		}
		if first := second(); first > 2*minPaid {
			t.Errorf("%d MiB were sent in the first second", first>>20)
		}
		second()
		sent := 0
		for range 4 {
			sent += second() / 4
		}
		if sent < spare*7/10 || sent > spare*12/10 {
			t.Errorf("with %d KiB a second to spare, %d were sent", spare>>10, sent>>10)
		}
	}
}

func TestADelayThatGivingWayDoesNotMendBecomesTheUsualOne(t *testing.T) {
	var l fair.Leeway
	l.Lift()
	l.Note(20 * ms)
	adjustLeeway(&l, 0, 0, 0)
	slowed := func(surveys int) float64 {
		for range surveys {
			l.Note(60 * ms)
			adjustLeeway(&l, max(l.Rate, minPaid), 0, 0)
		}
		return l.Rate
	}
	if first, later := slowed(3), slowed(20); first > minPaid || later < 4*minPaid {
		t.Errorf("the rate was %.0f at first, and %.0f later", first, later)
	}
}

func TestTheDelayThatABacklogCausesDoesNotLetItGoFaster(t *testing.T) {
	const earned = 24 << 20
	var l fair.Leeway
	l.Note(20 * ms)
	adjustLeeway(&l, 0, 0, 0)
	for i := range 5 * time.Second / statusPeriod {
		l.Note(45 * ms)
		if adjustLeeway(&l, earned/8, earned, 0); l.Rate > leastLeeway(earned, 0) {
			t.Fatalf("after %d surveys, the rate is %.0f", i, l.Rate)
		}
	}
}

func TestOwnersThatCatchUpLeaveASpareSourceHalfAsMuchAsTheNewEvents(t *testing.T) {
	const live = 4 * minPaid
	f := newRig(t, Config{}).feed
	f.leeway.Rate, f.pace.live.rate.Mean, f.pace.catchUp.rate.Mean, f.leeway.Pressed = 0, live, minPaid, true
	if paid := f.paidNow(); paid < live/2 {
		t.Errorf("%.0f bytes a second are left", paid)
	}
}

func TestWhatOwnersEarnComesOutOfTheLeastPaidOnlyWhileNewEventsAreSlow(t *testing.T) {
	f := newRig(t, Config{}).feed
	f.leeway.Rate, f.pace.catchUp.rate.Mean, f.pace.carried = 0, minPaid, minPaid
	quick := f.paidNow()
	if f.leeway.Pressed = true; quick != minPaid || f.paidNow() > minPaid/4 {
		t.Errorf("%.0f bytes a second are left, and %.0f while new events are slow", quick, f.paidNow())
	}
}
