package control

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// MaxProposals bounds one member's open proposals.
	MaxProposals = 3
	// MaxNote bounds the bytes of a proposal's note.
	MaxNote = 1024
	// maxPadding bounds the bytes that say nothing in a proposal or approval, which may be kept for ever.
	maxPadding = 256

	// Proposing and revoking check a whole configuration on the agreement loop, so a
	// member may do so this often, after a burst.
	changePeriod = 100 * time.Millisecond
	changeBurst  = 64
)

// governance is the state of changes to the configuration.
type governance struct {
	proposals []*proposal           // oldest first; all follow the version in force
	locked    *proposal             // carried, and waiting for brokers to confirm it
	changes   []*wire.MembersChange // only ever appended to
	history   []*wire.AppliedChange // likewise
	beacon    []byte                // as in wire.AppliedChange
	paidAt    wire.PerMember[int64] // elapsed time at which each member's changes stop counting
	awaited   []uint32              // brokers that have not yet reported under their new keys
	ready     []int64               // as in wire.ControlSnapshot
	rooms     revocationRooms

	dictionaries Dictionaries
	lastBlocks   [][]byte // as in wire.ControlSnapshot, and never changed in place
}

// proposal is named by the id of its request, which is also its first approval.
type proposal struct {
	*identity.Request
	approvals []*identity.Request // one each of other members
	rebased   *wire.Cluster       // nil until it has outlived another
}

// next returns the configuration that the proposal now stands for.
func (p *proposal) next() *wire.Cluster { return cmp.Or(p.rebased, p.Body.GetPropose().GetNext()) }

// govern executes an admin's request.
func (s *State) govern(r *identity.Request) *wire.Result {
	// An earlier request of this block may have revoked or replaced the author.
	if refusal := authorise(s.cluster, r, s.time); refusal != nil {
		return &wire.Result{Refusal: refusal}
	}
	if s.cluster.Rules() >= identity.FourthRules && r.Body.GetWithdraw() == nil && r.Body.GetRevoke() == nil && padding(r) > maxPadding {
		return &wire.Result{Refusal: wire.Refuse(wire.Refusal_LIMIT, "a proposal or approval may have %d bytes of nonce and padding", maxPadding)}
	}
	if r.Body.GetRevoke() == nil && !s.cluster.Votes(r.Peer.Member) {
		return &wire.Result{Refusal: wire.Refuse(wire.Refusal_DENIED, "only a member with a seat may propose or approve")}
	}
	s.lapse()
	var p *proposal
	var refusal *wire.Refusal
	switch op := r.Body.GetOp().(type) {
	case *wire.Request_Propose:
		p, refusal = s.propose(r)
	case *wire.Request_Approve:
		p, refusal = s.approve(r, op.Approve.GetProposal())
	case *wire.Request_Withdraw:
		refusal = s.withdraw(r.Peer.Member, op.Withdraw.GetProposal())
	case *wire.Request_Revoke:
		switch {
		case len(op.Revoke.GetOwnGroup()) > 0 && s.cluster.Rules() >= identity.FifthRules:
			refusal = s.changeOwnGroup(r.Peer.Member, op.Revoke)
		case len(op.Revoke.GetPublication()) > 0:
			refusal = s.publish(r, op.Revoke)
		default:
			refusal = s.revoke(r.Peer, op.Revoke.GetSerials())
		}
	}
	if p == nil {
		return &wire.Result{Refusal: refusal}
	}
	info := p.info()
	_, waits := s.raises(p.Body.GetPropose())
	if info.Applied = len(info.Approvers) >= s.cluster.Quorum() && !waits; info.Applied {
		s.carry(p)
	}
	return &wire.Result{Value: &wire.Result_Proposal{Proposal: info}}
}

func padding(r *identity.Request) int {
	return len(r.Signed.GetBody()) - proto.Size(r.Body) + len(r.Body.GetNonce())
}

// lapse drops the proposals and approvals whose certificates are no longer admitted.
func (s *State) lapse() {
	s.proposals = slices.DeleteFunc(s.proposals, func(p *proposal) bool { return s.lapsed(p.Request) })
	for _, p := range s.proposals {
		p.approvals = slices.DeleteFunc(p.approvals, s.lapsed)
	}
}

func (s *State) lapsed(r *identity.Request) bool {
	return StillAdmits(s.cluster, r.Peer, s.settledTime()) != nil
}

