package control

import (
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/quorum"
	"github.com/tallyway/tallylog/internal/wire"
)

// Room returns how full f+1 brokers' disks are at least, by the block's reports. Liars alone
// cannot raise it, and a leader cannot hide what all honest brokers say.
func (b *Block) Room(c *identity.Cluster) wire.Room {
	rooms := make([]wire.Room, c.Size())
	for _, r := range b.Reports {
		rooms[r.Broker()] = max(rooms[r.Broker()], r.Body.GetRoom())
	}
	return quorum.Reached(c.Witnesses(), rooms)
}
