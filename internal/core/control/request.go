package control

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// MaxLifetime bounds how long after a block's steady time a request in it may expire.
	MaxLifetime = time.Minute
	// Lifetime is what a request should ask for. Its id is remembered for that long.
	Lifetime = 10 * time.Second
	// MaxRequestBytes bounds a request's body and certificate together.
	MaxRequestBytes = 512 << 10
	// maxListBytes bounds, from the eighth rules, a field that execution unpacks into numbers. It has room for every lane.
	maxListBytes = 4 * identity.MaxLanes

	// A block takes no more of a member's requests once it has this many, or this weight.
	shareRequests = 128
	shareWeight   = 128 << 10
	heavyWeight   = shareWeight / 4
)

// Reasons why a request cannot go in a block.
var (
	ErrUsed    = errors.New("request was already executed")
	ErrExpired = errors.New("request has expired")
	ErrTooLate = fmt.Errorf("request expires more than %v after steady time", MaxLifetime)
	ErrTooBig  = fmt.Errorf("request is over the limit of %d bytes", MaxRequestBytes)
	ErrBusy    = errors.New("member has used its share of requests")

	ErrOtherHistory = errors.New("request does not name the latest recovery")

	ErrUnwelcome = errors.New("request's author is not admitted")
)

// rolesFor returns the roles of which a request's author needs one. An operation that
// is not listed is open to nobody.
func rolesFor(rules identity.Rules, request *wire.Request) identity.Roles {
	switch request.GetOp().(type) {
	case *wire.Request_OpenStream:
		return identity.Relay
	case *wire.Request_Rejoin:
		return identity.Broker
	case *wire.Request_OpenProducer, *wire.Request_RenewProducer, *wire.Request_CloseProducer:
		return identity.Producer
	case *wire.Request_Propose, *wire.Request_Approve, *wire.Request_Withdraw, *wire.Request_Revoke:
		return identity.Admin
	case *wire.Request_RetireRelay:
		if rules >= identity.SeventhRules {
			return identity.Relay | identity.Admin
		}
	case *wire.Request_Claim:
		if rules >= identity.FifthRules {
			return identity.Archivers
		}
	case *wire.Request_Writer:
		if rules >= identity.SixthRules {
			return identity.Anyone
		}
	case *wire.Request_Ping, *wire.Request_ListProducers, *wire.Request_DescribeCluster, *wire.Request_DescribeTopic, *wire.Request_Group:
		// The group core knows which of its operations need which role.
		return identity.Anyone
	}
	return 0
}

// authorise judges a request's author by the configuration and time of its block.
func authorise(c *identity.Cluster, r *identity.Request, now int64) *wire.Refusal {
	if err := c.Admits(r.Peer, now); err != nil {
		return wire.Refuse(wire.Refusal_DENIED, "%v", err)
	}
	roles := rolesFor(c.Rules(), r.Body)
	if roles == 0 {
		return wire.Refuse(wire.Refusal_INVALID, "the cluster does not know this operation")
	}
	unknown := r.Unknown || c.Rules() < r.Needs
	if unknown && c.Rules() > identity.FirstRules {
		return wire.Refuse(wire.Refusal_INVALID, "the request has a field that version %d of the rules does not know: the cluster needs an upgrade", c.Rules())
	}
	if !r.Peer.Roles.Has(roles) {
		return wire.Refuse(wire.Refusal_DENIED, "this operation needs a certificate with the role %v", roles)
	}
	if hasLongList(c.Rules(), r.Body) {
		return wire.Refuse(wire.Refusal_INVALID, "a list of topics or lanes may have at most %d bytes: name each once", maxListBytes)
	}
	return nil
}

func hasLongList(rules identity.Rules, r *wire.Request) bool {
	return rules >= identity.EighthRules && max(len(r.GetRenewProducer().GetAwaitedTopics()), len(r.GetWriter()), len(r.GetGroup().GetPause())) > maxListBytes
}

