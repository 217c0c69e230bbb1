package agree

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var seeds = flag.Uint64("seeds", 200, "how many runs the simulation makes")

// sim is a world under a random scheduler that loses, repeats and reorders messages,
// crashes nodes and fires timeouts at will. Its f liars either run as twins, or are
// played by an adversary that sees every vote and signs whatever may do harm.
type sim struct {
	*world
	rand   *rand.Rand
	honest []*node
	cutOff map[*node]bool
	muted  wire.Vote_Kind // is lost on its way to those cut off; if Complaint, all kinds are
	stormy bool           // no ACCEPT arrives, so that one height has many rounds and locks
	seen   []*Message
}

func TestSimulation(t *testing.T) { simulate(t, false) }

func TestSimulationWithCoveredWrites(t *testing.T) { simulate(t, true) }

func simulate(t *testing.T, fifth bool) {
	clusters := []*identitytest.Keys{identitytest.New(4, 1).Cheap(), identitytest.New(4, 1).Cheap(), identitytest.New(7, 1).Cheap()}
	var heights, again, ahead int
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSim(t, clusters[seed%3], seed)
			if fifth {
				s.underFifthRules()
			}
			for range 400 * len(s.honest) {
				s.act()
			}
			heights += len(s.decided)
			for _, d := range s.decided {
				if d.Certificate.Term > d.Block.Term {
					again++
				}
			}
			for vote, early := range s.audit.ahead {
				if early && vote.Kind == Accept {
					ahead++
				}
			}
			s.heal()
		})
	}
	t.Logf("%d heights decided under faults, %d of them from a lock, and %d ACCEPTs cast ahead", heights, again, ahead)
	if heights >= 100 && (again == 0 || fifth && ahead == 0) {
		t.Error("no run carried a locked block into a later round, or none overlapped heights")
	}
}

func newSim(t *testing.T, keys *identitytest.Keys, seed uint64) *sim {
	s := &sim{world: newWorld(t, keys), rand: rand.New(rand.NewPCG(seed, 0)), stormy: seed%2 == 1}
	s.drafts = seed%4 >= 2
	for _, id := range s.rand.Perm(len(s.nodes))[:keys.Cluster.Faulty()] {
		s.liars = append(s.liars, wire.Seat(id))
	}
	s.honest = slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(s.liars, n.id) })
	if twins := s.rand.IntN(3) == 0; twins {
		for _, id := range s.liars {
			s.add(id)
		}
	} else {
		s.nodes = s.honest
	}
	s.observe = func(_ *node, out Output) {
		s.seen = append(s.seen[max(len(s.seen)-64, 0):], out.Records...)
	}
	return s
}

func pick[T any](r *rand.Rand, list []T) T { return list[r.IntN(len(list))] }

func (s *sim) act() {
	n := pick(s.rand, s.nodes)
	if !s.cutOff[n] && int(n.core.Stage().Height) < len(s.decided) {
		s.catchUp(n)
	}
	switch roll := s.rand.IntN(1000); {
	case roll < 400:
		for range s.nodes {
			s.deliverOne()
		}
	case roll < 660:
		s.sync(n)
	case roll < 670 && s.fifth: // a spell in which a chain of locks grows
		for range s.rand.IntN(MaxInFlight) {
			s.proposeAhead(n, "quick")
		}
		s.flow(func(p packet) bool { return p.message.Claim().Kind == Write && !s.cutOff[p.to] })
	case roll < 760:
		label := fmt.Sprint("b", s.rand.IntN(1000))
		s.proposeAhead(n, label)
		s.propose(n, label)
	case roll < 920:
		s.lie(pick(s.rand, s.honest))
	case roll < 945:
		s.resend(n)
	case roll < 960:
		s.complain(n)
	case roll < 980:
		s.restart(n)
	case roll < 990:
		s.catchUp(n)
	default:
		s.cutOff, s.muted = map[*node]bool{}, pick(s.rand, []wire.Vote_Kind{Complaint, Write, Write, Accept})
		for _, n := range s.nodes {
			s.cutOff[n] = s.rand.IntN(3) == 0
		}
	}
}

