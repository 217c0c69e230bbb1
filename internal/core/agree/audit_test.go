package agree

import (
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// audit checks the rules that safety rests on against every vote that an honest broker
// sends. A break of one shows long before a scheduler finds the fork that it allows.
type audit struct {
	t         testing.TB
	witnesses int
	sent      map[wire.Seat][]Claim
	accepts   map[Claim]int
	// chosen is, for a height, the first ACCEPT that the liars could make a decision of.
	chosen map[uint64]Claim
	writes map[uint64][]Claim
	// Votes of other instances may follow one that was cast ahead, and after a crash, those of any lower height may follow a covered one.
	ahead, covered map[ballot]bool
}

type ballot struct {
	voter wire.Seat
	Claim
}

func newAudit(t testing.TB, witnesses int) *audit {
	return &audit{t, witnesses, map[wire.Seat][]Claim{}, map[Claim]int{}, map[uint64]Claim{}, map[uint64][]Claim{}, map[ballot]bool{}, map[ballot]bool{}}
}

func (a *audit) check(v *Vote, ahead, covered bool) {
	sent := a.sent[v.Voter()]
	if v.Kind == Complaint || slices.Contains(sent, v.Claim) {
		return
	}
	for _, c := range sent {
		earlier := ballot{v.Voter(), c}
		if overtook := a.ahead[earlier] && c.Height < v.Height+MaxInFlight && c.Parent != v.Parent || a.covered[earlier] && c.Height > v.Height; v.Compare(c) <= 0 && !overtook {
			a.t.Fatalf("broker %d sent %+v after %+v", v.Voter(), v.Claim, c)
		}
	}
	a.ahead[ballot{v.Voter(), v.Claim}], a.covered[ballot{v.Voter(), v.Claim}] = ahead, covered
	a.sent[v.Voter()] = append(sent, v.Claim)
	switch v.Kind {
	case Change:
		for _, c := range sent {
			if c.Kind == Accept && c.Height == v.Height && c.Parent == v.Parent && (!v.NamesBlock() || v.LockTerm < c.Term) {
				a.t.Fatalf("broker %d hid its lock of term %d", v.Voter(), c.Term)
			}
		}
	case Write:
		a.writes[v.Height] = append(a.writes[v.Height], v.Claim)
	case Accept:
		if a.accepts[v.Claim]++; a.accepts[v.Claim] == a.witnesses {
			a.choose(v.Claim)
		}
	}
	if chosen, ok := a.chosen[v.Height]; ok {
		for _, w := range a.writes[v.Height] {
			if w.Term > chosen.Term && w.Block != chosen.Block {
				a.t.Fatalf("a WRITE of term %d goes against a block that term %d may have decided", w.Term, chosen.Term)
			}
		}
	}
}

func (a *audit) choose(accept Claim) {
	if accept.Instance != (Instance{}) && accept.Height > 1 && a.chosen[accept.Height-1].Block != accept.Parent {
		a.t.Fatalf("block %d may have a certificate, though its parent could still be replaced", accept.Height)
	}
	first, ok := a.chosen[accept.Height]
	if ok && first.Block != accept.Block {
		a.t.Fatalf("terms %d and %d may have decided different blocks", first.Term, accept.Term)
	}
	if !ok || accept.Term < first.Term {
		a.chosen[accept.Height] = accept
	}
}
