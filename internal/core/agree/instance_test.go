package agree

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestVotesCountAndContradictOnlyWithinOneInstance(t *testing.T) {
	keys, own := identitytest.New(4, 1), Instance{Era: 5, Roster: proof.Hash{1}, Parent: proof.Hash{2}}
	block := &Block{Height: 1, Hash: proof.Hash{3}}
	for _, named := range []Instance{own, {}, {6, own.Roster, own.Parent}, {5, proof.Hash{9}, own.Parent}, {5, own.Roster, proof.Hash{9}}} {
		core := New(Config{Notary: keys.Notary(1), Cluster: func() *identity.Cluster { return keys.Cluster }, Instance: func() Instance { return own }}, 0, 0)
		claim := Claim{Instance: named, Kind: Accept, Height: 1, Block: block.Hash}
		accepts := &Certificate{Claim: claim}
		for seat := range wire.Seat(3) {
			accepts.Votes = append(accepts.Votes, Sign(keys.Notary(seat), claim))
		}
		if core.Step(&Message{Certificate: accepts, Block: block}); (core.Take().Decision != nil) != (named == own) {
			t.Errorf("a decision of %+v was misjudged", named)
		}
		other := Sign(keys.Notary(0), Claim{Instance: own, Kind: Accept, Height: 1, Block: proof.Hash{4}})
		if (Contradiction(keys.Cluster, accepts.Votes[0].Signed, other.Signed) == nil) != (named == own) {
			t.Errorf("a second vote in %+v was misjudged", named)
		}
	}
}

// A broker starts to vote while it applies the block that orders its rejoin.
func TestAFirstVoteNamesTheBlockJustDecided(t *testing.T) {
	keys, own := identitytest.New(4, 1), Instance{Roster: proof.Hash{1}, Parent: proof.Hash{2}}
	core := New(Config{Notary: keys.Notary(3), Cluster: func() *identity.Cluster { return keys.Cluster }, Instance: func() Instance { return own }}, 0, 0)
	certify := func(claim Claim) *Certificate {
		c := &Certificate{Claim: claim}
		for seat := range wire.Seat(3) {
			c.Votes = append(c.Votes, Sign(keys.Notary(seat), claim))
		}
		return c
	}
	block := &Block{Height: 1, Hash: proof.Hash{3}}
	core.Step(&Message{Certificate: certify(own.Complaint(0))})
	core.Step(&Message{Certificate: certify(Claim{Instance: own, Kind: Accept, Height: 1, Block: block.Hash}), Block: block})
	core.Take()
	own.Parent = block.Hash
	core.StartVoting()
	if cast := core.Take().Records; len(cast) == 0 || cast[len(cast)-1].Claim() != (Claim{Instance: own, Kind: Change, Height: 2, Term: 1}) {
		t.Error("it did not ask for the next term on the new parent")
	}
}
