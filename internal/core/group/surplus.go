package group

import (
	"crypto/ed25519"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// History keeps a commit as it was signed, for as long as its events. These are more than
// each part of an honest one takes.
const (
	envelopeBytes = identity.MaxCertificate + 256
	voucherBytes  = 192 // without its ranges
	entryBytes    = 32  // of a lane, a range or a rejection, without its text
	moveBytes     = 128 // of the record of a move
	runBytes      = 5   // of a run of results
	creditBytes   = 192 // of the record of a lane or a rejection, without its text
)

// VoucherRoom is how many bytes of vouchers a worker's commit of so many lanes may have, and none count as padding.
func VoucherRoom(c *identity.Cluster, worker *identity.Credential, lanes int) int {
	return c.Witnesses()*(voucherBytes+lanes*entryBytes) + identity.MaxCertificate - len(worker.Certificate)
}

// SignedSize is at least what a voucher takes of that.
func SignedSize(v *wire.Voucher) int {
	const tagsAndBroker = 16
	return proto.Size(v) + ed25519.SignatureSize + tagsAndBroker
}

// An honest commit has some surplus when it races with another, or with the loss of a lane.
// So a member may add surplusBytes to history in each surplusPeriod.
const (
	surplusBytes  = 1 << 20
	surplusPeriod = 10 * time.Minute
	// maxSurplusDilution leaves a participant enough for the races of its few workers.
	maxSurplusDilution = 16
)

// Accounts has, for each member, the bytes that its joins, pauses and own groups have added to a topic's history ahead of new events.
type Accounts interface {
	Dues
	Charge(topic wire.TopicID, member wire.MemberID, bytes uint64)
	Debt(c *identity.Cluster, topic wire.TopicID, member wire.MemberID) (debt, most uint64)
	// Harmless is a debt that every member may have, and no event would go for it.
	Harmless(c *identity.Cluster, topic wire.TopicID, member wire.MemberID) uint64
	// Pad says that no event needs so many bytes of a voted group's commit.
	Pad(topic wire.TopicID, bytes uint64)
	// Cramped reports whether such bytes take room on the disks that events need.
	Cramped() bool
}

// overdrawn reports whether a member owes one of the group's topics more than so many times what it may.
func (g *group) overdrawn(env Env, member wire.MemberID, times uint64) bool {
	if !env.sixthRules() || env.Accounts == nil {
		return false
	}
	return slices.ContainsFunc(g.topics, func(topic wire.TopicID) bool {
		debt, most := env.Accounts.Debt(env.Cluster, topic, member)
		return debt > times*most && (g.own() || debt > env.Accounts.Harmless(env.Cluster, topic, member))
	})
}

// chargeHistory takes the records that a join or a pause may cause in each topic from its member's account. A group that was voted for must
// go on, so there a member that is overdrawn keeps a slow rate. An own group is charged for each record as it is made.
func (g *group) chargeHistory(env Env, member wire.MemberID, bytes int) *wire.Refusal {
	switch {
	case !env.sixthRules() || env.Accounts == nil:
		return nil
	case g.own():
		return g.ledgerFull(env)
	case g.crowdsOut(env, member):
		return crowdingRefusal(member)
	case g.overdrawn(env, member, 1) && !g.spend(env, member, min(bytes*len(g.topics), surplusBytes/env.surplusDilution(member))):
		return wire.Refuse(wire.Refusal_LIMIT, "the joins and pauses of member %d have added far more to the topic's history than its events, so it must wait some minutes", member)
	}
	for _, topic := range g.topics {
		env.Accounts.Charge(topic, member, uint64(bytes))
	}
	return nil
}

// crowdsOut reports whether a member has lost even its slow rate, since the disks lack the room and no event waits for it.
func (g *group) crowdsOut(env Env, member wire.MemberID) bool {
	if !g.overdrawn(env, member, 1) || !env.Accounts.Cramped() {
		return false
	}
	// Beside others, it could make its own lanes late for the purpose. Alone, it could as well hold retention back.
	alone := !slices.ContainsFunc(g.Workers, func(w *wire.GroupWorkerState) bool { return w.Peer.Member != uint32(member) })
	for s := range strands(g) {
		l := s.whole
		late := !onTime(env, l, g.config(env).StallAge) && (alone || l.Member != uint32(member))
		if s.Committed < s.end(env) && !l.Paused && (l.Owner == 0 || late) {
			return false
		}
	}
	return true
}

func crowdingRefusal(member wire.MemberID) *wire.Refusal {
	return wire.Refuse(wire.Refusal_LIMIT,
		"the brokers' disks have no room for more moves of lanes by member %d: try again once events wait for the group, or give them more", member)
}

// chargeSurplus refuses a commit that would add to history more than its events account
// for, once its member's allowance for that is used up.
func (g *group) chargeSurplus(env Env, s *session, request *identity.Request, verdicts []*wire.LaneVerdict) *wire.Refusal {
	if refusal := g.ledgerFull(env); env.firstRules() || refusal != nil {
		return refusal
	}
	moves, padding := g.surplus(env, s, request, verdicts)
	member, surplus, kept := wire.MemberID(s.Peer.Member), moves*len(g.topics), 0
	var padded lane.Topics
	for topic, own := range credited(g, request.Body.GetGroup().GetCommit(), verdicts) {
		padded, surplus, kept = append(padded, topic), surplus+padding, kept+keptBytes(request, own)
	}
	if env.Room >= wire.Room_ROOM_RESERVE {
		return g.chargeReserve(env, member, max(surplus, kept))
	}
	accounted := surplus > 0 && env.sixthRules() && env.Accounts != nil && !g.own()
	if accounted && g.crowdsOut(env, member) {
		return crowdingRefusal(member)
	}
	if !g.spend(env, member, surplus) {
		return wire.Refuse(wire.Refusal_LIMIT, "the commit would add %d bytes to history that no event needs, and member %d is at its limit for those", surplus, member)
	}
	for _, topic := range g.topics {
		if own := padding * oneIf(padded.Has(topic)); accounted && moves+own > 0 {
			env.Accounts.Charge(topic, member, uint64(moves+own))
			env.Accounts.Pad(topic, uint64(own))
		}
	}
	return g.chargeDues(env, member, request, verdicts)
}

func (g *group) spend(env Env, member wire.MemberID, bytes int) bool {
	cost := time.Duration(bytes) * (surplusPeriod / surplusBytes)
	slower := time.Duration(env.surplusDilution(member))
	return bytes == 0 || control.Spend(&g.all.state.SurplusPaidAt[member], env.Elapsed, slower*cost, surplusPeriod)
}

func (env Env) surplusDilution(member wire.MemberID) int {
	return min(env.Cluster.Dilution(member), maxSurplusDilution)
}

// keptBytes is about what a commit adds to a topic's history.
func keptBytes(request *identity.Request, verdicts []*wire.LaneVerdict) (bytes int) {
	for i, c := range request.Body.GetGroup().GetCommit().GetLanes() {
		if credits(verdicts[i]) {
			bytes += creditBytes
			for _, r := range c.Rejections {
				bytes += creditBytes + len(r.Reason) + len(r.More)
			}
		}
	}
	if bytes == 0 {
		return 0
	}
	return bytes + proto.Size(request.Signed)
}

// surplus returns the bytes of the moves that a commit causes unasked in each topic, and those of its own that no event needs.
func (g *group) surplus(env Env, s *session, request *identity.Request, verdicts []*wire.LaneVerdict) (moves, padding int) {
	commit, witnesses := request.Body.GetGroup().GetCommit(), env.Cluster.Witnesses()
	needed := 0
	if env.fifthRules() {
		needed = len(commit.Pace)
	}
	if e := commit.OpenEmission(); g.topics.Several() && e != nil {
		needed += runBytes * len(e.ResultRuns())
	}
	for i, c := range commit.Lanes {
		verdict := verdicts[i]
		if verdict.Code == wire.LaneVerdict_ACCEPTED && c.Release {
			needed += entryBytes
			if releases(g, commit, c) && g.Lanes[lane.NumberOf(c.Strand())].Moving == wire.Cause_CAUSE_NONE && !s.Leaving && !commit.Leaving {
				moves += moveBytes
			}
		}
		if !credits(verdict) {
			continue
		}
		needed += (1+witnesses)*entryBytes + len(c.Trouble)
		for _, r := range rejectionsOf(env, c) {
			if r = r.Within(verdict.From, verdict.To); r != nil {
				needed += entryBytes + len(r.Reason) + len(r.More)
			}
		}
	}
	if !slices.ContainsFunc(verdicts, credits) { // so it is not kept
		return moves, 0
	}
	return moves, max(0, proto.Size(request.Signed)-needed-envelopeBytes-witnesses*voucherBytes)
}
