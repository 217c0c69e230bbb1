package control

import (
	"cmp"
	"math"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Room returns how full f+1 brokers' disks are at least, by the block's reports. Liars alone
// cannot raise it, and a leader cannot hide what all honest brokers say.
func (b *Block) Room(c *identity.Cluster) wire.Room {
	return witnessed(c, b.Reports, (*wire.Report).GetRoom)
}

// RoomBytes returns the bytes of new bundles that f+1 brokers' disks can take at most, by the block's
// reports under the fourth rules. It is the highest number there is if too few say.
func (b *Block) RoomBytes(c *identity.Cluster) uint64 {
	return b.atMost(c, func(r *wire.Report) uint64 {
		if r.GetRoom() >= wire.Room_ROOM_RESERVE {
			return min(r.GetBundleBytes(), 1)
		}
		return r.GetBundleBytes()
	})
}

// ReserveBytes is like RoomBytes, for the chapters and checkpoints of disks that are down to their reserve.
func (b *Block) ReserveBytes(c *identity.Cluster) uint64 {
	return b.atMost(c, func(r *wire.Report) uint64 {
		if r.GetRoom() >= wire.Room_ROOM_RESERVE {
			return r.GetBundleBytes()
		}
		return 0
	})
}

// atMost returns the lowest figure that f+1 brokers' reports do not pass. One of 0 says nothing.
func (b *Block) atMost(c *identity.Cluster, figure func(*wire.Report) uint64) uint64 {
	return math.MaxUint64 - witnessed(c, b.Reports, func(r *wire.Report) uint64 {
		return math.MaxUint64 - cmp.Or(figure(r), math.MaxUint64)
	})
}

// witnessed returns the highest figure that f+1 brokers' reports reach.
func witnessed[T cmp.Ordered](c *identity.Cluster, reports []*Report, figure func(*wire.Report) T) T {
	highest := make([]T, c.Size())
	for _, r := range reports {
		highest[r.Broker()] = max(highest[r.Broker()], figure(r.Body))
	}
	return quorum.Reached(c.Witnesses(), highest)
}
