package steps

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const dialPoll = 10 * time.Millisecond

var errUnreached = errors.New("this member's broker does not answer")

type server struct {
	transport.Target
	storelink.Caller
	link *transport.Link
}

// connected runs then once every server that the member lists has been dialled. Call it on the loop.
func (s *Source) connected(then func()) {
	l, c, self := s.conn.Loop, s.conn.Cluster(), s.conn.Core.Credential.Member
	if s.servers == nil {
		loop.Every(l, storelink.TickEvery, func() {
			for _, one := range s.servers {
				one.Tick(l.Now())
			}
		})
	}
	old := s.servers
	s.servers = nil
	for _, address := range append([]string{c.Member(self).GetAddress()}, c.Stores(self)...) {
		one := &server{Target: transport.Target{Member: self, Address: address}}
		if i := slices.IndexFunc(old, func(o *server) bool { return o.Target == one.Target }); i >= 0 {
			one = old[i]
			old = slices.Delete(old, i, i+1)
		} else {
			one.link = transport.Keep(l, s.conn.Network, repair.ArchiverChannel, func() transport.Target { return one.Target }, one.Open)
		}
		s.servers = append(s.servers, one)
	}
	for _, one := range old {
		one.link.Close()
	}
	if slices.ContainsFunc(s.servers, func(one *server) bool { return one.Conn == nil && one.link.Err() == nil }) {
		l.After(dialPoll, func() { s.connected(then) })
	} else {
		then()
	}
}

// index returns part of a chapter or extract, or nothing if the broker lacks it.
func (s *Source) index(ctx context.Context, ask *wire.RepairAsk) ([]byte, error) {
	return blocking.Await(ctx, s.conn, func(done func([]byte, error)) func() {
		s.connected(func() {
			voter := s.servers[0]
			voter.Call(storelink.Call{Message: &wire.StoreCall{Kind: &wire.StoreCall_Index{Index: ask}}, Cost: chapter.PieceSize, Done: func(m *wire.StoreAnswer, body []byte) {
				if m == nil {
					done(nil, errors.Join(fmt.Errorf("%w at %s", errUnreached, voter.Address), voter.link.Err()))
				} else {
					done(body, nil)
				}
			}})
		})
		return nil
	})
}

// bundles asks every server, since no file says which has a bundle. It has nil for one that none has.
func (s *Source) bundles(ctx context.Context, names []payloads.Name) ([][]byte, error) {
	return blocking.Await(ctx, s.conn, func(done func([][]byte, error)) func() {
		s.connected(func() {
			var callers []*storelink.Caller
			for _, one := range s.servers {
				callers = append(callers, &one.Caller)
			}
			storelink.NewReading(payloads.Wholes(names), make([][]byte, len(names)), func(found [][]byte) { done(found, nil) }).Ask(callers, true)
		})
		return nil
	})
}