func (s *sim) deliverOne() {
	if len(s.flying) == 0 {
		return
	}
	i := s.rand.IntN(len(s.flying))
	p := s.flying[i]
	if s.rand.IntN(20) > 0 {
		s.flying = slices.Delete(s.flying, i, i+1)
	}
	kind := p.message.Claim().Kind
	lost := s.stormy && kind == Accept || s.cutOff[p.to] && (s.muted == Complaint || s.muted == kind)
	if !lost {
		s.deliver(p.to, p.message)
	}
}

// lie has all the liars tell one node what best suits them at its stage.
func (s *sim) lie(victim *node) {
	stage := victim.core.Stage()
	for _, r := range slices.Collect(victim.core.chain) {
		if slices.Contains(s.liars, victim.core.Leader()) {
			s.offer(victim, s.proposalAfter(r.proposal.Block, pick(s.rand, []string{"x", "y", invalidLabel})))
		}
		for _, v := range s.votes(r.claim(), s.liars...) {
			s.deliver(victim, &Message{Vote: v})
		}
	}
	kinds := []wire.Vote_Kind{Complaint, Change, Change, Write, Write, Write, Accept, Accept}
	claim := Claim{Kind: pick(s.rand, kinds), Height: stage.Height, Term: stage.Term}
	switch {
	case claim.Kind == Complaint:
		claim.Height = 0
	case claim.Kind == Change:
	case victim.core.proposal != nil && victim.core.proposal.Vote.Term == stage.Term:
		claim.Block = victim.core.proposal.Block.Hash
	case slices.Contains(s.liars, victim.core.Leader()):
		s.offer(victim, s.forgeProposal(victim.core.Leader(), stage))
		return
	}
	for _, v := range s.votes(claim, s.liars...) {
		s.deliver(victim, &Message{Vote: v})
	}
}

// offer delivers a liar's proposal, or only its draft.
func (s *sim) offer(victim *node, m *Message) {
	if s.drafts && s.rand.IntN(2) == 0 {
		m, _ = (&Message{Vote: m.Vote, Block: m.Block}).Split()
	}
	s.deliver(victim, m)
}

// forgeProposal offers a new block or any that was ever locked, with the CHANGEs that
// it has seen of any round, and the liars' own that admit to no lock.
func (s *sim) forgeProposal(leader wire.Seat, stage Stage) *Message {
	m := &Message{
		Block:   s.next(stage, pick(s.rand, []string{"x", "y", "z", invalidLabel})),
		Changes: s.votes(Claim{Kind: Change, Height: stage.Height, Term: stage.Term}, s.liars...),
	}
	for _, r := range slices.Backward(s.seen) {
		if r.certifies(Write, stage.Height) && s.rand.IntN(4) == 0 {
			m.Block, m.Certificate = r.Block, r.Certificate
		}
		if r.Vote != nil && r.Vote.Kind == Change && s.rand.IntN(4) > 0 && s.overheard(r.Vote) &&
			!slices.ContainsFunc(m.Changes, func(v *Vote) bool { return v.Voter() == r.Vote.Voter() }) {
			m.Changes = append(m.Changes, r.Vote)
		}
	}
	m.Vote = s.sign(leader, Claim{Kind: Write, Height: stage.Height, Term: stage.Term, Block: m.Block.Hash})
	return m
}

// overheard is false for an honest vote that is not yet synced: nobody else can have it.
func (s *sim) overheard(v *Vote) bool {
	return slices.Contains(s.liars, v.Voter()) || slices.Contains(s.audit.sent[v.Voter()], v.Claim)
}

// heal silences the liars and stops the faults. The rest must then decide new blocks,
// with a timeout only where nothing else moves.
func (s *sim) heal() {
	s.nodes, s.flying = s.honest, nil
	goal := len(s.decided) + 3
	for range 8 * len(s.honest) {
		before := len(s.decided)
		for _, n := range s.nodes {
			for range s.decided {
				s.catchUp(n)
			}
			s.resend(n)
		}
		s.flow(func(packet) bool { return true })
		for _, n := range s.nodes {
			s.propose(n, "healthy")
		}
		s.flow(func(packet) bool { return true })
		if len(s.decided) >= goal {
			return
		}
		for _, n := range s.nodes {
			if len(s.decided) == before {
				s.complain(n)
			}
		}
	}
	s.t.Fatalf("no progress past height %d once healthy", len(s.decided))
}
