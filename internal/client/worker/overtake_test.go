package worker_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// lateLanes is the network of a broker that has not come round to some lanes of a backlog, and sends all others.
type lateLanes struct {
	transport.Network
	late func(lane uint32) bool
}

type lateLanesConn struct {
	transport.Conn
	late func(lane uint32) bool
}

func (n lateLanes) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, func(conn transport.Conn) transport.Handler {
		if ch.Name == delivery.Channel.Name {
			conn = lateLanesConn{conn, n.late}
		}
		return open(conn)
	})
}

func (c lateLanesConn) Send(head []byte, body ...[]byte) {
	down := &wire.FeedDown{}
	_ = wire.Decode(head, down)
	var kept [][]byte
	down.Parts = slices.DeleteFunc(down.Parts, func(p *wire.FeedPart) bool {
		count := len(p.Origins) / delivery.OriginSize
		if !c.late(p.Lane) {
			kept = append(kept, body[:count]...)
		}
		body = body[count:]
		return c.late(p.Lane)
	})
	c.Conn.Send(wire.Marshal(down), kept...)
}

// wantLanesKeptThough makes each broker late with some of one worker's lanes, by their places among those.
func wantLanesKeptThough(t *testing.T, late func(broker, place int) bool) *cluster {
	c, members := playLateSources(t, late)
	c.wantUndisturbed(members...)
	return c
}

func playLateSources(t *testing.T, late func(broker, place int) bool, edits ...func(*wire.Cluster)) (*cluster, []*member) {
	c := start(t, 4, 100*time.Millisecond, edits...)
	var held []uint32
	for id, n := range c.Nodes {
		n.Kill()
		c.Restart(wire.Seat(id), func(b *broker.Config) {
			b.Network = lateLanes{b.Network, func(lane uint32) bool { return slices.Contains(held, lane) && late(id, slices.Index(held, lane)) }}
		})
		c.Await("every broker votes", 10*time.Second, c.AllVoting)
	}
	members := c.settle(2)
	held = slices.Sorted(maps.Keys(members[0].held))
	c.RunFor(15 * time.Second)
	return c, members
}

// Each of a worker's lanes has f+1 copies, so it handles them all. But no broker could vouch for them together.
func TestAWorkerKeepsItsLanesWhileEachSourceIsLateWithAnother(t *testing.T) {
	wantLanesKeptThough(t, func(broker, place int) bool { return broker%3 == place }).wantEachEventOnce()
}

func TestAWorkerLeavesInGoodOrderWhileEachSourceIsLateWithAnotherLane(t *testing.T) {
	c, members := playLateSources(t, func(broker, place int) bool { return broker%3 == place })
	m := members[0]
	m.Leave()
	if c.Await("it has left", 3*time.Second, func() bool { return m.stopped }); m.err != nil {
		t.Error(m.err)
	}
}

func TestAWorkerKeepsLanesThatNearlyAllSourcesAreLateWith(t *testing.T) {
	known.Bug(t)
	wantLanesKeptThough(t, func(broker, _ int) bool { return broker > 0 })
}

// The worker gets nothing to handle. To the group, that is a worker that stops its lanes while another keeps up.
func TestAWorkerThatGetsNoEventsLosesOnlyItsLanesAndNoEvent(t *testing.T) {
	late := true
	c, members := playLateSources(t, func(broker, _ int) bool { return late && broker > 0 })
	c.wantUndisturbed(members[1])
	if len(members[0].sessions) != 1 {
		t.Errorf("it had the sessions %v", members[0].sessions)
	}
	late = false
	c.RunFor(time.Minute)
	c.Await("it has lanes again", 2*time.Minute, func() bool { return len(members[0].held) == lanes/2 })
	if skipped, _ := c.drain(); skipped > 0 {
		t.Errorf("%d events were skipped", skipped)
	}
}
