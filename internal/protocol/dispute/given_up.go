package dispute

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// behindCalendars is more than block time trails the brokers' calendars by.
const behindCalendars = 2 * time.Second

// block is what an event's facts or a group's record say of the block that made them.
type block interface {
	GetHeight() uint64
	GetTime() int64
}

// Stands says if a recovery has given up any block that a proof speaks of. Brokers' signatures cannot show that.
func Stands(p *wire.EventProof, recoveries control.Recoveries) error {
	for _, page := range slices.Concat([]*wire.Attested{p.GetEvent()}, p.GetRecords()) {
		answer := page.GetAnswer()
		if recoveries.Forgets(answer.GetRecovery()) {
			return fmt.Errorf("it is older than the last %d recoveries, and the cluster file cannot tell whether an earlier one gave it up: prove the event again", len(recoveries))
		}
		blocks := []block{answer.GetEvent()}
		for _, r := range answer.GetRecords() {
			blocks = append(blocks, r)
		}
		for _, b := range blocks {
			if len(recoveries) > 0 && recoveries[0].GetHeight() == 0 && isLost(b, answer.GetRecovery(), recoveries[:1]) {
				return fmt.Errorf("it is of block %d, which a recovery under version 2 of the rules may have given up, and those rules "+
					"kept no record of what they gave up: prove the event again", b.GetHeight())
			}
			if isLost(b, answer.GetRecovery(), recoveries) {
				return fmt.Errorf("it is of block %d, in a history that a recovery gave up", b.GetHeight())
			}
		}
	}
	return nil
}

// isLost judges a block that brokers spoke of in the history that a term names.
func isLost(b block, term uint64, recoveries control.Recoveries) bool {
	if term == 0 {
		// Before the fourth rules, no statement names a recovery. But what one gave up is dated between what it kept and its plan.
		for _, r := range recoveries {
			planned := int64(r.GetTerm()/agree.RecoveryGap) * int64(time.Second)
			if b.GetHeight() >= r.GetHeight() && b.GetTime() > r.GetKeptUntil() && b.GetTime() < planned-int64(behindCalendars) {
				return true
			}
		}
		recoveries = recoveries.Named()
	}
	next, _ := recoveries.After(term)
	return recoveries.GaveUp(term, b.GetHeight()) || recoveries.MayHaveReplaced(term, b.GetHeight()) && b.GetTime() > next.GetKeptUntil()
}
