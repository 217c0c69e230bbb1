package intake

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/protocol/credit"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// A member that a relay passes over learns of each bundle too late to pull it in time. So it places standing
// orders for the next ones. Peers take turns, since no one store's allowance would carry a busy stream.

const (
	// passedOverAfter is how many bundles in a row peers must bring, while the relay brings none.
	passedOverAfter = 8
	// A peer gets no order for missRest for each of its bundles that had to be pulled after all. If it sent another
	// of that number, or none since it last rested, the relay may be failing it too, and its rest doubles from firstRest.
	missRest, firstRest = 250 * time.Millisecond, 4 * time.Second
)

// standing is one stream's standing orders.
type standing struct {
	next       uint64 // the first number that is not on order
	turn       int
	forwarders [identity.MaxSeats]forwarder
	promises   [2 * control.Window]promise // by number, in a ring
}

type forwarder struct {
	rest
	proven bool // it has forwarded a bundle since it last failed, so it is asked for several at once
}

type promise struct {
	number uint64
	by     *forwarder
	came   bool
}

func (o *standing) promise(number uint64) *promise {
	return &o.promises[number%uint64(len(o.promises))]
}

// promised returns the standing order that should bring a bundle, or nil.
func (in *Intake) promised(ref batch.Ref) *promise {
	if s := in.streams.open[ref.Stream]; s != nil && s.standing != nil {
		if p := s.standing.promise(ref.Number); p.number == ref.Number && p.by != nil {
			return p
		}
	}
	return nil
}

func (p *promise) broken(now time.Time) {
	f := p.by
	switch {
	case f.resting(now):
		f.until = f.until.Add(missRest)
	case f.proven && !p.came:
		f.until = now.Add(missRest)
	default:
		f.span = loop.Backoff(f.span, firstRest, maxRest)
		f.until = now.Add(f.span)
	}
	p.by, f.proven = nil, false
}

func (f *forwarder) resting(now time.Time) bool { return now.Before(f.until) }

// orderAhead keeps as many bundles on order as may be pulled at once, if the stream's relay is passing this member over.
func (in *Intake) orderAhead(s *stream) {
	if s.unbrought < passedOverAfter || in.cfg.Loop.Now().Sub(s.brought) < credit.Silence ||
		!in.cfg.split() || in.cfg.Trust.Cluster().Rules() < identity.FifthRules || in.puller.lag() > 0 {
		return
	}
	if s.standing == nil {
		s.standing = &standing{}
	}
	o, first, room := s.standing, max(s.missing(), s.pulledTo), in.pullRoom(s)
	most := min(max(room/2, 1), pull.MaxAhead)
	for o.next = max(o.next, first); o.next+most <= min(first+room, s.Next+control.Window); {
		from, at := in.nextForwarder(o), in.pullingStore()
		if from == nil || at == nil {
			return
		}
		f, order := &o.forwarders[from.id], &wire.Pull{Stream: uint64(s.ID), Number: o.next, Ahead: 1}
		if f.proven {
			order.Ahead = uint32(most)
		}
		for range order.Ahead {
			*o.promise(o.next) = promise{number: o.next, by: f}
			o.next++
		}
		in.cfg.Stores.PullAhead(in.cfg.Loop, at.id, from.id, order, in.forwarded)
	}
}

func (in *Intake) nextForwarder(o *standing) *holder {
	cluster, holders := in.cfg.Trust.Cluster(), in.puller.holders
	for range holders {
		o.turn++
		h := holders[o.turn%len(holders)]
		if !o.forwarders[h.id].resting(in.cfg.Loop.Now()) && len(cluster.Stores(cluster.Roster().RunnerAt(h.id))) > 0 {
			return h
		}
	}
	return nil
}

// forwarded takes what a standing order brought. The stream's member pays only for a bundle of its own that was
// lacking, or a peer could put it in debt. The peer pays for any other.
func (in *Intake) forwarded(at payloads.ID, b *batch.Bundle) (lacking bool) {
	s := in.streams.open[b.Stream]
	if s == nil || b.Key != s.Key || !in.stores.get(at).takes() {
		return false
	}
	if p := in.promised(b.Ref); p != nil {
		p.came, p.by.proven, p.by.span = true, true, 0
	}
	if lacking = in.backlog.wants(b.Ref) || b.Number >= s.Next && s.slots[b.Number] == nil; lacking {
		in.pulled(at, b)
	}
	return lacking
}
