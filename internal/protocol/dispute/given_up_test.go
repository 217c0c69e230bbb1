package dispute_test

import (
	"testing"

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
		"kept":                             {0, 30, 49, true},
		"a lost event":                     {0, 50, 0, false},
		"a kept event with a lost commit":  {0, 30, 50, false},
		"made again after the recovery":    {5, 50, 79, true},
		"lost by the second recovery":      {5, 80, 0, false},
		"of a recovery that was given up":  {7, 60, 0, false},
		"later than the verifier knows of": {11, 90, 0, true},
	} {
		p := &wire.EventProof{
			Event:   &wire.Attested{Answer: &wire.QueryAnswer{Recovery: c.recovery, Event: &wire.EventFacts{Height: c.event}}},
			Records: []*wire.Attested{{Answer: &wire.QueryAnswer{Recovery: c.recovery, Records: []*wire.GroupRecord{{Height: c.commit}}}}},
		}
		if err := dispute.Stands(p, recoveries); (err == nil) != c.stands {
			t.Errorf("%s: %v", name, err)
		}
	}
}
