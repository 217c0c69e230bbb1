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

// After returns the recovery that ended the history which an earlier one's term names, or nil if none has.
// It reports false if this history does not pass through that one at all.
func (rs Recoveries) After(term uint64) (_ *wire.Recovery, descends bool) {
	i := slices.IndexFunc(rs, func(r *wire.Recovery) bool { return r.GetTerm() > term })
	if i < 0 {
		return nil, true
	}
	return rs[i], rs[:i].Term() == term
}

// GaveUp reports whether a block of the history that a term names is lost.
func (rs Recoveries) GaveUp(term, height uint64) bool {
	next, descends := rs.After(term)
	return next != nil && (!descends || next.GetHeight() <= height)
}

// Redecided is how many blocks a recovery may decide again from old locks, ahead of its own first.
// They name the old history, which may have decided others in their place.
const Redecided = 2

// MayHaveReplaced is GaveUp, and is true also of the heights just below a recovery.
func (rs Recoveries) MayHaveReplaced(term, height uint64) bool {
	return rs.GaveUp(term, height+Redecided)
}

// Forgets reports whether a history may have ended at a recovery that is no longer listed.
func (rs Recoveries) Forgets(term uint64) bool {
	return len(rs) == keptRecoveries && term < rs[0].GetTerm()
}

// GaveUpVersion reports whether a configuration from the history that a term names may be lost.
// Only the fourth rules record which was kept.
func (rs Recoveries) GaveUpVersion(term, version uint64) bool {
	next, descends := rs.After(term)
	return version > 0 && next.GetVersion() > 0 && (!descends || next.GetVersion() < version)
}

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