// authentic reports whether a request that was opened under some version of the
// cluster also comes from its member's CA in this one, and names its era.
func authentic(c *identity.Cluster, r *identity.Request) bool {
	_, err := c.Authenticate(r.Peer.Member, r.Signed.GetCertificate())
	return err == nil && r.Era == c.Era().ID
}

func requestSize(r *identity.Request) int {
	return len(r.Signed.GetBody()) + len(r.Signed.GetCertificate())
}

// footprint is about the memory that a request takes. An entry of two bytes on the wire
// can decode to a whole struct, and a number of one byte to eight.
func footprint(r *identity.Request) int {
	commit, next := r.Body.GetGroup().GetCommit(), r.Body.GetPropose().GetNext()
	entries := len(commit.GetLanes()) + len(commit.GetVouchers()) + len(r.Body.GetRevoke().GetSerials()) +
		len(r.Body.GetPropose().GetDictionaries()) + len(next.GetMembers()) + len(next.GetTopics()) + len(next.GetGroups())
	for _, m := range next.GetMembers() {
		entries += len(m.GetStores()) + len(m.GetRevoked()) + len(m.GetTopicKeys())
	}
	for _, lane := range commit.GetLanes() {
		entries += len(lane.GetRejections())
	}
	numbers := len(r.Body.GetGroup().GetSilence().GetWorkers()) + len(r.Body.GetPropose().GetWithout())
	for _, t := range next.GetTopics() {
		numbers += len(t.GetWriters()) + len(t.GetReaders())
	}
	for _, g := range next.GetGroups() {
		numbers += len(g.GetMembers()) + len(g.GetStart())
	}
	return 2*requestSize(r) + 128*entries + 8*numbers
}

// weight is a request's size, plus a charge for a large answer or for much work.
func (s *State) weight(r *identity.Request) int {
	if hasLongList(s.cluster.Rules(), r.Body) {
		return requestSize(r)
	}
	switch op := r.Body.GetOp().(type) {
	case *wire.Request_DescribeCluster:
		if op.DescribeCluster.GetProposals() || op.DescribeCluster.GetMembersChanges() || op.DescribeCluster.GetHistoryFrom() > 0 {
			return shareWeight
		}
		return requestSize(r) + proto.Size(s.cluster.Config)
	case *wire.Request_ListProducers:
		return shareWeight
	case *wire.Request_Writer:
		var asked wire.WriterRequest
		_ = wire.Decode(op.Writer, &asked) // execution refuses one that is malformed
		return requestSize(r) + min(len(asked.Lanes), batch.MaxAskedEntries)*batch.MaxEntryBytes
	case *wire.Request_DescribeTopic, *wire.Request_Propose, *wire.Request_Revoke:
		return requestSize(r) + heavyWeight
	case *wire.Request_Group:
		if commit := op.Group.GetCommit(); commit != nil {
			return s.commitWeight(r, commit)
		}
		if op.Group.GetPause() != nil && s.cluster.Rules() >= identity.FifthRules {
			return shareWeight
		}
		if describe := op.Group.GetDescribe(); describe != nil {
			return requestSize(r) + s.describeWeight(describe.GetGroup())
		}
	}
	return requestSize(r)
}

// describeWeight grows with a group's lanes, so that describing the widest takes a whole share.
func (s *State) describeWeight(group string) int {
	if s.firstRules() {
		return heavyWeight
	}
	return max(heavyWeight, shareWeight*identity.StrandsOf(s.cluster, s.cluster.Group(group))/identity.MaxLanes)
}

// pending returns nil if a request could go in a block of that time, given room.
func (s *State) pending(r *identity.Request, now clock) error {
	switch expires := r.Body.GetExpires(); {
	case requestSize(r) > MaxRequestBytes:
		return ErrTooBig
	case expires <= now.steady:
		return ErrExpired
	case expires-now.steady > int64(MaxLifetime):
		return ErrTooLate
	case s.ofOtherHistory(r):
		return ErrOtherHistory
	case s.used.has(r):
		return ErrUsed
	}
	return s.unwelcome(r, now.time)
}

