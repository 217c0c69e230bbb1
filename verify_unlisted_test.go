package tallylog

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// Each step is a vote for that version of the rules, or r for a recovery, or u for one whose term is no date, as the second release made.
// The cluster is founded under the second.
func TestNothingFromBeforeARecoveryUnderTheSecondRulesIsTakenAsProven(t *testing.T) {
	for steps, stands := range map[string]bool{"r4": false, "u4": false, "ru4r": false, "rr34": false, "r3r4": false, "r4r": false, "r4rr": false, "4": true, "34r": true} {
		t.Run(steps, func(t *testing.T) {
			keys := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(identity.SecondRules) })
			chain := controltest.New(keys)
			chain.Decide(nil)
			old := chain.Decide(nil)
			proof := func(block *control.Decided, term uint64) *wire.EventProof {
				facts := &wire.EventFacts{Height: block.Height, Time: block.Time}
				return &wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Recovery: term, Event: facts}}}
			}
			var again []*wire.EventProof
			for _, step := range steps {
				chain.Advance(time.Minute)
				chain.Decide(nil)
				terms := map[rune]uint64{'r': agree.TermAt(time.Unix(0, chain.Now)), 'u': chain.State.Term() + agree.RecoveryGap}
				if term, recovers := terms[step]; recovers {
					chain.State.Apply(control.NewBlock(chain.State.Cluster(), chain.State.Height()+1, term, chain.Reports(), nil))
				} else {
					chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Rules = uint32(step - '0') })...)
					chain.Decide(nil)
				}
				if term := chain.State.Doubts().Attested(chain.State.Cluster().Rules()); term != 0 {
					again = append(again, proof(old, term))
				}
			}
			describe := &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}}
			info := chain.Decide(nil, chain.Sign(keys.Credential(0, identity.Admin), describe)).Results[0].GetCluster()
			doubts := config.ClusterFile{}.After(info.GetRecoveries()).AfterUnlisted(info.GetUnlisted()).Doubts()

			if err := dispute.Stands(proof(old, 0), doubts); (err == nil) != stands || err != nil && !strings.Contains(err.Error(), "version 2") {
				t.Errorf("the old proof: %v", err)
			}
			for _, p := range again {
				if err := dispute.Stands(p, doubts); err != nil {
					t.Errorf("one that was made under the fourth rules: %v", err)
				}
			}
			var roots []*wire.Signed
			for broker, tree := range []string{"lost", "new", "new"} {
				roots = append(roots, keys.Notary(wire.MemberID(broker)).Sign(identity.DomainRoot, &wire.Root{Height: old.Height, Tree: []byte(tree)}))
			}
			if err := evidence.Stands(evidence.FalseRoots(keys.Cluster, roots)[0], doubts); (err == nil) != (steps == "4") {
				t.Errorf("the evidence: %v", err)
			}
		})
	}
}

func chainUnder(rules identity.Rules) *controltest.Chain {
	chain := controltest.New(identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }))
	chain.Decide(nil)
	return chain
}

// recoverChain goes on a minute later, by a recovery.
func recoverChain(chain *controltest.Chain) {
	chain.Advance(time.Minute)
	term := agree.TermAt(time.Unix(0, chain.Now+chain.Skew))
	chain.State.Apply(control.NewBlock(chain.State.Cluster(), chain.State.Height()+1, term, chain.Reports(), nil))
}

func voteForFourthRules(chain *controltest.Chain) {
	chain.Decide(nil, chain.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })...)
	chain.Decide(nil)
}

func wantUnproven(t *testing.T, lost *control.Decided, kept *controltest.Chain) {
	facts := &wire.EventFacts{Height: lost.Height, Time: lost.Time}
	if dispute.Stands(&wire.EventProof{Event: &wire.Attested{Answer: &wire.QueryAnswer{Event: facts}}}, kept.State.Doubts()) == nil {
		t.Error("the lost event's proof stands")
	}
}

func TestAProofThatARecoveryUnderTheSecondRulesGaveUpFallsThoughItsClocksWereAhead(t *testing.T) {
	known.Bug(t)
	lost, kept := chainUnder(identity.SecondRules), chainUnder(identity.SecondRules)
	lost.Skew = int64(24 * time.Hour)
	lost.Advance(time.Second)
	block := lost.Decide(nil)
	recoverChain(kept)
	voteForFourthRules(kept)
	wantUnproven(t, block, kept)
}

// The first recovery went on from an old backup under clocks that were behind, and the second from newer disks.
func TestAProofOfAnUndoneRecoveryUnderTheThirdRulesFallsThoughItsClocksWereBehind(t *testing.T) {
	known.Bug(t)
	lost, kept := chainUnder(identity.ThirdRules), chainUnder(identity.ThirdRules)
	for range 10 {
		kept.Advance(time.Minute)
		kept.Decide(nil)
	}
	lost.Advance(time.Hour)
	lost.Skew = -int64(time.Hour)
	recoverChain(lost)
	block := lost.Decide(nil)
	kept.Advance(time.Hour)
	recoverChain(kept)
	voteForFourthRules(kept)
	wantUnproven(t, block, kept)
}

func TestAFalseRootProvesALieAfterARecoveryUnderTheThirdRules(t *testing.T) {
	proveFalseRootAfterRecovery(t, identity.ThirdRules)
}

// No list has such a recovery, so roots cannot name it, and each could be of the history that it gave up.
func TestAFalseRootProvesALieAfterARecoveryUnderTheSecondRules(t *testing.T) {
	known.Bug(t)
	proveFalseRootAfterRecovery(t, identity.SecondRules)
}

func proveFalseRootAfterRecovery(t *testing.T, rules identity.Rules) {
	l := statetest.New(identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules = uint32(rules) }))
	stands := func(o *state.Outcome) bool {
		lie := proto.CloneOf(o.Root)
		lie.Time++
		var roots []*wire.Signed
		for broker, root := range []*wire.Root{lie, o.Root, o.Root} {
			roots = append(roots, l.Keys.Notary(wire.MemberID(broker)).Sign(identity.DomainRoot, root))
		}
		return evidence.Stands(evidence.FalseRoots(l.Keys.Cluster, roots)[0], l.State.Doubts()) == nil
	}
	l.Execute(nil)
	l.Advance(time.Minute)
	first := control.NewBlock(l.State.Cluster(), l.State.Height()+1, agree.TermAt(time.Unix(0, l.Now)), l.Reports(), nil)
	l.State.Apply(first)
	l.Machine.Execute(first, nil)
	// Earlier builds execute this block too, and must sign the same root.
	vote := l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.FourthRules) })...)
	if vote.Cluster.Rules() != identity.FourthRules || vote.Root.Recovery != 0 || stands(vote) {
		t.Errorf("the vote left version %d, and has the root %v", vote.Cluster.Rules(), vote.Root)
	}
	if !stands(l.Execute(nil)) {
		t.Error("a false root from after the vote proves no lie")
	}
}
