package feed

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

const (
	ms     = time.Millisecond
	plenty = 1 << 60
)

// rig is one feed on a simulated host, given the blocks of a real state machine.
type rig struct {
	*simhost.World
	t          testing.TB
	keys       *identitytest.Keys
	log        *statetest.Log
	feed       *Feed
	machine    *simhost.Machine // the feed's
	truth      map[lane.ID][]lane.Entry
	reads      int
	sweptBelow uint64   // what its surveys say
	rivalled   []string // likewise
	// fullReads makes ReadLane return as much as it is asked for.
	fullReads bool
	readTime  time.Duration // if set, what each read takes
}

func payments(number uint32) lane.ID { return lane.ID{Topic: identitytest.TopicID, Number: number} }

func newRig(t testing.TB, cfg Config, edits ...func(*wire.Cluster)) *rig {
	return newRigOf(t, cfg, identitytest.New(4, 1, edits...).Cheap())
}

func newRigOf(t testing.TB, cfg Config, keys *identitytest.Keys) *rig {
	r := &rig{World: simhost.New(1), t: t, keys: keys, log: statetest.New(keys), truth: map[lane.ID][]lane.Entry{}}
	cfg.Trust, cfg.Notary, cfg.History = identity.NewTrust(keys.Cluster), keys.Notary(0), r
	p := r.Machine(keys.Cluster.Member(0).Address).Start(cfg.Trust, keys.Credential(0, identity.Broker))
	cfg.Loop, cfg.Network, cfg.Log = p.Loop, p.Network, p.Log
	r.feed, r.machine = New(cfg), p.Machine
	r.feed.SetServing(true)
	r.log.Executed = func(_ *control.Decided, o *state.Outcome) {
		for _, run := range o.Runs() {
			r.truth[run.Lane] = append(r.truth[run.Lane], run.Entries...)
		}
		r.feed.Executed(r.log.Signed(0, o))
	}
	r.log.Advance(ms)
	return r
}

func (r *rig) ReadLanes(l loop.Loop, reads ...*homelink.Read) {
	for _, read := range reads {
		var run lane.Run
		var err error
		l.Go(func() { run, err = r.readLane(read.Lane, read.From, read.MaxBytes) }, func() {
			if r.readTime == 0 {
				read.Done(run, err)
			} else {
				l.After(r.readTime, func() { read.Done(run, err) })
			}
		})
	}
}

// readLane returns one event at a time, by default.
func (r *rig) readLane(id lane.ID, from uint64, maxBytes int) (lane.Run, error) {
	r.reads++
	whole := lane.Run{Entries: r.truth[id]}
	if from >= uint64(len(whole.Entries)) {
		return lane.Run{}, errors.New("past the end")
	}
	to := int(from) + 1
	for ; r.fullReads && to < len(whole.Entries) && maxBytes > 0; to++ {
		maxBytes -= len(whole.Entries[to].Event)
	}
	return lane.Run{Lane: id, Before: whole.Head(int(from)), Entries: whole.Entries[from:to]}, nil
}

// append runs a block with one event of a size for each mention of a lane.
func (r *rig) append(size int, lanes ...uint32) {
	var events []lane.Fields
	for _, n := range lanes {
		events = append(events, statetest.Event(n, strings.Repeat("x", size)))
	}
	r.log.Append(events...)
}

// peer speaks the channel by hand.
type peer struct {
	rig        *rig
	hello      *wire.FeedHello
	credential *identity.Credential
	conn       transport.Conn
	closed     bool
	status     *wire.FeedStatus
	statuses   int // that came alone
	deliveries []*wire.FeedDown
	times      []time.Time // of deliveries
	vouchers   []*wire.Signed
	bytes      int
}

func (r *rig) dial(credential *identity.Credential, hello *wire.FeedHello) *peer {
	hello.NewestRules = uint32(identity.NewestRules)
	p := &peer{rig: r, hello: hello, credential: credential}
	process := r.Machine("consumer").Start(identity.NewTrust(r.keys.Cluster), credential)
	target := transport.Target{Address: r.keys.Cluster.Member(0).Address}
	process.Network.Dial(process.Loop, delivery.Channel, target, func(conn transport.Conn) transport.Handler {
		p.conn = conn
		transport.Send(conn, &wire.FeedUp{Hello: hello})
		return transport.Handler{Receive: transport.Decoding(p.receive), Closed: func(error) { p.closed = true }}
	}, func(err error) { r.t.Fatal(err) })
	r.RunFor(5 * ms)
	return p
}

func (p *peer) receive(down *wire.FeedDown, body []byte) (func(), error) {
	p.bytes += len(body)
	if down.Status != nil {
		p.status = down.Status
	}
	switch {
	case len(down.Parts)+len(down.Notices) == 0 && down.Status != nil:
		p.statuses++
	case down.Voucher != nil:
		p.vouchers = append(p.vouchers, down.Voucher.Voucher)
	default:
		p.deliveries, p.times = append(p.deliveries, down), append(p.times, p.rig.Now())
	}
	return nil, nil
}

func (r *rig) reader(member wire.MemberID) *peer {
	return r.dial(r.keys.Credential(member, identity.Reader), &wire.FeedHello{Topic: uint32(identitytest.TopicID)})
}

// join returns 0 if it is refused.
func (r *rig) join(credential *identity.Credential) uint64 {
	join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group, Name: "w"}}}
	return r.log.Do(credential, &wire.Request{Op: &wire.Request_Group{Group: join}}).GetGroup().GetWorker()
}

// worker joins the group for member 1, and so owns some lanes.
func (r *rig) worker() *peer {
	credential := r.keys.Credential(1, identity.Worker)
	id := r.join(credential)
	return r.dial(credential, &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: identitytest.Group, Worker: id})
}

// ownWorker makes a group of member 1's own, and joins it.
func (r *rig) ownWorker(topics lane.Topics) *peer {
	const name = "bank-1/fraud"
	first, more := topics.Wire()
	r.log.Execute(nil, r.log.MakeOwn(1, "fraud", func(c *wire.OwnGroupChange) { c.Group.Topic, c.Group.MoreTopics = first, more }))
	r.feed.cfg.Trust.Set(r.log.State.Cluster())
	credential, join := r.keys.Credential(1, identity.Worker), &wire.Join{Group: name, Name: "w", Topic: first, MoreTopics: more}
	result := r.log.Do(credential, &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: join}}}})
	return r.dial(credential, &wire.FeedHello{Topic: first, MoreTopics: more, Group: name, Worker: result.GetGroup().GetWorker()})
}

func (p *peer) send(up *wire.FeedUp) {
	transport.Send(p.conn, up)
	p.rig.RunFor(5 * ms)
}

func (p *peer) subscribe(credit uint64, lanes ...uint32) {
	up := &wire.FeedUp{}
	for _, n := range lanes {
		up.Subscriptions = append(up.Subscriptions, &wire.FeedSubscription{Lane: n, Id: 1, Epoch: 1, Credit: credit})
	}
	p.send(up)
}

// lastPart returns the latest part that was sent, or nil.
func (p *peer) lastPart() *wire.FeedPart {
	for _, down := range slices.Backward(p.deliveries) {
		if n := len(down.Parts); n > 0 {
			return down.Parts[n-1]
		}
	}
	return nil
}
