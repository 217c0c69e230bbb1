package control

import (
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// firstRules reports whether the next block falls under the first rules. Those take all
// time from calendars, let any report count for ever, order requests under any certificate
// only to refuse them, and let one proposal replace any number of members' keys.
func (s *State) firstRules() bool { return s.cluster.Rules() == identity.FirstRules }

// BundleBytes returns what bundles take on f+1 brokers' disks at least, by the block's reports.
func (b *Block) BundleBytes(c *identity.Cluster) uint64 {
	bytes := (*wire.DiskReport).GetBytes
	return witnessed(c, highestDisks(c, b.Reports, bytes), bytes)
}
