package evidence_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

func falseRoot(recovery, height uint64) *wire.Evidence {
	var roots []*wire.Signed
	for broker, tree := range []string{"false", "true", "true", "true"} {
		roots = append(roots, keys.Notary(wire.Seat(broker)).Sign(identity.DomainRoot, &wire.Root{Height: height, Tree: []byte(tree), Recovery: recovery}))
	}
	return evidence.FalseRoots(keys.Cluster, roots)[0]
}

func TestEvidenceStandsOnlyIfNoRecoveryCanLieBetweenItsRoots(t *testing.T) {
	third, fourth := control.Recoveries{{Height: 20, Term: 5}}, control.Recoveries{{Height: 20, Term: 5, Steady: 1}}
	for name, c := range map[string]struct {
		evidence   *wire.Evidence
		recoveries control.Recoveries
		stands     bool
	}{
		"heads, and no recovery":             {falseHead(), nil, true},
		"heads, which name no height":        {falseHead(), fourth, false},
		"roots, and no recovery":             {falseRoot(0, 17), nil, true},
		"roots far below a recovery":         {falseRoot(0, 17), fourth, false},
		"roots where an old lock may stand":  {falseRoot(0, 18), fourth, false},
		"roots of the new history":           {falseRoot(5, 25), fourth, true},
		"roots that name neither of the two": {falseRoot(0, 25), third, false},
	} {
		if err := evidence.Stands(c.evidence, c.recoveries); (err == nil) != c.stands {
			t.Errorf("%s: %v", name, err)
		}
	}
}
