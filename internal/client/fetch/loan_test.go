package fetch

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// On quiet lanes nothing else shows such a source, and large events of other lanes would wait.
func TestASourceThatKeepsItsLoansIsDropped(t *testing.T) {
	const lanes = 4 * maxLoans
	r := newRig(t, setup{lanes: lanes})
	c := r.consume(1, lanesUpTo(lanes)...)
	r.idle(loanTerm)
	liar, down := c.active[0], &wire.FeedDown{Height: c.active[0].height}
	for _, cursor := range c.cursors {
		down.Notices = append(down.Notices, &wire.FeedNotice{
			Lane: cursor.id.Number, Subscription: cursor.trackOf(liar).id, Reason: &wire.FeedNotice_Needs{Needs: delivery.MaxCost},
		})
	}
	c.hand(liar, down, nil)
	if out := c.ahead.out + c.awaited.out; out < maxLoans {
		t.Fatalf("the source got only %d loans", out)
	}
	r.idle(loanTerm + 2*surveyPeriod)
	c.mustAvoid(liar.id)
	if out := c.ahead.out + c.awaited.out; out > 0 {
		t.Errorf("%d loans are still out", out)
	}
}

// Each lane's consumer waits for one large event, takes it and is then stuck, while one source is a little late.
func TestLanesThatAreStuckKeepNoLoanThatIsForWaitingOnes(t *testing.T) {
	const lanes, large = 1024, 3 * maxLoans
	r := newRig(t, setup{lanes: lanes})
	c := r.consume(0, lanesUpTo(lanes)...)
	r.idle(time.Second)
	// With a spare, events are verified before the late source has sent them.
	c.choice.wary = true
	c.fill()
	r.brokers[c.active[0].id].process.Machine.Latency = 5 * ms
	waiting := map[uint32]bool{}
	for n := range uint32(large) {
		c.paused[n], waiting[n] = true, true
		c.Take(SoleStrand(n))
	}
	for step := range uint32(2000) {
		if step < large {
			r.append(2, 70<<10, step)
		}
		r.world.RunFor(ms)
		for n := range uint32(large) {
			if waiting[n] && len(c.cursor(SoleStrand(n)).ready) > 0 {
				c.Take(SoleStrand(n))
				delete(waiting, n)
			}
		}
	}
	if len(waiting) > 0 || c.awaited.out > 0 {
		t.Errorf("%d lanes still wait, and stuck ones keep %d of the loans for those", len(waiting), c.awaited.out)
	}
}

// Every loan is kept by a lane whose event is not taken, and many more lanes are in line.
func TestALaneThatACommitWaitsForGetsTheNextLoan(t *testing.T) {
	const lanes, large = 1024, 6 * maxLoans
	for name, commit := range map[string]func(*consumer){
		"it is fetched again": func(c *consumer) {
			c.Open(0, c.cursor(0).epoch, 0)
			c.Take(0)
			c.Finished(0, 1)
		},
		"a source must send it again": func(c *consumer) {
			c.cursor(0).rewind(c.active[0])
			c.Vouch([]StrandSpan{{0, 0, 1}}, func(Vouched) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, setup{lanes: lanes})
			c := r.consume(1, lanesUpTo(lanes)...)
			r.idle(time.Second)
			for n := range uint32(large) {
				c.paused[n] = true
				c.Take(SoleStrand(n))
				r.append(1, 70<<10, n)
				r.world.RunFor(5 * ms)
			}
			r.world.RunFor(200 * ms)
			if _, events := c.Take(0); len(events) != 1 {
				t.Fatal("the first lane has no event")
			}
			// Lanes that are stuck keep the loans for reading ahead.
			c.ahead.out = maxLoans
			commit(c)
			r.world.RunFor(200 * ms)
			if c.cursor(0).inLine != &c.awaited || len(c.awaited.waiting) <= maxLoans {
				t.Fatal("the lane is not in a long line")
			}
			c.Take(1)
			if c.cursor(0).loan == nil {
				t.Error("the loan went to a lane that no commit waits for")
			}
		})
	}
}
