package relay

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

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
