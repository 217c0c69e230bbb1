package fetch

import (
	"testing"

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
			Lane: cursor.number, Subscription: cursor.trackOf(liar).id, Reason: &wire.FeedNotice_Needs{Needs: delivery.MaxCost},
		})
	}
	liar.receive(&frame{FeedDown: down})
	if out := c.ahead.out + c.awaited.out; out < maxLoans {
		t.Fatalf("the source got only %d loans", out)
	}
	r.idle(loanTerm + 2*surveyPeriod)
	c.mustAvoid(liar.id)
	if out := c.ahead.out + c.awaited.out; out > 0 {
		t.Errorf("%d loans are still out", out)
	}
}
