// Package hoarder is a hostile worker with no hostile broker. It commits nothing, and tries to keep its lanes by
// having honest sources say that they owe it their events.
package hoarder

import (
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// Name is that of its sessions.
const Name = "hoarder"

const (
	joinDeadline = 10 * time.Second
	beatEvery    = 200 * time.Millisecond
	// roomReads fill a member's room for reads at one source.
	roomReads = 32 << 20 / delivery.MinPortion
)

type session struct {
	*client.Client
	hello  *wire.FeedHello
	grants []*wire.Grant
}

// Start joins a group, on the client's loop, and lasts as long as the client. It asks for the first uncommitted event of each
// strand, even one that has ended and been trimmed. If it clogs, it also fills its member's room with old events of the group's first topic.
func Start(c *client.Client, group *wire.Group, clogs bool) {
	join := &wire.Join{Group: group.Name, Name: Name, Topic: group.Topic, MoreTopics: group.MoreTopics}
	c.Submit(&wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: join}}}}, joinDeadline, func(result *wire.Result, err error) {
		if err != nil {
			c.Loop.After(beatEvery, func() { Start(c, group, clogs) })
			return
		}
		h := &session{Client: c, hello: &wire.FeedHello{
			Topic: group.Topic, MoreTopics: group.MoreTopics, Group: group.Name, Worker: result.GetGroup().GetWorker(), NewestRules: uint32(identity.NewestRules),
		}}
		cluster := c.Trust.Cluster()
		lanes := int(cluster.Topic(wire.TopicID(group.Topic)).GetLanes())
		for _, seat := range cluster.Roster().Held() {
			h.beat(seat)
			for filled := 0; clogs && lanes > 0 && filled < roomReads; filled += lanes {
				h.clog(seat, lanes)
			}
			h.ask(seat)
		}
	})
}

func (h *session) beat(seat wire.Seat) {
	pulse := h.Keep(channel.Presence, seat, func(transport.Conn) transport.Handler {
		return transport.Handler{Receive: transport.Decoding(func(m *wire.PresenceUpdate, _ []byte) (func(), error) {
			return func() {
				if m.Assignment != nil {
					h.grants = m.Assignment.Grants
				}
			}, nil
		})}
	})
	loop.Every(h.Loop, beatEvery, func() {
		if conn := pulse.Conn(); conn != nil {
			transport.Send(conn, &wire.Heartbeat{Worker: h.hello.Worker, Stamp: h.Loop.Now().UnixNano(), Reach: wire.Heartbeat_ENOUGH})
		}
	})
}

// clog takes one frame, then has so many lanes read, and says that it can take no more.
func (h *session) clog(seat wire.Seat, lanes int) {
	h.Keep(delivery.Channel, seat, func(conn transport.Conn) transport.Handler {
		transport.Send(conn, &wire.FeedUp{Hello: h.hello})
		transport.Send(conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, Credit: 1 << 10}}})
		laden := false
		return transport.Handler{Receive: transport.Decoding(func(down *wire.FeedDown, _ []byte) (func(), error) {
			if laden || len(down.Parts) == 0 {
				return nil, nil
			}
			laden = true
			up := &wire.FeedUp{}
			for number := range uint32(lanes) {
				up.Subscriptions = append(up.Subscriptions, &wire.FeedSubscription{Lane: uint32(lane.Strand(0, number)), Id: 2, Credit: delivery.MinPortion})
			}
			return func() {
				transport.Send(conn, up)
				transport.Send(conn, &wire.FeedUp{MostWeight: new(uint64(1))})
			}, nil
		})}
	})
}

// ask subscribes to each strand anew until its source sends nothing. Only a worker's newest feed counts, so this one comes last.
func (h *session) ask(seat wire.Seat) {
	h.Loop.After(beatEvery, func() {
		var serial uint64
		unanswered := map[wire.Strand]uint64{} // epochs
		feed := h.Keep(delivery.Channel, seat, func(conn transport.Conn) transport.Handler {
			clear(unanswered)
			transport.Send(conn, &wire.FeedUp{Hello: h.hello})
			return transport.Handler{Receive: transport.Decoding(func(down *wire.FeedDown, _ []byte) (func(), error) {
				return func() {
					for _, p := range down.Parts {
						delete(unanswered, p.Strand())
					}
				}, nil
			})}
		})
		loop.Every(h.Loop, beatEvery, func() {
			up, conn := &wire.FeedUp{}, feed.Conn()
			for _, g := range h.grants {
				if serial++; conn != nil && unanswered[g.Strand()] != g.Epoch {
					unanswered[g.Strand()] = g.Epoch
					up.Subscriptions = append(up.Subscriptions, &wire.FeedSubscription{Lane: g.Lane, Id: serial, Epoch: g.Epoch, From: g.From, Credit: 1 << 20})
				}
			}
			if len(up.Subscriptions) > 0 {
				transport.Send(conn, up)
			}
		})
	})
}
