package control

import (
	"slices"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Course is an era and its ancestors, oldest first. It says which blocks lead to that era, and is immutable.
type Course []*identity.Era

// CourseOf takes the ancestors' openings from a chain, where that has them.
func CourseOf(chain *identity.Chain, era *identity.Era) (course Course) {
	known := chain.Clusters()
	for ; era != nil; era = era.Parent {
		if i := slices.IndexFunc(known, func(c *identity.Cluster) bool { return c.Era().ID == era.ID }); i >= 0 {
			era = known[i].Era()
		}
		course = append(course, era)
	}
	slices.Reverse(course)
	return course
}

// End returns the era that the course leads to.
func (c Course) End() *identity.Era { return c[len(c)-1] }

func (c Course) index(era *identity.Era) int {
	return slices.IndexFunc(c, func(e *identity.Era) bool { return e.ID == era.ID })
}

// Has reports whether the course passes through an era.
func (c Course) Has(era *identity.Era) bool { return c.index(era) >= 0 }

// After returns the era that cuts another on this course, or nil.
func (c Course) After(era *identity.Era) *identity.Era {
	if i := c.index(era); i >= 0 && i+1 < len(c) {
		return c[i+1]
	}
	return nil
}

// Decidable returns the last height at which the parent of an era is followed by its own decisions.
func Decidable(cut *identity.Era) uint64 {
	if cut.Upgrade {
		return cut.Last
	}
	return cut.Proven
}

// CarriedBy returns the hashes of the blocks above an era's Proven, if its opening is known.
func CarriedBy(era *identity.Era) (hashes []proof.Hash) {
	for _, encoded := range era.Terms.GetCarried() {
		hash, _ := proof.ToHash(encoded) // no block has the zero hash
		hashes = append(hashes, hash)
	}
	return hashes
}

// Carries reports whether an era's opening names a block at a height.
func Carries(era *identity.Era, height uint64, block proof.Hash) bool {
	carried := CarriedBy(era)
	return height > era.Proven && height-era.Proven <= uint64(len(carried)) && carried[height-era.Proven-1] == block
}

// Full returns an era with its opening, which an untrusted record may supply if a chain has skipped it.
func Full(c *identity.Cluster, era *identity.Era, w *wire.Agreement) *identity.Era {
	if era.Terms == nil {
		if opened, err := c.Opened(w.GetCarried().GetOpening()); err == nil && opened.Era().ID == era.ID {
			return opened.Era()
		}
	}
	return era
}

// Keeps reports whether a record of a vote log is on the course, or of an era too late for it to know.
// The records of blocks that were given up stay in the log, among those that took their place.
func (c Course) Keeps(record agree.Claim) bool {
	i := slices.IndexFunc(c, func(e *identity.Era) bool { return e.Serial == record.Era })
	if i < 0 || i+1 == len(c) {
		return record.Era >= c.End().Serial
	}
	cut := c[i+1]
	return record.Height <= Decidable(cut) || Carries(cut, record.Height, record.Block) || cut.Upgrade && record.Height == cut.Last+1
}
