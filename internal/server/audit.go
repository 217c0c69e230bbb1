package server

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// Audited has a server log who connected, what they asked to read, and what was changed. What callers
// do goes to note, so that a flood need cost no other line. Neither may block, and note is called from any goroutine.
//
// Each line's msg is one of these:
//
//   - "connected": a caller was admitted. Backups, archivers and servers copy whole history, so only their channel says
//     what they read.
//   - "read": it asked for a topic, from these offsets, and may have been refused. On one stream, a lane is logged
//     again only for an earlier offset.
//   - "read history": it asked for a group's commits, rejections or moves.
//   - "propose", "approve", "withdraw", "revoke", "publish keys", "own group", "pause", "resume" or "claim": the broker
//     executed a request that admins may make.
//   - "recover plan" or "recover apply": an admin asked for the broker's account, or handed it a plan, and may have been refused.
//   - "changed": a new configuration took force. A restart may repeat this line, and a jump to a peer's checkpoint
//     skips it.
//   - "summary": how often a caller did each thing for which the log had no room. It names only the member if many of
//     its certificates were in use.
//   - "started" or "stopped": the server did.
func Audited(log *slog.Logger, note func(Act)) Option {
	return func(h *Host) {
		a := auditor{h.Network, h.Trust, log, note}
		h.Network, h.audit = a, a.executed
	}
}

type auditor struct {
	transport.Network
	trust *identity.Trust
	log   *slog.Logger
	note  func(Act)
}

// Act is something that a caller did.
type Act struct {
	By     identity.Peer
	Member string
	What   string
	// Subject is the name of a channel, topic or group that exists, or empty. So callers cannot make up new ones.
	Subject string
	Details []any
}

// doer notes the acts of one caller.
type doer func(what, subject string, details ...any)

func (a auditor) doer(c *identity.Cluster, p identity.Peer, common ...any) doer {
	member := c.Member(p.Member).GetName()
	return func(what, subject string, details ...any) {
		a.note(Act{p, member, what, subject, slices.Concat(common, details)})
	}
}

func (a auditor) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	a.Network.Serve(l, ch, func(c transport.Conn) transport.Handler {
		var address []any
		if socket, ok := c.(interface{ Remote() string }); ok {
			address = []any{"address", socket.Remote()}
		}
		did := a.doer(a.trust.Cluster(), c.Peer(), address...)
		did("connected", ch.Name, "roles", c.Peer().Roles.String(), "channel", ch.Name)
		handler := open(c)
		if note, receive := a.reads(ch, did), handler.Receive; note != nil && receive != nil {
			handler.Receive = func(f transport.Frame) (func(), error) {
				_, _ = note(f) // the server itself judges a malformed frame
				return receive(f)
			}
		}
		return handler
	})
}

// reads returns what logs the reads of one connection, if its channel has any.
func (a auditor) reads(ch transport.Channel, did doer) func(transport.Frame) (func(), error) {
	switch ch.Name {
	case channel.Query.Name:
		return transport.Decoding(func(m *wire.QueryCall, _ []byte) (func(), error) {
			if q := m.GetQuery().GetEvent(); q != nil {
				did("read", a.knownTopic(q.Topic), "topic", a.topic(q.Topic), "from", map[uint32]uint64{q.Lane: q.Offset})
			} else if q := m.GetQuery().GetRecords(); q != nil {
				did("read history", a.trust.Cluster().Group(q.Group).GetName(), "group", clipped(q.Group), "kind", q.Kind.String())
			}
			return nil, nil
		})
	case channel.Recovery.Name:
		return transport.Decoding(func(m *wire.RecoveryAsk, _ []byte) (func(), error) {
			if m.Plan == nil {
				did("recover plan", "")
			} else {
				did("recover apply", "", "statement_sha256", fmt.Sprintf("%x", sha256.Sum256(m.Plan.Statement)))
			}
			return nil, nil
		})
	case delivery.Channel.Name:
		var hello *wire.FeedHello
		lowest := map[uint32]uint64{} // by lane; a subscription comes again with each grant of credit
		return transport.Decoding(func(m *wire.FeedUp, _ []byte) (func(), error) {
			hello = cmp.Or(hello, m.Hello)
			for place, topic := range lane.TopicsOf(hello) {
				from := map[uint32]uint64{}
				for _, s := range m.Subscriptions {
					number := lane.NumberOf(s.Strand())
					if before, known := lowest[s.Lane]; s.Id != 0 && lane.PlaceOf(s.Strand()) == place && number < identity.MaxLanes && (!known || s.From < before) {
						lowest[s.Lane], from[number] = s.From, s.From
					}
				}
				if len(from) > 0 {
					did("read", a.knownTopic(uint32(topic)), "topic", a.topic(uint32(topic)), "group", clipped(hello.GetGroup()), "from", from)
				}
			}
			return nil, nil
		})
	}
	return nil
}

