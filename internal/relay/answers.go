package relay

import (
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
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
	*g = gathered{append(g.leaves, leaf), g.bytes + len(leaf), g.payload + len(s.batch.Bytes), b, index}
	p.unansweredBytes -= len(s.batch.Bytes)
	if p.unansweredBytes == 0 || g.bytes > maxGatheredBytes || g.payload > p.member.grant/2 {
		r.tell(p)
	}
}

// tellDue sends the results that have gathered to the producers whose turn has come.
func (r *Relay) tellDue() {
	due := r.loop.Now().Add(-r.paces.Answers)
	for _, m := range r.members.All() {
		for _, p := range m.producers {
			if len(p.gathered.leaves) > 0 && !p.told.After(due) {
				r.tell(p)
			}
		}
	}
}

// tell sends a producer its pace and grant, and any results that have gathered.
func (r *Relay) tell(p *producerConn) {
	p.pace = r.paceOf(p)
	m := &wire.ToProducer{Pace: int64(p.pace), Grant: int64(p.member.grant), Slowness: uint32(r.slownessFor(p.member))}
	m.Beat, m.NextBeat = int64(r.beat.every), int64(r.beat.until(r.loop.Now()))
	if p.member.own {
		m.Wait = int64(r.nextWord())
	}
	if g := p.gathered; len(g.leaves) > 0 {
		m.Earlier, m.Result = g.leaves[:len(g.leaves)-1], g.bundle.prove(g.index)
	}
	p.told, p.held, p.gathered = r.loop.Now(), p.held-len(p.gathered.leaves), gathered{}
	transport.Send(p.conn, m)
}