// pace counts one costly change against a member.
func (s *State) pace(member wire.MemberID) *wire.Refusal {
	if !Spend(s.paidAt.Of(member), s.elapsed, changePeriod, changeBurst*changePeriod) {
		return wire.Refuse(wire.Refusal_LIMIT, "a member may propose or revoke once in %v, after a burst of %d", changePeriod, changeBurst)
	}
	return nil
}

func (s *State) propose(r *identity.Request) (*proposal, *wire.Refusal) {
	op, open := r.Body.GetPropose(), 0
	for _, p := range s.proposals {
		if p.Peer.Member == r.Peer.Member {
			open++
		}
	}
	switch next := s.cluster.Version() + 1; {
	case op.GetNext().GetVersion() != next:
		return nil, wire.Refuse(wire.Refusal_CONFLICT, "the proposal is for version %d, and the next version is %d", op.GetNext().GetVersion(), next)
	case s.locked != nil:
		return nil, wire.Refuse(wire.Refusal_CONFLICT, "version %d has been approved, and is about to take force", next)
	case len(op.GetNote()) > MaxNote:
		return nil, wire.Refuse(wire.Refusal_LIMIT, "a note may have %d bytes", MaxNote)
	case open >= MaxProposals:
		return nil, wire.Refuse(wire.Refusal_LIMIT, "the member already has %d open proposals; withdraw one", MaxProposals)
	}
	if refusal := s.pace(r.Peer.Member); refusal != nil {
		return nil, refusal
	}
	if refusal := s.checkRules(op); refusal != nil {
		return nil, refusal
	}
	next, err := s.cluster.Succeed(s.proposed(op))
	if err == nil {
		err = cmp.Or(checkEffectsUnder(s.cluster.Rules(), s.cluster, next), checkForgetting(s, next))
	}
	if err != nil {
		return nil, wire.Refuse(wire.Refusal_INVALID, "%v", err)
	}
	if refusal := cmp.Or(s.checkMembers(next), s.checkRoster(next)); refusal != nil {
		return nil, refusal
	}
	if refusal := s.checkDictionaries(op, next); refusal != nil {
		return nil, refusal
	}
	p := &proposal{Request: r}
	s.proposals = append(s.proposals, p)
	return p, nil
}

// CheckEffects refuses a next configuration that would do harm which its table does not show.
func CheckEffects(c, next *identity.Cluster) error {
	return checkEffectsUnder(identity.NewestRules, c, next)
}

// checkEffectsUnder is the part of CheckEffects that brokers enforce under some rules. Only proposers and approvers can refuse the rest.
func checkEffectsUnder(rules identity.Rules, c, next *identity.Cluster) (err error) {
	if rules >= identity.SixthRules {
		err = cmp.Or(c.CheckPrivacy(next), c.CheckLeaver(next))
	}
	if rules >= identity.EighthRules {
		err = cmp.Or(err, identity.CheckPause(c, next))
	}
	return err
}

func (s *State) proposal(id []byte) (*proposal, *wire.Refusal) {
	i := slices.IndexFunc(s.proposals, func(p *proposal) bool { return bytes.Equal(p.ID[:], id) })
	if i < 0 {
		return nil, wire.Refuse(wire.Refusal_NOT_FOUND, "there is no such open proposal: it was applied, withdrawn, or overtaken by another")
	}
	return s.proposals[i], nil
}

func (s *State) approve(r *identity.Request, id []byte) (*proposal, *wire.Refusal) {
	p, refusal := s.proposal(id)
	if p != nil && s.locked != nil {
		return nil, wire.Refuse(wire.Refusal_CONFLICT, "another proposal is about to take force: approve this one again in a moment")
	}
	if p != nil && p.Peer.Member != r.Peer.Member {
		p.dropApproval(r.Peer.Member)
		p.approvals = append(p.approvals, r)
	}
	return p, refusal
}

// withdraw takes back a member's approval, and with the proposer's the proposal too.
func (s *State) withdraw(member wire.MemberID, id []byte) *wire.Refusal {
	p, refusal := s.proposal(id)
	switch {
	case p == nil:
		return refusal
	case p.Peer.Member == member:
		s.proposals = slices.DeleteFunc(s.proposals, func(other *proposal) bool { return other == p })
	case !p.dropApproval(member):
		return wire.Refuse(wire.Refusal_DENIED, "the member has neither made nor approved this proposal")
	}
	return nil
}

