package execute

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/wire"
)

// ErrDiverged means that an honest broker computed another root than this one did.
var ErrDiverged = errors.New("this broker's state has diverged")

// rootsKept is how far back a peer's root can still be compared.
const rootsKept = 1024

// roots compares this broker's roots with those that its peers report.
type roots struct {
	self      wire.MemberID
	witnesses int
	recent    [rootsKept]*wire.Root
	height    uint64
	ahead     []*wire.Root // by peer: a claim for a height not yet executed here
	differs   []bool       // by peer: at the last height compared
}

func newRoots(c *identity.Cluster, self wire.MemberID) *roots {
	return &roots{self: self, witnesses: c.Witnesses(), ahead: make([]*wire.Root, c.Size()), differs: make([]bool, c.Size())}
}

func (rs *roots) own(root *wire.Root) error {
	rs.height, rs.recent[root.Height%rootsKept] = root.Height, root
	for peer, claim := range rs.ahead {
		if claim != nil && claim.Height <= rs.height {
			rs.ahead[peer] = nil
			rs.compare(wire.MemberID(peer), claim)
		}
	}
	return rs.verdict()
}

func (rs *roots) peer(peer wire.MemberID, height uint64, tree []byte) error {
	claim := &wire.Root{Height: height, Tree: tree}
	switch {
	case peer == rs.self || len(tree) == 0:
	case height <= rs.height:
		rs.compare(peer, claim)
	case rs.ahead[peer] == nil:
		// The oldest is kept, or a broker that always lags would compare nothing.
		rs.ahead[peer] = claim
	}
	return rs.verdict()
}

func (rs *roots) compare(peer wire.MemberID, claim *wire.Root) {
	if own := rs.recent[claim.Height%rootsKept]; own != nil && own.Height == claim.Height {
		rs.differs[peer] = !bytes.Equal(own.Tree, claim.Tree)
	}
}

func (rs *roots) verdict() error {
	var others []int
	for peer, differs := range rs.differs {
		if differs {
			others = append(others, peer)
		}
	}
	if len(others) < rs.witnesses {
		return nil
	}
	return fmt.Errorf("%w from that of brokers %v by height %d; empty its data folder and start it again", ErrDiverged, others, rs.height)
}
