package dispute

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// behindCalendars is more than block time trails the brokers' calendars by.
const behindCalendars = 2 * time.Second

// block is what an event's facts or a group's record say of the block that made them.
type block struct {
	height uint64
	time   int64
	id     uint64 // of the producer's session or of the worker
}

// Stands says if a recovery may have given up any block that a proof speaks of. Brokers' signatures cannot show that.
func Stands(p *wire.EventProof, recoveries control.Recoveries) error {
	for _, page := range slices.Concat([]*wire.Attested{p.GetEvent()}, p.GetRecords()) {
		answer := page.GetAnswer()
		if recoveries.Forgets(answer.GetRecovery()) {
			return fmt.Errorf("it is older than the last %d recoveries, and the cluster file cannot tell whether an earlier one gave it up: prove the event again", len(recoveries))
		}
		for _, b := range blocksOf(answer) {
			if err := b.stands(answer.GetRecovery(), recoveries); err != nil {
				return fmt.Errorf("it is of block %d, %w", b.height, err)
			}
		}
	}
	return nil
}

// AttestableAt returns the height that a broker must have executed before it signs an answer. A recovery
// that decides an old lock is listed only some blocks later, and an answer about that lock must name it.
func AttestableAt(q *wire.Query, answer *wire.QueryAnswer) (height uint64) {
	blocks := blocksOf(answer)
	if showsNoRejection(q, answer) {
		blocks = []block{{height: q.GetHeight()}}
	}
	for _, b := range blocks {
		height = max(height, b.height+control.Redecided)
	}
	return height
}

// DropDoubtfulLists takes out each empty list of rejections that may be of another history than its commit, so that
// the worker's request must show that there was none. Such a list has no date or id for Stands to judge, but only a term.
func DropDoubtfulLists(p *wire.EventProof, recoveries control.Recoveries, founded identity.Rules) {
	term := p.GetEvent().GetAnswer().GetRecovery()
	mixed := slices.ContainsFunc(p.GetRecords(), func(page *wire.Attested) bool { return page.GetAnswer().GetRecovery() != term })
	// Before the fourth rules all histories have the same name, even those that no list has.
	if mixed || term == 0 && len(recoveries) > 0 && founded < identity.FourthRules {
		p.Records = slices.DeleteFunc(p.Records, func(page *wire.Attested) bool { return showsNoRejection(page.GetQuery(), page.GetAnswer()) })
	}
}

func showsNoRejection(q *wire.Query, answer *wire.QueryAnswer) bool {
	return q.GetRecords().GetKind() == wire.GroupRecord_REJECTION && len(answer.GetRecords()) == 0
}

func blocksOf(answer *wire.QueryAnswer) (blocks []block) {
	if e := answer.GetEvent(); e != nil {
		blocks = append(blocks, block{e.Height, e.Time, e.Session})
	}
	for _, r := range answer.GetRecords() {
		blocks = append(blocks, block{r.GetHeight(), r.GetTime(), r.GetWorker()})
	}
	return blocks
}

var (
	errGivenUp  = errors.New("in a history that a recovery gave up")
	errReplaced = errors.New("which a recovery may have replaced with another of that height: prove the event again")
	errUnnamed  = errors.New("which a recovery under version 3 of the rules may have given up: prove the event again under version 4")
	errUnlisted = errors.New("which a recovery under version 2 of the rules may have given up, and those rules " +
		"kept no record of what they gave up: prove the event again")
)

// stands judges a block that brokers spoke of in the history that a term names. A date cannot clear
// it of a listed recovery, since a leader or a wrong clock can give a lost one the date of one that was kept.
func (b block) stands(term uint64, recoveries control.Recoveries) error {
	if term == 0 {
		// Before the fourth rules no statement names a recovery, so this one may be from either side of each.
		for _, r := range recoveries {
			switch {
			case r.GetHeight() == 0:
				if planned := int64(r.GetTerm()/agree.RecoveryGap) * int64(time.Second); b.time < planned-int64(behindCalendars) {
					return errUnlisted
				}
			case r.GetSteady() == 0 && !b.precedes(r) && b.id <= (control.Recoveries{r}).IDFloor():
				return errUnnamed
			}
		}
		recoveries = recoveries.Named()
	}
	switch {
	case recoveries.GaveUp(term, b.height):
		return errGivenUp
	case recoveries.MayHaveReplaced(term, b.height) && !recoveries.Confirms(term, b.height):
		return errReplaced
	case term == 0 && len(recoveries) > 0 && b.time > recoveries[0].GetKeptUntil():
		return errGivenUp // it is of a recovery under earlier rules, which this one undid
	}
	return nil
}

// precedes reports whether a recovery kept a block. A low one with a late date is of an earlier recovery that this one gave up.
func (b block) precedes(r *wire.Recovery) bool {
	return !(control.Recoveries{r}).MayHaveReplaced(0, b.height) && b.time <= r.GetKeptUntil()
}
