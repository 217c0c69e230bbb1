package queries

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

func TestAMembersQueriesAndAnswersHaveAnAllowance(t *testing.T) {
	records := &wire.RecordsQuery{Group: identitytest.Group, Topic: uint32(identitytest.TopicID)}
	for name, c := range map[string]struct {
		query      *wire.Query
		each, cost int
	}{
		"turned away": {&wire.Query{Height: height + 1}, 20, queryCharge},
		"full pages":  {&wire.Query{Height: height, Question: &wire.Query_Records{Records: records}}, 1, pageBytes},
	} {
		r := newRig(slices.Repeat([]uint64{1}, 200)...)
		trust, replies := identity.NewTrust(r.keys.Cluster), 0
		p := r.Machine("client").Start(trust, r.keys.Credential(0, identity.Reader))
		p.Network.Dial(p.Loop, channel.Query, transport.BrokerOf(r.keys.Cluster, 0), func(conn transport.Conn) transport.Handler {
			loop.Every(p.Loop, time.Millisecond, func() {
				for range c.each {
					transport.Send(conn, &wire.QueryCall{Query: c.query})
				}
			})
			return transport.Handler{Receive: func(transport.Frame) (func(), error) { return func() { replies++ }, nil }}
		}, func(err error) { t.Error(err) })
		if r.RunFor(time.Second); replies*c.cost < bytesPerSecond/2 || replies*c.cost > 2*bytesPerSecond {
			t.Errorf("%s: %d replies in a second", name, replies)
		}
	}
}

func TestAQueryOfCountlessEmptyEntriesEndsItsConnection(t *testing.T) {
	for lanes, wantClosed := range map[int]bool{identity.MaxLanes: false, 6 * identity.MaxLanes: true} {
		r, closed := newRig(), false
		offsets := &wire.OffsetsQuery{Lanes: slices.Repeat([]*wire.LaneRange{{}}, lanes)}
		p := r.Machine("client").Start(identity.NewTrust(r.keys.Cluster), r.keys.Credential(0, identity.Reader))
		p.Network.Dial(p.Loop, channel.Query, transport.BrokerOf(r.keys.Cluster, 0), func(conn transport.Conn) transport.Handler {
			transport.Send(conn, &wire.QueryCall{Query: &wire.Query{Question: &wire.Query_Offsets{Offsets: offsets}}})
			return transport.Handler{Closed: func(error) { closed = true }}
		}, func(err error) { t.Error(err) })
		if r.RunFor(time.Second); closed != wantClosed {
			t.Errorf("with %d lanes, closed is %v", lanes, closed)
		}
	}
}

func TestQuestionsThatWaitForABlockTakeNoMoreRoomThanOthers(t *testing.T) {
	const sent = 64
	r, putOff := newRig(), 0
	r.servers[0].cfg.Accepted = func() (uint64, bool) { return height + 1, true }
	ranges := &wire.OffsetsQuery{Lanes: slices.Repeat([]*wire.LaneRange{{}}, 4*identity.MaxLanes)}
	call := &wire.QueryCall{Query: &wire.Query{Question: &wire.Query_Ranges{Ranges: ranges}}}
	p := r.Machine("client").Start(identity.NewTrust(r.keys.Cluster), r.keys.Credential(0, identity.Reader))
	p.Network.Dial(p.Loop, channel.Query, transport.BrokerOf(r.keys.Cluster, 0), func(conn transport.Conn) transport.Handler {
		for range sent {
			transport.Send(conn, call)
		}
		return transport.Handler{Receive: func(transport.Frame) (func(), error) { return func() { putOff++ }, nil }}
	}, func(err error) { t.Error(err) })
	r.RunFor(10 * time.Second)
	each := len(wire.Encode(call)) * decodedBytes
	if held := (sent - putOff) * each; held == 0 || held > maxWaiting+each {
		t.Errorf("the broker holds %d MiB of one member's questions", held>>20)
	}
}
