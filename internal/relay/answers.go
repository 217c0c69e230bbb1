package relay

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/stall"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// While more results are sure to come, they gather and share one proof, up to
// maxGatheredBytes of them or those of half a producer's grant.
const maxGatheredBytes = 4 << 10

// provenBundle is a bundle's results, and the roots of f+1 brokers above them.
type provenBundle struct {
	claim
	roots []*wire.Signed
}

func (b *provenBundle) prove(i int) *wire.Proven {
	return &wire.Proven{Leaf: b.outcome.Results[i], Path: proof.Join(b.tree.Path(i), b.outcome.Path), Roots: b.roots}
}

// gathered is a run of one producer's results, each linked to the one before.
type gathered struct {
	leaves         [][]byte
	bytes, payload int
	// The last one is that of this batch of this bundle.
	bundle *provenBundle
	index  int
	// awaited says that it is a Kafka producer's, which can send no more until it has a result.
	awaited bool
}

func (g *gathered) leadsTo(leaf []byte) bool {
	var next wire.BatchResult
	return wire.Decode(leaf, &next) == nil && batch.Follows(&next, g.leaves[len(g.leaves)-1])
}

// answer gives a producer the result of a bundle's batch, now or with later ones.
func (r *Relay) answer(s sent, b *provenBundle, index int) {
	p, leaf := s.from, b.outcome.Results[index]
	g := &p.gathered
	if len(g.leaves) > 0 && !g.leadsTo(leaf) {
		r.tell(p)
	}
	awaited := s.batch.Trailer != nil && len(s.batch.Trailer.Runs) > 0
	*g = gathered{append(g.leaves, leaf), g.bytes + len(leaf), g.payload + len(s.batch.Bytes), b, index, awaited}
	p.unansweredBytes -= len(s.batch.Bytes)
	if p.unansweredBytes == 0 || g.bytes > maxGatheredBytes || g.payload > p.application.grant/2 {
		r.tell(p)
	}
}

// tellDue sends the results that have gathered to the producers whose turn has come.
func (r *Relay) tellDue() {
	due := r.loop.Now().Add(-r.paces.Answers)
	for _, m := range r.members.All() {
		for _, p := range m.producers {
			if p.gathered.awaited || len(p.gathered.leaves) > 0 && !p.told.After(due) {
				r.tell(p)
			}
		}
	}
}

// tell sends a producer its pace and grant, and any results that have gathered.
func (r *Relay) tell(p *producerConn) { r.tellToWait(p, r.nextWord(p.application)) }

func (r *Relay) tellToWait(p *producerConn, wait time.Duration) {
	p.pace, p.grant = r.paceOf(p), p.application.grant
	m := &wire.ToProducer{Pace: int64(p.pace), Grant: int64(p.grant), Slowness: uint32(r.slownessFor(p.member))}
	if p.sendersAhead > promptProducers { // only the first few search for a better relay, and the rest move up if those find one
		m.Slowness = min(m.Slowness, uint32(stall.Slow-1))
	}
	m.Beat, m.NextBeat = int64(r.beat.everyFor(&p.step)), int64(r.beat.until(&p.step, r.loop.Now()))
	if p.told.IsZero() {
		m.Invites, m.NoRoom = r.welcome(p.member)
	}
	if m.Overflow, p.overflow = p.overflow, false; p.member.own {
		m.Wait, m.MoveTo, p.moveTo, m.WantsHashes = int64(wait), p.moveTo, nil, !r.wary.Load()
		stage := r.Client.Trust.Cluster().Stage()
		m.Era, m.Version, m.Turn = stage.Serial, stage.Version, int64(p.turn)
	}
	if g := p.gathered; len(g.leaves) > 0 {
		m.Earlier, m.Result = g.leaves[:len(g.leaves)-1], g.bundle.prove(g.index)
	}
	p.told, p.held, p.gathered = r.loop.Now(), p.held-len(p.gathered.leaves), gathered{}
	transport.Send(p.conn, m)
}

var errBadResults = errors.New("a broker sent results that its root does not cover")

// claim is one broker's signed results for one bundle.
type claim struct {
	root    *wire.Signed
	outcome *wire.BundleOutcome
	tree    proof.Tree
}

// witness is what is kept of a claim until enough others match it. A liar chooses the size of the rest.
type witness struct {
	root    *wire.Signed
	results proof.Hash
}

// check verifies a broker's results, off the loop.
func (s *stream) check(from wire.Seat, m *wire.ToRelay) ([]claim, error) {
	if len(m.Bundles) > 2*windowBundles {
		return nil, errBadResults
	}
	settled := s.settled.Load()
	fresh := slices.DeleteFunc(m.Bundles, func(b *wire.BundleOutcome) bool { return b.Number < settled })
	if len(fresh) == 0 || s.relay.Client.Trust.Cluster().Broker(from) == nil {
		return nil, nil
	}
	root, err := delivery.OpenRoot(s.relay.Client.Trust.Cluster(), m.Root, false)
	if err != nil {
		return nil, err
	}
	claims := make([]claim, len(fresh))
	for i, outcome := range fresh {
		if len(outcome.Results) > batch.MaxBatches || wire.Seat(m.Root.Broker) != from {
			return nil, errBadResults
		}
		claims[i] = claim{root: m.Root, outcome: outcome, tree: batch.ResultTree(outcome.Results)}
		if top, ok := proof.Climb(claims[i].tree.Root(), outcome.Path); !ok || top != root {
			return nil, errBadResults
		}
	}
	return claims, nil
}

// count proves a bundle's results once f+1 brokers agree on them.
func (s *stream) count(c claim) {
	b := s.find(c.outcome.Number)
	if b == nil || b.proven != nil || len(c.outcome.Results) != len(b.batches) ||
		slices.ContainsFunc(b.witnesses, func(w witness) bool { return w.root.Broker == c.root.Broker }) {
		return
	}
	b.witnesses = append(b.witnesses, witness{c.root, c.tree.Root()})
	var roots []*wire.Signed
	for _, w := range b.witnesses {
		// The results must match too: a liar could offer another bundle's under a true root.
		if bytes.Equal(w.root.Body, c.root.Body) && w.results == c.tree.Root() && s.relay.brokers[w.root.Broker].votes {
			roots = append(roots, w.root)
		}
	}
	if len(roots) >= s.relay.Client.Trust.Cluster().Witnesses() {
		// It waits for the bundles before it, since liars can have a later one proven first.
		b.proven = &provenBundle{c, roots}
		s.settle(0)
	}
}
