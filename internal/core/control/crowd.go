package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Participants' requests have two parts of a block in common, beside the voters' shares. One is for heavy requests, so that commits
// need not wait while a thousand clients ask for a new configuration. Each request moves on the instant at which its participant's
// allowance will have paid for it, and the earliest instant has the next turn. That is replicated, so followers can tell a
// leader that had no room from one that lets its friends fill the room out of turn.

const (
	// A request counts against an allowance once for each requestUnit of its weight, or part of that.
	requestUnit = 4 << 10
	// requestCredit is how far a participant may run ahead of its allowance.
	requestCredit = 5 * time.Second
	// A turn ends at one request or turnWeight for each worker of the allowance, and for spareTurn more.
	turnWeight, spareTurn = 1 << 10, 2
)

// line is one participant's light requests, or its heavy ones.
type line struct {
	member wire.MemberID
	part   int // 1 for the heavy
}

const parts = 2

// index is its place in a snapshot's list.
func (l line) index() int { return int(l.member)*parts + l.part }

// lineOf reports false unless the request is a participant's.
func (s *State) lineOf(r *identity.Request) (line, bool) {
	if !s.cluster.Participant(r.Peer.Member) {
		return line{}, false
	}
	return line{r.Peer.Member, s.partOf(r)}, true
}

// partOf is 1 for a heavy request, and else 0.
func (s *State) partOf(r *identity.Request) int {
	if r.Body.GetDescribeCluster() != nil || s.weight(r) > heavyWeight/2 { // the first is dear to weigh
		return 1
	}
	return 0
}

// units is how often a request counts against an allowance. From the sixth rules, a description
// of a topic or group goes by its own size, since most answers are far smaller than its weight allows for.
func (s *State) units(r *identity.Request) int {
	weight := s.weight(r)
	if s.cluster.Rules() >= identity.SixthRules && (r.Body.GetDescribeTopic() != nil || r.Body.GetGroup().GetDescribe() != nil) {
		weight = requestSize(r)
	}
	return (weight + requestUnit - 1) / requestUnit
}

// crowd is what participants take of a block.
type crowd struct {
	parts [parts]share
	lines map[line]share
}

func (c *crowd) add(l line, weight, units int) {
	if c.lines == nil {
		c.lines = map[line]share{}
	}
	own := c.lines[l]
	own.add(weight)
	own.units += units
	c.lines[l] = own
	c.parts[l.part].add(weight)
}

func (c *crowd) fills(part int) bool {
	return c.parts[part].requests >= identity.CrowdShares*shareRequests/parts || c.parts[part].weight >= identity.CrowdShares*shareWeight
}

// paidAfter returns when a line's allowance will have paid for its share of the next block too.
func (s *State) paidAfter(l line, taken share) int64 {
	return max(s.turns[l], s.elapsed) + int64(taken.units)*int64(time.Second)/int64(s.cluster.Allowance(l.member).Requests)
}

// hadTurn reports whether so much is all that a line may have of the next block.
func (s *State) hadTurn(l line, taken share) bool {
	most := int(s.cluster.Allowance(l.member).Workers) + spareTurn
	return taken.requests >= most || taken.weight >= most*turnWeight || s.paidAfter(l, taken) > s.elapsed+int64(requestCredit)
}

// chargeCrowd moves on the turns of a block's lines. A part that they filled excuses the leader for those whose turns came no sooner.
func (s *State) chargeCrowd(c *crowd) {
	var latest [parts]int64
	for l := range c.lines {
		latest[l.part] = max(latest[l.part], s.turns[l])
	}
	for part := range parts {
		for l := (line{0, part}); c.fills(part) && l.member < s.cluster.Members(); l.member++ {
			if s.turns[l] >= latest[part] {
				s.waits[l] = s.height
			}
		}
	}
	for l, taken := range c.lines {
		if s.hadTurn(l, taken) {
			s.waits[l] = s.height
		}
		s.turns[l] = s.paidAfter(l, taken)
	}
}

// crowdByTurn lists participants' requests, from some evidence and from their queues, unless their allowances are spent.
func (p *Pool) crowdByTurn(s *State, forwarded []evidence) (requests []*identity.Request) {
	type turn struct {
		at, place int64
		request   *identity.Request
	}
	var turns []turn
	add := func(requests []*identity.Request) {
		for _, r := range requests {
			if l, ok := s.lineOf(r); ok && !s.hadTurn(l, share{}) {
				turns = append(turns, turn{s.turns[l], int64(l.member)<<32 | int64(len(turns)), r})
			}
		}
	}
	for _, e := range forwarded {
		add(e.requests)
	}
	for _, q := range p.crowdsQueues() {
		add(q.requests)
	}
	slices.SortFunc(turns, func(a, b turn) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.place, b.place)) })
	for _, t := range turns {
		requests = append(requests, t.request)
	}
	return requests
}

func (p *Pool) crowdsQueues() []*queue {
	return slices.Concat(p.crowd[0].Values(), p.crowd[1].Values())
}

// ofBrokers leaves participants' requests out.
func (s *State) ofBrokers(requests []*identity.Request) []*identity.Request {
	return slices.DeleteFunc(slices.Clone(requests), func(r *identity.Request) bool { return s.cluster.Participant(r.Peer.Member) })
}

// crowdedOut reports whether a participant's queue has a request for each of its sessions, and some more.
func (q *queue) crowdedOut(own *wire.Allowance) bool {
	return len(q.requests) >= int(own.Workers+own.Producers)+DuePerMember || q.bytes >= heavyWeight*int(own.Workers)
}
