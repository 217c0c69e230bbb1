package dispute_test

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
)

func proofAt(made *identitytest.Keys, event, commit uint64) *wire.EventProof {
	return &wire.EventProof{
		Opening: made.Cluster.Era().Opening,
		Event:   &wire.Attested{Answer: &wire.QueryAnswer{Event: &wire.EventFacts{Height: event}}},
		Records: []*wire.Attested{{Answer: &wire.QueryAnswer{Records: []*wire.GroupRecord{{Height: commit}}}}},
	}
}

func TestAProofStandsOnlyIfItsBlocksWereKept(t *testing.T) {
	first := identitytest.New(4, 1)
	_, second := first.Recover(5, 47, 49)
	_, dead := first.Recover(7, 20, 21)
	_, third := second.Recover(9, 79, 79)
	_, unknown := third.Recover(11, 85, 85)
	const kept, again, lost = "", "prove the event again", "gave up"
	for name, c := range map[string]struct {
		made          *identitytest.Keys
		event, commit uint64
		want          string
	}{
		"the last that was decided":        {first, 30, 47, kept},
		"a commit that may be replaced":    {first, 30, 48, again},
		"that, proved again":               {second, 30, 49, kept},
		"a lost event":                     {first, 50, 0, lost},
		"a kept event with a lost commit":  {first, 30, 50, lost},
		"the last before the second cut":   {second, 50, 79, kept},
		"lost by the second recovery":      {second, 80, 0, lost},
		"from before a dead era's cut":     {dead, 20, 0, kept},
		"a lock that a dead era carried":   {dead, 21, 0, again},
		"made in a dead era":               {dead, 22, 0, lost},
		"of the present era":               {third, 90, 0, kept},
		"later than the verifier knows of": {unknown, 90, 0, kept},
	} {
		err := dispute.Stands(proofAt(c.made, c.event, c.commit), third.Cluster, nil)
		if (err == nil) != (c.want == kept) || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoRecoveryIsForgotten(t *testing.T) {
	first := identitytest.New(4, 1)
	now := first
	for serial := range uint64(40) {
		_, now = now.Recover(serial+1, 9+10*serial, 9+10*serial)
	}
	if kept, lost := dispute.Stands(proofAt(first, 9, 0), now.Cluster, nil), dispute.Stands(proofAt(first, 10, 0), now.Cluster, nil); kept != nil || lost == nil {
		t.Errorf("of the kept block: %v, and of the lost: %v", kept, lost)
	}
}

// Neither a date, a height nor an id can show which of that era's histories a proof is of.
func TestAProofFromAFirstEraThatAnEarlierReleaseRecoveredMustNameItsLastHistory(t *testing.T) {
	first := identitytest.New(4, 1)
	upgraded := first.Mixed(5, 100, 3)
	_, traceless := first.Recover(5, 100, 100)
	listed, unlisted := control.Recoveries{{Height: 50, Term: 3, Decided: 49}}, control.Recoveries{}.WithUnlisted(3)
	for name, c := range map[string]struct {
		made, known   *identitytest.Keys
		doubts        control.Recoveries
		event, commit uint64 // the terms that they name
		stands        bool
	}{
		"the file lists it":                     {first, first, listed, 0, 0, false},
		"the file tells of an unlisted one":     {first, first, unlisted, 0, 0, false},
		"the file has the upgrade":              {first, upgraded, nil, 0, 0, false},
		"it names an earlier recovery":          {first, first, listed, 2, 2, false},
		"that, after the upgrade":               {first, upgraded, nil, 2, 2, false},
		"it names one that was undone":          {first, upgraded, listed, 4, 4, false},
		"it names one that an era undid":        {first, traceless, nil, 3, 3, false},
		"the file lists one that an era undid":  {first, traceless, listed, 0, 0, false},
		"a page is from before the recovery":    {first, first, nil, 3, 0, false},
		"it names the last recovery":            {first, first, listed, 3, 3, true},
		"that, with a file from before":         {first, first, nil, 3, 3, true},
		"that, with a file that has an upgrade": {first, upgraded, listed, 3, 3, true},
		"it was made after the upgrade":         {upgraded, upgraded, listed, 0, 0, true},
	} {
		p := proofAt(c.made, 1, 1)
		p.Event.Answer.Recovery, p.Records[0].Answer.Recovery = c.event, c.commit
		if err := dispute.Stands(p, c.known.Cluster, c.doubts); (err == nil) != c.stands || err != nil && !strings.Contains(err.Error(), "prove the event again") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