// unwelcome says why a request's certificate keeps it out of a block of that time, if it
// does. To order it and then refuse it would let a stolen key use up its member's share.
func (s *State) unwelcome(r *identity.Request, now int64) error {
	// To a build without limits, no block that holds a limited certificate is valid.
	if s.firstRules() && r.Peer.Limits == "" && !r.Peer.Roles.Has(identity.Archiver) {
		return nil
	}
	if err := s.cluster.Admits(r.Peer, now); err != nil {
		return fmt.Errorf("%w: %w", ErrUnwelcome, err)
	}
	return nil
}

// admission is the one test of which requests a block may hold. The leader fills a
// block through it, and followers check one through it.
type admission struct {
	state  *State
	now    clock
	taken  map[identity.RequestID]bool
	shares wire.PerMember[share]
	crowd  crowd
}

func (s *State) admit(now clock) *admission {
	return &admission{state: s, now: now, taken: map[identity.RequestID]bool{}}
}

// full reports whether the block can take no more such requests of the author's.
func (a *admission) full(r *identity.Request) bool {
	if l, ok := a.state.lineOf(r); ok {
		return a.crowd.fills(l.part) || a.state.hadTurn(l, a.crowd.lines[l])
	}
	return a.shares.Get(r.Peer.Member).full(a.state.used.counts[r.Peer.Member] - adminsRoom(r.Peer))
}

// take adds a request to the block, or says why not.
func (a *admission) take(r *identity.Request) error {
	if err := a.state.pending(r, a.now); err != nil {
		return err
	}
	if a.taken[r.ID] {
		return ErrUsed
	}
	if a.full(r) {
		return ErrBusy
	}
	a.taken[r.ID] = true
	a.count(r)
	return nil
}

func (a *admission) count(r *identity.Request) {
	if l, ok := a.state.lineOf(r); ok {
		a.crowd.add(l, a.state.weight(r), a.state.units(r))
	} else {
		a.shares.Of(r.Peer.Member).add(a.state.weight(r))
	}
}

// share is what one member's requests take of a block.
type share struct{ requests, weight, units int }

func (s *share) add(weight int) { s.requests, s.weight = s.requests+1, s.weight+weight }

// full takes the number of the member's ids that were remembered before the block.
func (s share) full(used int) bool {
	return s.requests >= shareRequests || s.weight >= shareWeight || used+s.requests >= maxUsed
}

// spend records that a block's requests have executed.
func (s *State) spend(requests []*identity.Request) {
	taken := admission{state: s}
	for _, r := range requests {
		taken.count(r)
		if IsRevocation(r) {
			s.revokers[r.Peer.Member] = s.revokers[r.Peer.Member].with(r.Peer, s.height)
		}
	}
	s.sate(&taken, requests)
	s.chargeCrowd(&taken.crowd)
	for _, r := range requests {
		s.used.add(keyOf(r), r.ID[:])
	}
}

// spent reports whether a request has executed, expired or missed a recovery, or its author is not admitted.
func (s *State) spent(r *identity.Request) bool {
	return r.Body.GetExpires() <= s.steady || s.ofOtherHistory(r) || s.used.has(r) || s.unwelcome(r, s.time) != nil
}

// These are about the bytes that an honest commit has for each signature and each vouched
// range, so it weighs what its size does. A share holds 512 signature checks.
const (
	signatureWeight = 256
	rangeWeight     = 8
)

// commitWeight counts a commit's work where that is more than its size: each voucher takes a
// signature check, and may have a range for each lane.
func (s *State) commitWeight(r *identity.Request, commit *wire.Commit) int {
	if s.firstRules() {
		return requestSize(r)
	}
	return max(requestSize(r), signatureWeight+len(commit.Vouchers)*max(signatureWeight, rangeWeight*len(commit.Lanes)))
}

// Spend is the rate limit of replicated state. Each action costs some elapsed time, and
// its author may owe up to credit. The whole state is the instant at which the debt will
// be paid. Spend reports whether there was credit for one more.
func Spend(paidAt *int64, elapsed int64, cost, credit time.Duration) bool {
	next := max(*paidAt, elapsed) + int64(cost)
	if next > elapsed+int64(credit) {
		return false
	}
	*paidAt = next
	return true
}
