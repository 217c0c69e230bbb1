package group

import (
	"bytes"
	"slices"

	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/quorum"
	"github.com/tallyway/tallylog/internal/wire"
)

// DomainVoucher is the domain of a source's signature on a wire.Voucher.
const DomainVoucher identity.Domain = "tallylog/voucher/1"

// rangesPerLane bounds the ranges that count from one broker for one lane.
const rangesPerLane = 8

// vouchers are the ones that came with one commit. Their signatures are checked
// only once some lane needs them.
type vouchers struct {
	cluster *identity.Cluster
	worker  *session
	signed  []*wire.Signed
	ranges  map[voucherKey][]*wire.VouchedRange
}

type voucherKey struct{ broker, lane uint32 }

// open keeps the ranges that brokers vouched to this worker. A bad voucher spoils no other.
func (v *vouchers) open() {
	v.ranges = map[voucherKey][]*wire.VouchedRange{}
	for _, signed := range v.signed {
		var voucher wire.Voucher
		if v.cluster.OpenPrechecked(DomainVoucher, signed, &voucher) != nil ||
			voucher.Group != v.worker.group.Name || voucher.Worker != v.worker.Id || !bytes.Equal(voucher.WorkerKey, v.worker.Peer.Key) {
			continue
		}
		for _, r := range voucher.Ranges {
			if key := (voucherKey{signed.Broker, r.Lane}); len(v.ranges[key]) < rangesPerLane {
				v.ranges[key] = append(v.ranges[key], r)
			}
		}
	}
}

// cover reports whether each offset in [from, to) is vouched by f+1 distinct brokers.
func (v *vouchers) cover(lane uint32, epoch, from, to uint64) bool {
	if from < to && v.ranges == nil {
		v.open()
	}
	for from < to {
		// How far each broker vouches, from here on without a gap.
		reach := slices.Repeat([]uint64{from}, v.cluster.Size())
		for broker := range reach {
			for _, r := range v.ranges[voucherKey{uint32(broker), lane}] {
				if r.Epoch == epoch && r.From <= from {
					reach[broker] = max(reach[broker], r.To)
				}
			}
		}
		next := quorum.Reached(v.cluster.Witnesses(), reach)
		if next == from {
			return false
		}
		from = next
	}
	return true
}

// Precheck verifies the vouchers that an honest commit carries, off any loop. They are
// otherwise a quarter of the time that executing a block takes.
func Precheck(c *identity.Cluster, request *identity.Request) {
	signed := request.Body.GetGroup().GetCommit().GetVouchers()
	for _, voucher := range signed[:min(len(signed), c.Witnesses())] {
		c.Precheck(DomainVoucher, voucher)
	}
}
