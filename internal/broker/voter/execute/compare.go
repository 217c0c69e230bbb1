package execute

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// ErrDiverged means that an honest broker computed another hash than this one did.
var ErrDiverged = errors.New("this broker's state has diverged")

// hashesKept is how far back a peer's hash can still be compared.
const hashesKept = 1024

// unplaced is this broker's term from a start or a jump until its next block. It supersedes all.
const unplaced = math.MaxUint64

// claim is a hash that every honest broker computes at a height.
type claim struct {
	height uint64
	hash   []byte
}

// comparison sets this broker's roots, or its checkpoints, against those that peers report.
type comparison struct {
	what    string
	self    wire.Seat
	cluster *identity.Cluster
	recent  []claim  // this broker's, by rising height
	ahead   []claim  // by peer: one for a height not yet reached here
	differs []bool   // by peer: at the last height compared
	terms   []uint64 // by broker: of its last block
	matched []uint64 // by broker: the highest height at which it had the same hash
}

func newComparison(what string, c *identity.Cluster, self wire.Seat) *comparison {
	const n = identity.MaxSeats
	return &comparison{what: what, self: self, cluster: c, ahead: make([]claim, n), differs: make([]bool, n), matched: make([]uint64, n), terms: make([]uint64, n)}
}

func (c *comparison) height() uint64 { return c.matched[c.self] }

func (c *comparison) own(height uint64, hash []byte) error {
	c.recent = append(c.recent[max(len(c.recent)-hashesKept, 0):], claim{height, hash})
	c.matched[c.self] = height
	for peer, theirs := range c.ahead {
		if theirs.height > 0 && theirs.height <= height {
			c.ahead[peer] = claim{}
			c.compare(wire.Seat(peer), theirs)
		}
	}
	return c.verdict()
}

func (c *comparison) peer(peer wire.Seat, height uint64, hash []byte) error {
	switch {
	case peer == c.self || len(hash) == 0:
	case height <= c.height():
		c.compare(peer, claim{height, hash})
	case c.ahead[peer].height == 0 || height < c.ahead[peer].height:
		// The lowest is kept, or a broker that always lags would compare nothing.
		c.ahead[peer] = claim{height, hash}
	}
	return c.verdict()
}

// forget drops what a peer has claimed and this broker has not matched.
func (c *comparison) forget(peer wire.Seat) { c.ahead[peer], c.differs[peer] = claim{}, false }

// place notes which history a broker is in. A peer that has come to a later one takes back its claims.
func (c *comparison) place(broker wire.Seat, term uint64) {
	if agree.Supersedes(term, c.terms[broker]) {
		c.forget(broker)
	}
	c.terms[broker] = term
}

func (c *comparison) compare(peer wire.Seat, theirs claim) {
	i, found := slices.BinarySearchFunc(c.recent, theirs.height, func(own claim, height uint64) int { return cmp.Compare(own.height, height) })
	if !found {
		return
	}
	if c.differs[peer] = !bytes.Equal(c.recent[i].hash, theirs.hash); !c.differs[peer] {
		c.matched[peer] = max(c.matched[peer], theirs.height)
	}
}

// stable returns the highest height that n-f brokers have reached with this broker's hashes.
func (c *comparison) stable() uint64 {
	return c.quorumReached(c.matched)
}

// quorumReached leaves out the seats that do not vote, which this broker's may be among.
func (c *comparison) quorumReached(bySeat []uint64) uint64 {
	heights := make([]uint64, 0, identity.MaxSeats)
	for _, seat := range c.cluster.Roster().Held() {
		heights = append(heights, bySeat[seat])
	}
	return quorum.Reached(c.cluster.Quorum(), heights)
}

func (c *comparison) verdict() error {
	var others []int
	for peer, differs := range c.differs {
		// An honest broker that a recovery left out has the hashes of the history that was given up.
		if differs && !agree.Supersedes(c.terms[c.self], c.terms[peer]) {
			others = append(others, peer)
		}
	}
	if len(others) < c.cluster.Witnesses() {
		return nil
	}
	return fmt.Errorf("%w: its %s differs from that of brokers %v by height %d. "+
		"Keep its data folder, and compare tallylog version with theirs: see \"A diverged broker\" in docs/operations.md",
		ErrDiverged, c.what, others, c.height())
}