func (a auditor) knownTopic(id uint32) string {
	return a.trust.Cluster().Topic(wire.TopicID(id)).GetName()
}

func (a auditor) topic(id uint32) string { return cmp.Or(a.knownTopic(id), fmt.Sprint("#", id)) }

// clipped bounds a name that nothing has checked yet.
func clipped(name string) string { return fmt.Sprintf("%.140s", name) }

func (a auditor) executed(before *identity.Cluster, block *control.Block, o *state.Outcome) {
	for i, r := range block.Requests {
		var result wire.Result
		if what, details := a.adminRequest(r); what != "" && wire.Decode(o.Answers[i].Leaf, &result) == nil {
			if result.Refusal != nil {
				details = append(details, "refused", cmp.Or(o.Answers[i].Reason, result.Refusal.Code.String()))
			}
			a.doer(before, r.Peer, "height", o.Height)(what, "", details...)
		}
	}
	if before.Version() != o.Cluster.Version() {
		a.log.Info("changed", "height", o.Height, "version", o.Cluster.Version(), "changes", config.Differences(before.Config, o.Cluster.Config))
	}
}

// adminRequest describes a request by which an admin may change anything, and no other.
func (a auditor) adminRequest(r *identity.Request) (what string, details []any) {
	switch op := r.Body.GetOp().(type) {
	case *wire.Request_Propose:
		return "propose", []any{"proposal", hex.EncodeToString(r.ID[:])}
	case *wire.Request_Approve:
		return "approve", []any{"proposal", clipped(hex.EncodeToString(op.Approve.GetProposal()))}
	case *wire.Request_Withdraw:
		return "withdraw", []any{"proposal", clipped(hex.EncodeToString(op.Withdraw.GetProposal()))}
	case *wire.Request_Group:
		var pause wire.Pause
		if encoded := op.Group.GetPause(); len(encoded) > 0 && wire.Decode(encoded, &pause) == nil {
			if what = "pause"; pause.Resume {
				what = "resume"
			}
			return what, []any{"group", clipped(pause.Group), "lanes", pause.Lanes[:min(len(pause.Lanes), identity.MaxLanes)]}
		}
	case *wire.Request_Claim:
		var claim wire.ArchiveClaim
		if wire.Decode(op.Claim, &claim) == nil {
			return "claim", []any{"topic", a.topic(claim.Topic), "through", claim.Height}
		}
	case *wire.Request_Revoke:
		var own wire.OwnGroupChange
		if encoded := op.Revoke.GetOwnGroup(); len(encoded) > 0 && wire.Decode(encoded, &own) == nil {
			return "own group", []any{"group", clipped(own.Group.GetName()), "delete", own.Delete}
		} else if len(op.Revoke.GetPublication()) > 0 {
			return "publish keys", nil
		}
		return "revoke", []any{"serials", fmt.Sprintf("%x", op.Revoke.GetSerials())}
	}
	return "", nil
}
