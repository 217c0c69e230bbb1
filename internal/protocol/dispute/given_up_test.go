package dispute_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
)

func TestAProofStandsOnlyIfItsBlocksWereKept(t *testing.T) {
	recoveries := control.Recoveries{{Height: 20, Term: 1}, {Height: 50, Term: 5, Steady: 1}, {Height: 80, Term: 9, Steady: 2}}
	for name, c := range map[string]struct {
		recovery, event, commit uint64
		stands                  bool
	}{
		"kept":                             {0, 30, 47, true},
		"a commit that may be replaced":    {0, 30, 48, false},
		"that, proved again":               {5, 30, 49, true},
		"a lost event":                     {0, 50, 0, false},
		"a kept event with a lost commit":  {0, 30, 50, false},
		"made again after the recovery":    {5, 50, 77, true},
		"lost by the second recovery":      {5, 80, 0, false},
		"of a recovery that was given up":  {7, 60, 0, false},
		"later than the verifier knows of": {11, 90, 0, true},
	} {
		p := &wire.EventProof{
			Event:   &wire.Attested{Answer: &wire.QueryAnswer{Recovery: c.recovery, Event: &wire.EventFacts{Height: c.event, Session: 2}}},
			Records: []*wire.Attested{{Answer: &wire.QueryAnswer{Recovery: c.recovery, Records: []*wire.GroupRecord{{Height: c.commit, Worker: 2}}}}},
		}
		if err := dispute.Stands(p, recoveries); (err == nil) != c.stands {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAProofFromBeforeTheVoteStandsOnlyIfItIsWellBelowARecoveryOrHasALaterID(t *testing.T) {
	const second, third, fourth = int64(time.Second), 200 * agree.RecoveryGap, 400 * agree.RecoveryGap
	recoveries := control.Recoveries{{Height: 20, Term: third, KeptUntil: 100 * second}, {Height: 50, Term: fourth, KeptUntil: 300 * second, Steady: 1}}
	for name, c := range map[string]struct {
		recovery, height uint64
		time             int64
		id               uint64
		stands           bool
	}{
		"kept under the third rules":              {0, 17, 100, 1, true},
		"replaced under the third rules":          {0, 18, 100, 1, false},
		"lost under the third rules":              {0, 25, 150, 1, false},
		"that, after block time stepped back":     {0, 25, 90, 1, false},
		"that, before the clocks were put back":   {0, 25, 201, 1, false},
		"of a recovery that was itself given up":  {0, 15, 150, 1, false},
		"made after that, and before the vote":    {0, 25, 201, third + 1, true},
		"that, with clocks back":                  {0, 25, 150, third + 1, true},
		"proved after the vote, with clocks back": {third, 25, 150, 1, true},
		"the last that was surely kept":           {third, 47, 300, 1, true},
		"replaced by an old lock":                 {third, 49, 301, 1, false},
		"that, proved before the vote":            {0, 48, 301, third + 1, false},
		"lost under the fourth rules":             {third, 50, 299, 1, false},
	} {
		event := &wire.QueryAnswer{Recovery: c.recovery, Event: &wire.EventFacts{Height: c.height, Time: c.time * second, Session: c.id}}
		commit := &wire.QueryAnswer{Recovery: c.recovery, Records: []*wire.GroupRecord{{Height: c.height, Time: c.time * second, Worker: c.id}}}
		for _, p := range []*wire.EventProof{{Event: &wire.Attested{Answer: event}}, {Records: []*wire.Attested{{Answer: commit}}}} {
			if err := dispute.Stands(p, recoveries); (err == nil) != c.stands {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func TestAProofJustBelowARecoveryStandsUpToTheBlockThatTheOldTermsDecided(t *testing.T) {
	recoveries := control.Recoveries{{Height: 50, Term: 400 * agree.RecoveryGap, KeptUntil: 300, Steady: 1, Decided: 48}}
	for height, stands := range map[uint64]bool{48: true, 49: false, 50: false} {
		facts := &wire.EventFacts{Height: height, Time: 300}
		if err := dispute.Stands(&wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Event: facts}}}, recoveries); (err == nil) != stands {
			t.Errorf("block %d: %v", height, err)
		}
	}
}

// A hostile leader built the lost block 49 from the reports of the locked one that the recovery put in its place.
func TestAProofOfAReplacedBlockIsRefusedWhateverItsDate(t *testing.T) {
	recoveries := control.Recoveries{{Height: 50, Term: 400 * agree.RecoveryGap, KeptUntil: 300, Steady: 1}}
	facts := &wire.EventFacts{Height: 49, Time: 300}
	if dispute.Stands(&wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Event: facts}}}, recoveries) == nil {
		t.Error("it stands")
	}
}

// The first of nine recoveries gave up block 10, and is no longer listed.
func TestAProofFromBeforeTheListedRecoveriesIsNotJudgedByThem(t *testing.T) {
	var recoveries control.Recoveries
	for term := uint64(2); term <= 9; term++ {
		recoveries = append(recoveries, &wire.Recovery{Height: 10 * term, Term: term, Steady: 1})
	}
	stands := func(term uint64) error {
		return dispute.Stands(&wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Recovery: term, Event: &wire.EventFacts{Height: 10}}}}, recoveries)
	}
	for term := range uint64(2) {
		if err := stands(term); err == nil || !strings.Contains(err.Error(), "prove the event again") {
			t.Errorf("in the history of term %d: %v", term, err)
		}
	}
	if err := stands(2); err != nil {
		t.Error(err)
	}
}

// The first recovery went on from a backup that was older than the vote, and the second from newer disks.
func TestAProofOfARecoveryUnderTheThirdRulesFallsIfOneUnderTheFourthUndidIt(t *testing.T) {
	recoveries := control.Recoveries{{Height: 50, Term: 400 * agree.RecoveryGap, KeptUntil: 300, Steady: 1, Decided: 49}}
	for date, stands := range map[int64]bool{300: true, 301: false} {
		facts := &wire.EventFacts{Height: 15, Time: date}
		if err := dispute.Stands(&wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Event: facts}}}, recoveries); (err == nil) != stands {
			t.Errorf("with the date %d: %v", date, err)
		}
	}
}
