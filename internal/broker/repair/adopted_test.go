package repair_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A broker has synced every bundle, jumps to a checkpoint, and files those bundles in the
// chapters that it fetches. It is then restarted before its next checkpoint, with no peer up.
func TestBundlesFiledAfterAJumpSurviveARestart(t *testing.T) {
	c := newCluster(t, 100_000)
	st := c.open(0)
	for _, o := range c.script.Blocks[:blocks] {
		must(t, st.Bundles.Append(o.Bundles))
	}
	var peers []*node
	for id := range wire.Seat(6) {
		peers = append(peers, c.start(id+1))
	}
	n := c.start(0)
	c.expectWhole(n, 5*time.Second)
	for _, n := range append(peers, n) {
		n.Kill()
	}

	keys := c.script.Keys
	ordering, err := state.ControlOf(keys.Cluster, c.script.States[blocks])
	must(t, err)
	st = c.open(0)
	must(t, c.script.Verify(st, 0, blocks))
	restart := func(streams control.Streams) {
		trust := identity.NewTrust(keys.Cluster)
		p := c.machines[0].Start(trust, keys.Credential(0, identity.Broker))
		repair.New(repair.Config{
			Loop: p.Loop, Network: p.Network, Trust: trust, Notary: keys.Notary(0), Store: st, Streams: streams, Log: p.Log,
			Stores: c.hub(p, trust, 0, st),
			Fatal:  func(err error) { t.Error(err) }, Delayed: func() bool { return false },
		})
	}
	restart(ordering.Streams())
	c.RunFor(time.Second)
	must(t, st.Trim(st.History.Floor(), blocks)) // as a broker does ten times a second; the floor is 0

	missing := st.Usage().MissingBlocks
	if err := c.script.Verify(st, 0, blocks); err != nil {
		t.Errorf("the broker says that it lacks %d blocks, and: %v", missing, err)
	}
}
