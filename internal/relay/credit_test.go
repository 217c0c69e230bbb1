package relay_test

import (
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// grantOneMiB makes every broker's grant wide enough that a half of it differs from the least.
func grantOneMiB(core *client.Client) {
	core.Network = editedNetwork{core.Network, func(_ wire.MemberID, m *wire.ToRelay) {
		if m.Status != nil {
			m.Status.Grant = 1 << 20
		}
	}}
}

func TestTwoBrokersGrantsCanNeitherHoldARelayBackNorLetItFlood(t *testing.T) {
	for _, lie := range []int64{math.MinInt64, math.MaxInt64} {
		c := start(t)
		r := host(c, func(core *client.Client) {
			grantOneMiB(core)
			core.Network = lyingNetwork{core.Network, func(_ wire.MemberID, m *wire.ToRelay) {
				if m.Status != nil {
					m.Status.Grant, m.Status.Delay, m.Status.Least, m.Status.Late = lie, lie, -lie, true
				}
			}}
		})
		c.RunFor(200 * time.Millisecond)
		for _, node := range c.Nodes[:3] {
			node.Freeze()
		}
		core, _ := c.Client(0, identity.Producer)
		flood(core, r.Advertise, 5*time.Millisecond, batchOf(core, lane.MaxEventSize/8))
		c.RunFor(time.Second)
		if sent := r.Figures().Outstanding >> 10; sent < 1024 || sent > 1536 {
			t.Errorf("with two grants of %d, the relay sent %d KiB", lie, sent)
		}
	}
}

func TestGuestsGetHalfOfTheGrantAndLessWhileBundlesAreLate(t *testing.T) {
	for syncTime, most := range map[time.Duration]int{0: 600 << 10, 25 * time.Millisecond: 350 << 10} {
		c := start(t)
		r := host(c, grantOneMiB)
		c.RunFor(200 * time.Millisecond)
		for _, node := range c.Nodes {
			node.Machine.SyncTime = syncTime
		}
		trickle(c, r, 50)
		for _, node := range c.Nodes[:3] {
			node.Freeze()
		}
		guest, _ := c.Client(6, identity.Producer)
		flood(guest, r.Advertise, 5*time.Millisecond, batchOf(guest, 128<<10))
		c.RunFor(time.Second)
		if sent := r.Figures().Outstanding; sent < most/2 || sent > most {
			t.Errorf("with syncs of %v, the guest has %d KiB outstanding", syncTime, sent>>10)
		}
	}
}

func TestGuestsLeaveABusyHostRoomToGrow(t *testing.T) {
	c := start(t)
	r := host(c, grantOneMiB)
	c.RunFor(200 * time.Millisecond)
	for _, node := range c.Nodes[:3] {
		node.Freeze()
	}
	own, _ := c.Client(0, identity.Producer)
	guest, _ := c.Client(6, identity.Producer)
	flood(own, r.Advertise, time.Second, batchOf(own, 400<<10))
	c.RunFor(1100 * time.Millisecond)
	flood(guest, r.Advertise, 5*time.Millisecond, batchOf(guest, 130<<10))
	c.RunFor(500 * time.Millisecond)
	if sent := r.Figures().Outstanding >> 10; sent < 500 || sent > 600 {
		t.Errorf("beside the host's 400 KiB, %d are outstanding", sent-400)
	}
}

func TestABrokerThatFallsBehindIsSkipped(t *testing.T) {
	c := start(t)
	r := host(c, func(*client.Client) {})
	c.RunFor(200 * time.Millisecond)
	slow := c.Nodes[(c.Nodes[0].Broker.Status().GetLeader()+1)%7]
	read := slow.Usage.With(simhost.Party{Channel: channel.Stream.Name, Member: 0, Calls: true})
	slow.Freeze()
	core, _ := c.Client(0, identity.Producer)
	flood(core, r.Advertise, 5*time.Millisecond, batchOf(core, lane.MaxEventSize/8))
	c.RunFor(500 * time.Millisecond)
	slow.Thaw()
	c.RunFor(5 * time.Millisecond)
	if sent := r.Figures().Bytes; sent < 8<<20 || read.Read < 1<<19 || read.Read > 3<<20 {
		t.Errorf("of %d KiB, %d were queued for the frozen broker", sent>>10, read.Read>>10)
	}
}
