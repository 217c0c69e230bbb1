package relay

import (
	"bytes"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/state"
	"github.com/tallyway/tallylog/internal/wire"
)

var errBadResults = errors.New("a broker sent results that its root does not cover")

// claim is one broker's signed results for one bundle.
type claim struct {
	root    *wire.Signed
	outcome *wire.BundleOutcome
	tree    proof.Tree
}

// tally is the claims about one bundle, at most one a broker.
type tally []claim

// check verifies a broker's results, off the loop.
func (s *stream) check(from wire.MemberID, m *wire.ToRelay) ([]claim, error) {
	if len(m.Bundles) > 2*windowBundles {
		return nil, errBadResults
	}
	settled := s.settled.Load()
	fresh := slices.DeleteFunc(m.Bundles, func(b *wire.BundleOutcome) bool { return b.Number < settled })
	if len(fresh) == 0 {
		return nil, nil
	}
	var root wire.Root
	if err := s.relay.Client.Trust.Cluster().Open(identity.DomainRoot, m.Root, &root); err != nil {
		return nil, err
	}
	claims := make([]claim, len(fresh))
	for i, outcome := range fresh {
		if len(outcome.Results) > batch.MaxBatches || wire.MemberID(m.Root.Broker) != from {
			return nil, errBadResults
		}
		claims[i] = claim{root: m.Root, outcome: outcome, tree: state.ResultTree(outcome.Results)}
		if top, ok := proof.Climb(claims[i].tree.Root(), outcome.Path); !ok || !bytes.Equal(top[:], root.Tree) {
			return nil, errBadResults
		}
	}
	return claims, nil
}

// count answers a bundle's producers once f+1 brokers agree on its results.
func (s *stream) count(c claim) {
	b := s.find(c.outcome.Number)
	if b == nil || len(c.outcome.Results) != len(b.batches) ||
		slices.ContainsFunc(b.tally, func(other claim) bool { return other.root.Broker == c.root.Broker }) {
		return
	}
	b.tally = append(b.tally, c)
	var roots []*wire.Signed
	for _, other := range b.tally {
		// The trees must match too: a liar could offer another bundle's under a true root.
		if bytes.Equal(other.root.Body, c.root.Body) && other.tree.Root() == c.tree.Root() {
			roots = append(roots, other.root)
		}
	}
	if len(roots) < s.relay.Client.Trust.Cluster().Witnesses() {
		return
	}
	// Earlier bundles go first, so that no producer sees results out of order.
	s.settle(b.number)
	proven := &provenBundle{c, roots}
	for i, waiting := range b.batches {
		waiting.release()
		s.relay.answer(waiting, proven, i)
	}
	b.batches, s.lastResult = nil, s.relay.loop.Now()
	s.settle(b.number + 1)
}
