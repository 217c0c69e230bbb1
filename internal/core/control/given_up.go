package control

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Equal reports whether two lists name one history.
func (rs Recoveries) Equal(other Recoveries) bool {
	return slices.EqualFunc(rs, other, func(a, b *wire.Recovery) bool { return proto.Equal(a, b) })
}

// Redecided is how many blocks a recovery may decide again from old locks, ahead of its own first.
// They name the old history, which may have decided others in their place.
const Redecided = 2

// Signed returns the term by which requests name this history. It is 0 unless the
// latest recovery came under the fourth rules, since earlier builds sign none.
func (rs Recoveries) Signed() uint64 {
	if rs.steady() == 0 {
		return 0
	}
	return rs.Term()
}

// Attested returns the term by which roots, heads and answers to queries name this history. Under the fourth rules no
// earlier build signs those, so they name even a recovery from before those.
func (rs Recoveries) Attested(rules identity.Rules) uint64 {
	if rules < identity.FourthRules {
		return 0
	}
	return rs.Term()
}

// Named returns those that signed statements name.
func (rs Recoveries) Named() Recoveries {
	return slices.DeleteFunc(slices.Clone(rs), func(r *wire.Recovery) bool { return r.GetSteady() == 0 })
}

// Follow is the function Follow, but refuses a change that a recovery gave up, which still proves itself.
func (rs Recoveries) Follow(c *identity.Cluster, change *wire.MembersChange) (*identity.Cluster, error) {
	next, err := Follow(c, change)
	if err == nil && next != c && rs.gaveUpChange(change) {
		return nil, errors.New("the change of members is of a history that a recovery gave up")
	}
	return next, err
}

// gaveUpChange takes a proof that has been checked. A version past those that
// a recovery kept takes an approval that names it or a later one.
func (rs Recoveries) gaveUpChange(change *wire.MembersChange) bool {
	return slices.ContainsFunc(rs.Named(), func(r *wire.Recovery) bool {
		kept := change.GetVersion() <= r.GetVersion() || r.GetLocked() && change.GetVersion() == r.GetVersion()+1
		return !kept && ApprovedAfter(change) < r.GetTerm()
	})
}

// ApprovedAfter returns the term of the latest recovery that a change's approvals name.
func ApprovedAfter(change *wire.MembersChange) (term uint64) {
	for _, signed := range slices.Concat(change.GetApprovals(), []*wire.SignedRequest{change.GetProposal()}) {
		var request wire.Request
		_ = wire.Decode(signed.GetBody(), &request) // which Follow has checked
		term = max(term, request.GetRecovery())
	}
	return term
}
