package evidence_test

import (
	"cmp"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// rootsIn has broker 0 sign one root in one era, and three others another in a second.
func rootsIn(accused, witnesses *identitytest.Keys, term uint64) []*wire.Signed {
	roots := []*wire.Signed{accused.Notary(0).Sign(identity.DomainRoot, &wire.Root{Height: 25, Tree: []byte("false"), Recovery: term})}
	for _, notary := range witnesses.Notaries()[1:4] {
		roots = append(roots, notary.Sign(identity.DomainRoot, &wire.Root{Height: 25, Tree: []byte("true"), Recovery: term}))
	}
	return roots
}

func TestEvidenceOutlastsRecoveriesUnlessItsEraHadSeveralHistories(t *testing.T) {
	_, dead := keys.Recover(1, 10, 10)
	_, alive := keys.Recover(2, 20, 21)
	upgraded := keys.Mixed(3, 100, 5)
	falseRoot := func(in *identitytest.Keys) *wire.Evidence {
		return evidence.FalseRoots(in.Cluster, rootsIn(in, in, 0))[0]
	}
	listed := control.Recoveries{{Height: 20, Term: 5}}
	for name, c := range map[string]struct {
		evidence *wire.Evidence
		known    *identitytest.Keys
		doubts   control.Recoveries
		stands   bool
	}{
		"heads, and no recovery":              {falseHead(), keys, nil, true},
		"heads from before a recovery":        {falseHead(), alive, nil, true},
		"a root of a block that was given up": {falseRoot(keys), alive, nil, true},
		"a root of a dead era":                {falseRoot(dead), alive, nil, true},
		"a root of an era that is not known":  {falseRoot(alive), keys, nil, true},
		"heads and an earlier release's":      {falseHead(), keys, listed, false},
		"roots and an earlier release's":      {falseRoot(keys), keys, listed, false},
		"roots from before its upgrade":       {falseRoot(keys), upgraded, nil, false},
		"roots from after its upgrade":        {falseRoot(upgraded), upgraded, listed, true},
		"that, with a file from before":       {falseRoot(upgraded), keys, listed, true},
	} {
		_, unsound := evidence.Verify(c.known.Cluster, c.evidence)
		if err := cmp.Or(unsound, evidence.Stands(c.evidence, c.known.Cluster, c.doubts)); (err == nil) != c.stands {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRootsOfTwoErasAccuseNobody(t *testing.T) {
	_, dead := keys.Recover(1, 10, 30)
	_, alive := keys.Recover(2, 10, 30)
	for name, roots := range map[string][]*wire.Signed{
		"before and after a recovery":    rootsIn(keys, alive, 0),
		"two recoveries from one backup": rootsIn(dead, alive, 0),
		"an earlier release's recovery":  rootsIn(keys, keys, 5),
	} {
		for _, named := range []*identitytest.Keys{keys, dead, alive} {
			if found := evidence.FalseRoots(named.Cluster, roots); len(found) > 0 {
				t.Errorf("%s: broker %d is accused", name, found[0].Broker)
			}
		}
	}
}
