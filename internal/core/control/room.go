package control

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A leader chooses the reports of its blocks, and could leave out those of full disks. So from the fourth
// rules the state keeps each broker's latest word on its disk, and a report that changes it much is due.

const (
	// diskNewsGap is the fewest blocks between two reports of a broker that are due for its disk.
	// Such a report may be large, so a liar must not be able to put one in every block.
	diskNewsGap = 16
	// diskNewsShare is the share by which a disk's bytes must have changed for that.
	diskNewsShare = 8
)

// Disks is what each broker has said of its disk, or nil for one that has said nothing. It is immutable.
type Disks []*wire.DiskReport

// Room returns how full f+1 brokers' disks are at least. Liars alone cannot raise it.
func (d Disks) Room(c *identity.Cluster) wire.Room {
	return witnessed(c, d, (*wire.DiskReport).GetRoom)
}

// RoomBytes returns the bytes of new bundles that f+1 brokers' disks can take at most,
// under the fourth rules. It is the highest number there is if too few say.
func (d Disks) RoomBytes(c *identity.Cluster) uint64 {
	return d.atMost(c, func(r *wire.DiskReport) uint64 {
		if r.GetRoom() >= wire.Room_ROOM_RESERVE {
			return min(r.GetBytes(), 1)
		}
		return r.GetBytes()
	})
}

// ReserveBytes is like RoomBytes, for the chapters and checkpoints of disks that are down to their reserve.
func (d Disks) ReserveBytes(c *identity.Cluster) uint64 {
	return d.atMost(c, func(r *wire.DiskReport) uint64 {
		if r.GetRoom() >= wire.Room_ROOM_RESERVE {
			return r.GetBytes()
		}
		return 0
	})
}

// atMost returns the lowest figure that f+1 brokers do not pass. One of 0 says nothing.
func (d Disks) atMost(c *identity.Cluster, figure func(*wire.DiskReport) uint64) uint64 {
	return math.MaxUint64 - witnessed(c, d, func(r *wire.DiskReport) uint64 {
		return math.MaxUint64 - cmp.Or(figure(r), math.MaxUint64)
	})
}

// witnessed returns the highest figure that f+1 brokers reach.
func witnessed[T cmp.Ordered](c *identity.Cluster, d Disks, figure func(*wire.DiskReport) T) T {
	highest := make([]T, len(d))
	for broker, r := range d {
		highest[broker] = max(highest[broker], figure(r))
	}
	return quorum.Reached(c.Witnesses(), highest)
}

func diskOf(r *Report) *wire.DiskReport {
	return &wire.DiskReport{Broker: uint32(r.Broker()), Height: r.Body.GetHeight(), Room: r.Body.GetRoom(), Bytes: r.Body.GetBundleBytes()}
}

// highestDisks goes by the highest figure that each broker has in some reports.
func highestDisks[T cmp.Ordered](c *identity.Cluster, reports []*Report, figure func(*wire.DiskReport) T) Disks {
	disks := make(Disks, c.Seats())
	for _, r := range reports {
		if disk := diskOf(r); figure(disk) > figure(disks[r.Broker()]) {
			disks[r.Broker()] = disk
		}
	}
	return disks
}

// noteDisks takes the next block's reports, and returns the disks that it is executed by.
func (s *State) noteDisks(reports []*Report) Disks {
	if s.cluster.Rules() < identity.FourthRules {
		return highestDisks(s.cluster, reports, (*wire.DiskReport).GetRoom)
	}
	disks := make(Disks, s.cluster.Seats())
	for broker, known := range s.disks {
		if s.height-known.GetHeight() < ReportLife {
			disks[broker] = known
		}
	}
	for _, r := range reports {
		// One that names a height yet to come would outlast its signer.
		if height := r.Body.GetHeight(); height <= s.height && height >= disks[r.Broker()].GetHeight() {
			disks[r.Broker()] = diskOf(r)
		}
	}
	s.disks = disks
	return disks
}

// isDiskNews reports whether a report is due for what it says of its broker's disk.
func (s *State) isDiskNews(r *Report) bool {
	known, height := s.disks[r.Broker()], r.Body.GetHeight()
	if s.cluster.Rules() < identity.FourthRules || height > s.height || height < known.GetHeight()+diskNewsGap {
		return false
	}
	less, more := min(known.GetBytes(), r.Body.GetBundleBytes()), max(known.GetBytes(), r.Body.GetBundleBytes())
	return known.GetRoom() != r.Body.GetRoom() || more-less > more/diskNewsShare
}

// diskNews returns those of some reports that are news.
func (s *State) diskNews(reports []*Report) (news []*Report) {
	for _, r := range reports {
		if s.isDiskNews(r) {
			news = append(news, r)
		}
	}
	return news
}

// worthOfDisks is 0 if no report is news, and grows with any that is later news of its broker than the rest.
func (s *State) worthOfDisks(reports []*Report) (sum uint64) {
	latest := map[wire.Seat]uint64{}
	for _, r := range s.diskNews(reports) {
		if before, height := latest[r.Broker()], r.Body.GetHeight(); height > before {
			latest[r.Broker()], sum = height, sum+height-before
		}
	}
	return sum
}

func (d Disks) snapshot() []*wire.DiskReport {
	return slices.DeleteFunc(slices.Clone(d), func(r *wire.DiskReport) bool { return r == nil })
}
