package broker

import (
	"github.com/tallyway/tallylog/internal/broker/voter/resume"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// serveRecovery lets admins bring back a cluster that has lost more than f disks.
func (b *Broker) serveRecovery(l loop.Loop) {
	resume.Serve(resume.Config{
		Loop: l, Network: b.cfg.Network, Trust: b.cfg.Trust, Notary: b.cfg.Notary,
		Order: b.order, Store: b.store, Status: b.Status, Proven: b.repair.Proven,
	})
}

// bundles is an order.Bundles. The stores are started after agreement.
type bundles struct{ *Broker }

func (b bundles) Find(l loop.Loop, refs []batch.Ref, done func(bool)) { b.stores.Find(l, refs, done) }

func (b bundles) AllReached() bool { return b.stores.AllReached() }
