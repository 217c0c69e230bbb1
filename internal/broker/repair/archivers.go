package repair

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// archiverShare of what a machine can send is its archivers' even while new events are late, since retention waits for them.
	archiverShare = 8
	// New bundles stay in memory for a freshPeriod or two, until archivers have not called for freshPeriods of those.
	freshPeriod, freshPeriods = 4 * time.Second, 4
	// These bound the calls of all a member's archivers at one server.
	maxArchiverReads, maxArchiverCalls = 4, 1024
	payPeriod                          = 5 * time.Millisecond
)

// ArchiverChannel carries wire.StoreCall up from an archiver to each server of its own member, and wire.StoreAnswer down.
// Each gives the bundles in its own folder, and the voter also chapters and extracts.
var ArchiverChannel = transport.Channel{
	Name: "tallylog/archiver/1", Callers: identity.Archivers, Server: identity.Broker,
	Up:   transport.Limits{Head: 64 << 10, Queue: 8 << 20},
	Down: transport.Limits{Head: 64 << 10, Body: max(storelink.MaxReadBytes, maxAnswer), Queue: 64 << 20},
}

// Archivers serves a member's archivers, under a budget of their own. Set its exported fields, and call Serve.
type Archivers struct {
	Loop    loop.Loop
	Trust   *identity.Trust
	Self    wire.MemberID
	Bundles *datadir.Store
	Index   *datadir.Dir // nil at a store

	spare     *pull.Spare
	allowance *rate.Limiter
	calls     []archiverCall
	reading   int
	awaited   int // periods for which new bundles are still kept
}

type archiverCall struct {
	*wire.StoreCall
	conn transport.Conn
}

// Serve is given the bytes that the machine can send in a second, and a test of whether new events are being held up.
func (a *Archivers) Serve(network transport.Network, sendBytes int64, delayed func() bool) {
	// A Spare is half of what it is given. These are the member's own and must outrun its load, so they get all the rest.
	a.spare, a.allowance = pull.NewSpare(2*(sendBytes-sendBytes/archiverShare), delayed), rate.NewLimiter(rate.Limit(sendBytes)/archiverShare, serveBurst)
	network.Serve(a.Loop, ArchiverChannel, func(c transport.Conn) transport.Handler {
		if peer := c.Peer(); peer.Member != a.Self || a.Trust.Cluster().ArchiverDenial(peer) != nil {
			c.Close()
			return transport.Handler{}
		}
		return transport.Handler{Receive: transport.Decoding(func(m *wire.StoreCall, _ []byte) (func(), error) {
			return func() {
				if len(a.calls) == maxArchiverCalls {
					c.Close()
					return
				}
				a.calls = append(a.calls, archiverCall{m, c})
				idle := a.awaited == 0
				if a.awaited = freshPeriods + 2; idle {
					a.keepFresh()
				}
				a.next()
			}, nil
		})}
	})
}

// keepFresh spares the disk the reads of archivers that keep up, which would delay its syncs. The last two periods only free the memory.
func (a *Archivers) keepFresh() {
	a.awaited--
	if a.Bundles.KeepFresh(a.awaited >= 2); a.awaited > 0 {
		a.Loop.After(freshPeriod, a.keepFresh)
	}
}

func (a *Archivers) next() {
	if a.reading == maxArchiverReads || len(a.calls) == 0 {
		return
	}
	call, cost := a.calls[0], 0
	a.calls, a.reading = a.calls[1:], a.reading+1
	a.Loop.Go(func() { cost = a.answer(call) }, func() { a.pay(cost) })
}

// pay ends a read once either budget covers it. Waiting out a debt to the small one would let the large one overflow unused.
func (a *Archivers) pay(cost int) {
	if now := a.Loop.Now(); a.allowance.TokensAt(now) > 0 {
		fair.Spend(a.allowance, now, cost)
	} else if !a.spare.Covers(now, cost) {
		a.Loop.After(payPeriod, func() { a.pay(cost) })
		return
	}
	a.reading--
	a.next()
}

// answer blocks, and returns the bytes that the call counts for.
func (a *Archivers) answer(call archiverCall) (cost int) {
	head, r, size := &wire.StoreAnswer{Number: call.Number}, &reply{}, 0
	if ask := call.GetIndex(); ask != nil && a.Index != nil {
		r.addIndex(a.Index, ask)
		cost = minAskCost
	}
	parts, _ := storelink.ParseParts(call.GetRead()) // nothing is found for a malformed list
	for _, p := range parts {
		bundle := a.Bundles.PeekBundle(p.Name)
		if size += len(bundle); size > storelink.MaxReadBytes {
			break
		}
		head.Lengths = append(head.Lengths, uint32(r.add(bundle, nil)))
	}
	transport.Send(call.conn, head, r.body...)
	return max(cost, len(parts)*storelink.PartCost+transport.BodySize(r.body))
}
