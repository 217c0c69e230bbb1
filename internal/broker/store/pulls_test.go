package store

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// A relay can have a bundle of its own written at every store.
func TestAPullPaysForEveryCopyThatStoresRead(t *testing.T) {
	const stores = 6
	moved := func(copies int) int {
		r := newRig(t, stores)
		asked, b := r.stores[0], r.bundle(0, 256<<10)
		for _, s := range r.stores[1 : 1+copies] {
			if err := r.keep(r.id(s), b); err != nil {
				t.Fatal(err)
			}
		}
		before := asked.Usage.ReadFrom(self)
		r.pullAgainAndAgain(asked, b)
		r.RunFor(3 * time.Second)
		return asked.Usage.ReadFrom(self) - before
	}
	if one, all := moved(1), moved(stores-1); one < 16<<20 || all > one+one/4 {
		t.Errorf("pulls moved %d MiB between stores, and %d MiB with a copy at each", one>>20, all>>20)
	}
}

func (r *rig) pullAgainAndAgain(from *testStore, b *batch.Bundle) {
	p := r.Machine("puller:7400").Start(identity.NewTrust(r.keys.Cluster), r.keys.Credential(1, identity.Broker))
	p.Network.Dial(p.Loop, pull.Channel, transport.Target{Member: self, Address: from.Machine.Address}, func(c transport.Conn) transport.Handler {
		ask := func() { transport.Send(c, pull.For(b.Ref)) }
		ask()
		return transport.Handler{Receive: func(transport.Frame) (func(), error) { return ask, nil }}
	}, func(err error) { r.t.Fatal(err) })
}