func (p *proposal) dropApproval(member wire.MemberID) (dropped bool) {
	before := len(p.approvals)
	p.approvals = slices.DeleteFunc(p.approvals, func(r *identity.Request) bool { return r.Peer.Member == member })
	return len(p.approvals) < before
}

// carry puts a proposal in force, or locks it if it changes keys, addresses or the roster. Before the
// third rules, that voids all others.
func (s *State) carry(p *proposal) {
	s.proposals = slices.DeleteFunc(s.proposals, func(other *proposal) bool { return other == p || s.cluster.Rules() < identity.ThirdRules })
	if next := s.after(p); !needsProof(s.cluster, next) {
		s.enact(p, next)
	} else {
		s.locked = p
	}
}

// after returns the cluster that a proposal for the next version makes.
func (s *State) after(p *proposal) *identity.Cluster {
	next, err := s.cluster.Succeed(s.cluster.Rules().Read(p.next()))
	if err != nil {
		panic("control: a proposal that was valid for this version no longer is: " + err.Error())
	}
	return next
}

func (p *proposal) info() *wire.ProposalInfo {
	info := &wire.ProposalInfo{Id: p.ID[:], Proposer: uint32(p.Peer.Member), Approvers: []uint32{uint32(p.Peer.Member)}}
	info.Without, info.RebasedTo = p.Body.GetPropose().GetWithout(), p.rebased.GetVersion()
	for _, r := range p.approvals {
		info.Approvers = append(info.Approvers, uint32(r.Peer.Member))
	}
	slices.Sort(info.Approvers)
	return info
}

func (p *proposal) signed() *wire.MembersChange {
	signed := &wire.MembersChange{Version: p.next().GetVersion(), Proposal: p.Signed, Rebased: p.rebased}
	for _, r := range p.approvals {
		signed.Approvals = append(signed.Approvals, r.Signed)
	}
	return signed
}

// OpenProposals is for operators, so unlike listProposals it leaves those that have lapsed in the state.
func (s *State) OpenProposals() (open []*wire.ProposalInfo) {
	for _, p := range s.proposals {
		if live := *p; !s.lapsed(p.Request) {
			live.approvals = slices.DeleteFunc(slices.Clone(p.approvals), s.lapsed)
			open = append(open, live.info())
		}
	}
	return open
}

// listProposals names all that are open. Together they may be too large to send, so it has the
// contents of the one that is wanted, and of others while they fit in a page.
func (s *State) listProposals(wanted []byte) []*wire.ProposalInfo {
	s.lapse()
	var infos []*wire.ProposalInfo
	room := pageBytes
	for _, p := range s.proposals {
		info, size := p.info(), len(p.Signed.GetBody())+proto.Size(p.rebased)
		if size <= room || bytes.Equal(p.ID[:], wanted) || s.cluster.Rules() < identity.ThirdRules {
			info.Next, info.Note = s.cluster.Rules().Read(p.next()), p.Body.GetPropose().GetNote()
			room -= size
		}
		infos = append(infos, info)
	}
	return infos
}

// After a change of an own group, the next block waits for the last, and each store
// is sent the configuration. So a member may make one this often, after a burst.
const (
	ownGroupPeriod = 20 * time.Second
	ownGroupBurst  = 32
)

// changeOwnGroup needs no vote and keeps the version, so it cannot void or delay others' proposals.
func (s *State) changeOwnGroup(member wire.MemberID, op *wire.Revoke) *wire.Refusal {
	if len(op.GetSerials())+len(op.GetPublication()) > 0 {
		return wire.Refuse(wire.Refusal_INVALID, "a request that changes a group can do nothing else")
	}
	room := s.rooms.of(member)
	if !Spend(&room.GroupsPaidAt, s.elapsed, ownGroupPeriod, ownGroupBurst*ownGroupPeriod) {
		return wire.Refuse(wire.Refusal_LIMIT, "a member may change its own groups once in %v, after a burst of %d", ownGroupPeriod, ownGroupBurst)
	}
	next, refusal := s.cluster.ChangingOwn(member, op.GetOwnGroup(), s.height)
	if refusal == nil {
		s.cluster, s.rooms = next, s.rooms.with(room)
	}
	return refusal
}
