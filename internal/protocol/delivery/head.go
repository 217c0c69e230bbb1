package delivery

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainHeads is for a wire.Root whose tree holds only lanes' heads.
const DomainHeads identity.Domain = "tallylog/heads/1"

// maxRootSize stops a source from padding a statement that consumers keep.
const maxRootSize = 80

// ErrUnproven means that a head is not under the root that came with it.
var ErrUnproven = errors.New("a lane's head is not under its signed root")

// Heads proves the heads of some deliveries, and any ends that go with them, under one signature.
type Heads struct {
	leaves []proof.Hash
	downs  []*wire.FeedDown
}

// Len is how many heads have been added.
func (h *Heads) Len() int { return len(h.leaves) }

// Add takes a delivery for a consumer of those topics. Its parts must stay as they are until Sign.
func (h *Heads) Add(topics lane.Topics, down *wire.FeedDown) {
	for _, p := range down.Parts {
		if p.Path == nil {
			p.Path = &wire.Path{}
		}
		p.Path.Turns, p.Path.Siblings = 0, p.Path.Siblings[:0]
		leaf := lane.Head{End: p.End, Chain: proof.Hash(p.Chain)}.Leaf(topics.Lane(p.Strand()))
		if topics.Several() {
			ends := EndsLeaf(topics, lane.NumberOf(p.Strand()), p.Ends)
			leaf, p.Path.Siblings = proof.Pair(leaf, ends), append(p.Path.Siblings, ends[:]...)
		}
		h.leaves = append(h.leaves, leaf)
	}
	h.downs = append(h.downs, down)
}

// Sign gives each delivery its root and paths, and leaves h empty.
func (h *Heads) Sign(notary *identity.Notary, recovery uint64) {
	tree := proof.NewTree(h.leaves)
	root, leaf := SignTree(notary, recovery, tree), 0
	for _, down := range h.downs {
		down.Root, down.OnDemand = root, true
		for _, p := range down.Parts {
			tree.Extend(p.Path, leaf)
			leaf++
		}
	}
	h.leaves, h.downs = h.leaves[:0], h.downs[:0]
}

// SignHeads proves one delivery under a signature of its own.
func SignHeads(notary *identity.Notary, recovery uint64, topics lane.Topics, down *wire.FeedDown) {
	for _, p := range down.Parts {
		p.Path = nil // it may be shared
	}
	var h Heads
	h.Add(topics, down)
	h.Sign(notary, recovery)
}

// SignTree signs a tree over the leaves of heads, in the history that a recovery's term names.
func SignTree(notary *identity.Notary, recovery uint64, tree proof.Tree) *wire.Signed {
	root := tree.Root()
	return notary.Sign(DomainHeads, &wire.Root{Tree: root[:], Recovery: recovery})
}

// RootDomain is that of the signature above a delivery's heads.
func RootDomain(onDemand bool) identity.Domain {
	if onDemand {
		return DomainHeads
	}
	return identity.DomainRoot
}

// OpenRoot checks that signature, and returns the root of the heads' tree.
func OpenRoot(c *identity.Cluster, signed *wire.Signed, onDemand bool) (proof.Hash, error) {
	if !c.SignedAll(RootDomain(onDemand), signed) {
		return proof.Hash{}, fmt.Errorf("%s of broker %d: %w", RootDomain(onDemand), signed.GetBroker(), identity.ErrSignature)
	}
	return TreeOf(signed)
}

// TreeOf is OpenRoot without the check.
func TreeOf(signed *wire.Signed) (proof.Hash, error) {
	var tree []byte
	b := signed.GetBody()
	for f := cutField(b); f.size > 0 && len(b) <= maxRootSize; f = cutField(b) {
		if b = b[f.size:]; f.tag == 3<<3|lengthTag {
			tree = f.bytes
		}
	}
	if len(b) > 0 || len(tree) != proof.Size || len(signed.GetSignature()) > ed25519.SignatureSize {
		return proof.Hash{}, errors.New("malformed root")
	}
	return proof.Hash(tree), nil
}

// HeadUnder returns the head with an untrusted end and chain, if path leads from it to the root.
func HeadUnder(root *proof.Climber, id lane.ID, end uint64, chain []byte, path *wire.Path) (lane.Head, error) {
	hash, isHash := proof.ToHash(chain)
	head := lane.Head{End: end, Chain: hash}
	if !isHash || !root.Reaches(head.Leaf(id), path) {
		return lane.Head{}, ErrUnproven
	}
	return head, nil
}

// RecoveryOf returns the term by which a root, whose signature it does not check, names its history.
func RecoveryOf(signed *wire.Signed) uint64 {
	var root wire.Root
	_ = wire.Decode(signed.GetBody(), &root) // a malformed one fails its check
	return root.Recovery
}
