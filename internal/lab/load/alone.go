package load

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// A client needs f+1 copies of an event, and after a collapse fewer members may have one. The lab knows which
// members are honest, and the checker compares every event with its acknowledgement. So one copy shows it is not lost.

const (
	// A member that has sent nothing for aloneQuiet is left for the next.
	aloneQuiet = 2 * time.Second
	// aloneCredit is enough for any backlog. The connection holds the source back.
	aloneCredit = 1 << 50
)

var (
	errOnlyAlone = errors.New("no client could read the backlog, so it was read from honest members one by one")
	errNotPlain  = errors.New("only a client can open the backlog's events")
)

// unreadLane is what is left to read of one lane.
type unreadLane struct {
	lane.Range
	tenure *check.Tenure
}

// readAlone is readUncommitted, but takes each event from whichever honest member has it.
func (p *process) readAlone(ctx context.Context, asker *tallylog.Client, group, topic string, has func(lane int) bool, progress func(uint64)) error {
	info, err := asker.DescribeGroup(ctx, group)
	if err != nil {
		return err
	}
	profile, err := config.LoadProfile(p.Dir.MemberProfile(0))
	if err != nil {
		return err
	}
	r := &loneReader{process: p, left: map[uint32]*unreadLane{}, progress: progress, topic: wire.TopicID(profile.Cluster.TopicNamed(topic).GetId())}
	p.mu.Lock()
	for _, l := range info.In(topic).Lanes {
		if number := p.laneOf(topic, l.Lane); has(number) && uncommitted(l) {
			tenure := p.record.History.Tenure(check.Owner{Lane: uint32(number), Worker: "backlog", BacklogOf: group})
			r.left[uint32(l.Lane)] = &unreadLane{lane.Range{From: l.Committed, To: l.End}, tenure}
		}
	}
	p.mu.Unlock()

	l, trust := loop.New(), identity.NewTrust(profile.Cluster)
	network := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: profile.Credential.Current, Dial: p.sockets})
	defer network.Close()
	defer l.Stop()
	r.client = client.New(client.Config{Loop: l, Network: network, Trust: trust, Credential: profile.Credential})
	for turn := p.Reads.Index; len(r.left) > 0 && err == nil; turn++ {
		if broker := turn % p.Scenario.Cluster.Brokers; !slices.ContainsFunc(p.Scenario.Liars, func(l scenario.Liar) bool { return l.Broker == broker }) {
			ended := make(chan error)
			l.Post(func() { r.visit(ctx, wire.Seat(broker), ended) })
			err = <-ended
		}
	}
	return err
}

// loneReader belongs to its client's loop during a visit.
type loneReader struct {
	*process
	client   *client.Client
	topic    wire.TopicID
	left     map[uint32]*unreadLane
	count    uint64
	progress func(uint64)
}

// visit reads from one member for as long as that gets further.
func (r *loneReader) visit(ctx context.Context, broker wire.Seat, ended chan<- error) {
	l := r.client.Loop
	var failed error
	heard := l.Now()
	link := r.client.Keep(delivery.Channel, broker, func(conn transport.Conn) transport.Handler {
		transport.Send(conn, &wire.FeedUp{Hello: &wire.FeedHello{Topic: uint32(r.topic), NewestRules: uint32(identity.NewestRules)}})
		subscribed := false
		return transport.Handler{Receive: func(f transport.Frame) (func(), error) {
			down, body := &wire.FeedDown{}, slices.Clone(f.Body)
			return func() {
				if down.Status != nil && !subscribed {
					subscribed = true
					transport.Send(conn, r.subscriptions())
				}
				if count := r.count; failed == nil {
					if failed = r.take(down, body); r.count > count {
						heard = l.Now()
						r.progress(r.count)
					}
				}
			}, wire.Decode(slices.Clone(f.Head), down)
		}}
	})
	var look func()
	look = func() {
		if err := errors.Join(failed, ctx.Err()); err != nil || len(r.left) == 0 || l.Now().Sub(heard) > aloneQuiet {
			link.Close()
			ended <- err
		} else {
			l.After(aloneQuiet/20, look)
		}
	}
	look()
}

func (r *loneReader) subscriptions() *wire.FeedUp {
	up := &wire.FeedUp{Started: true}
	for _, number := range slices.Sorted(maps.Keys(r.left)) {
		up.Subscriptions = append(up.Subscriptions, &wire.FeedSubscription{Lane: number, Id: 1, From: r.left[number].From, Credit: aloneCredit})
	}
	return up
}

func (r *loneReader) take(down *wire.FeedDown, body []byte) (err error) {
	for _, part := range down.Parts {
		records, unread := make([]tallylog.Record, len(part.Origins)/delivery.OriginSize), r.left[part.Lane]
		for i := range records {
			var e lane.Event
			if e, body, err = lane.CutEvent(body); err != nil {
				return err
			} else if e.Packed() || r.Scenario.Cluster.Readers > 0 && !r.Scenario.Cluster.Open {
				return errNotPlain
			}
			record := &records[i]
			record.Offset, record.Timestamp = part.End-uint64(len(records)-i), time.Unix(0, e.Timestamp())
			record.Member = r.client.Trust.Cluster().Member(delivery.OriginIn(part, i).Member).GetName()
			record.Key, record.Value = e.KeyValue()
		}
		if unread == nil || len(records) == 0 || records[0].Offset != unread.From {
			continue
		}
		unread.tenure.Deliver(r.Clock.Now(), r.appendSeen(nil, records))
		if unread.From, r.count = part.End, r.count+uint64(len(records)); unread.From >= unread.To {
			delete(r.left, part.Lane)
		}
	}
	return nil
}
