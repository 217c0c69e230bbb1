package group

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainVoucher is the domain of a source's signature on a wire.Voucher.
const DomainVoucher = identity.DomainVoucher

// rangesPerLane bounds the ranges that count from one broker for one lane.
const rangesPerLane = 8

var fourthRulesVoucherFields = map[protoreflect.FullName]bool{"tallylog.Voucher.topic": true}

// vouchers are the ones that came with one commit. They are decoded only once some lane needs them.
type vouchers struct {
	env     Env
	worker  *session
	request *identity.Request
	ranges  map[voucherKey][]*wire.VouchedRange
}

type voucherKey struct {
	broker uint32
	strand wire.Strand
}

// open reads the vouchers up to the first bad one. None needs more than a range for each lane.
func (v *vouchers) open() {
	v.ranges = map[voucherKey][]*wire.VouchedRange{}
	if v.env.firstRules() {
		v.openUnderFirstRules()
		return
	}
	const fieldsPerRange = 5
	ownFields, lacking := 3, fourthRulesVoucherFields
	topic := v.env.Cluster.VouchedTopic(v.worker.group.Name)
	if v.env.Cluster.Rules() >= identity.FourthRules {
		ownFields, lacking = 4, nil
	}
	fields := ownFields + fieldsPerRange*len(v.request.Body.GetGroup().GetCommit().GetLanes())
	for _, signed := range v.env.Cluster.SoundVouchers(v.request) {
		var voucher wire.Voucher
		if wire.DecodeAtMost(fields, signed.Body, &voucher) != nil || wire.DroppedWithout(lacking, signed.Body, &voucher) {
			return
		}
		if voucher.Topic == topic {
			v.keep(signed.Broker, &voucher)
		}
	}
}

// keep notes a voucher's ranges, if it is for this worker.
func (v *vouchers) keep(broker uint32, voucher *wire.Voucher) {
	if voucher.Group != v.worker.group.Name || voucher.Worker != v.worker.Id || !bytes.Equal(voucher.WorkerKey, v.worker.Peer.Key) {
		return
	}
	for _, r := range voucher.Ranges {
		if key := (voucherKey{broker, r.Strand()}); len(v.ranges[key]) < rangesPerLane {
			v.ranges[key] = append(v.ranges[key], r)
		}
	}
}

// cover reports whether each offset in [from, to) is vouched by f+1 distinct brokers.
func (v *vouchers) cover(strand wire.Strand, epoch, from, to uint64) bool {
	if from < to && v.ranges == nil {
		v.open()
	}
	for from < to {
		// How far each broker vouches, from here on without a gap.
		reach := slices.Repeat([]uint64{from}, int(v.env.Cluster.Seats()))
		for broker := range reach {
			for _, r := range v.ranges[voucherKey{uint32(broker), strand}] {
				if r.Epoch == epoch && r.From <= from {
					reach[broker] = max(reach[broker], r.To)
				}
			}
		}
		next := quorum.Reached(v.env.Cluster.Witnesses(), reach)
		if next == from {
			return false
		}
		from = next
	}
	return true
}
