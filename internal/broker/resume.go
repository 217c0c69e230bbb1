package broker

import (
	"github.com/tallyway/tallylog/internal/broker/voter/resume"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// serveRecovery lets admins bring back a cluster that cannot go on in its era.
func (b *Broker) serveRecovery(l loop.Loop) {
	resume.Serve(resume.Config{
		Loop: l, Network: b.cfg.Network, Trust: b.cfg.Trust, Notary: b.cfg.Notary,
		Order: b.order, Store: b.store, Status: b.Status, Proven: b.repair.Proven,
	})
}

// bundles is an order.Bundles. The intake is started after agreement.
type bundles struct{ *Broker }

func (b bundles) Await(l loop.Loop, block *control.Block, lacks agree.Bits, leader wire.Seat, held func(agree.Bits)) {
	b.intake.Await(l, block, lacks, leader, held)
}

func (b bundles) Backlogged(member wire.MemberID) bool { return b.intake.Backlogged(member) }

func (b bundles) Storing() bool { return b.intake.Storing() }

func (b bundles) Survey(l loop.Loop, others []batch.Ref, done func(uint64, bool, bool, *batch.Ref)) {
	b.intake.Survey(l, others, done)
}

func (b bundles) Lacks(l loop.Loop, height uint64, ref batch.Ref, done func(bool)) {
	b.intake.Lacks(l, height, ref, done)
}

func (b bundles) Limit(l loop.Loop, height uint64, done func(uint64)) {
	b.intake.Limit(l, height, done)
}

func (b bundles) Rewind(height uint64, streams control.Streams) { b.intake.Rewind(height, streams) }

func (b bundles) Written(l loop.Loop, done func()) { b.intake.Written(l, done) }
