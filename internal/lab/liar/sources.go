package liar

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// dripDelay is short enough that no single delivery looks like a failure.
const dripDelay = 18 * time.Millisecond

// staleRanges sends the first event that a consumer got on a lane in place of every later one.
func staleRanges(l *liar, told func()) {
	l.deceive(func(s *source, down *wire.FeedDown, body []byte) []byte {
		return falsify(told, func(entries []lane.Entry) (changed bool) {
			id := entries[0].Event.Lane()
			for i := range entries {
				if first, ok := s.firsts[id]; ok {
					entries[i], changed = first, true
				} else {
					s.firsts[id] = entries[i]
				}
			}
			return changed
		})(s, down, body)
	})
}

// denyData answers with a notice where it should send events: on even lanes that it
// lacks them, and on odd ones that retention has removed them.
func denyData(l *liar, told func()) {
	l.deceive(func(_ *source, down *wire.FeedDown, _ []byte) []byte {
		down.Notices = nil
		for _, part := range down.Parts {
			notice := &wire.FeedNotice{Lane: part.Lane, Subscription: part.Subscription, Reason: &wire.FeedNotice_Missing{Missing: true}}
			if part.Lane%2 == 1 {
				notice.Reason = &wire.FeedNotice_Trimmed{Trimmed: part.End}
			}
			down.Notices = append(down.Notices, notice)
			told()
		}
		down.Root, down.Parts = nil, nil
		return nil
	})
}

// drip sends everything a little late.
func drip(l *liar, told func()) {
	l.tap(delivery.Channel, func(c link) tap {
		var waiting []transport.Frame // timers may fire out of order, and frames must not
		return tap{out: func(f transport.Frame) {
			told()
			waiting = append(waiting, f)
			c.loop.After(dripDelay, func() {
				c.Send(waiting[0].Head, waiting[0].Body)
				waiting = slices.Delete(waiting, 0, 1)
			})
		}}
	})
}

// withholdVouchers delivers faithfully, and never vouches.
func withholdVouchers(l *liar, told func()) {
	l.deceive(func(_ *source, down *wire.FeedDown, body []byte) []byte {
		if down.Voucher != nil {
			down.Voucher = nil
			told()
		}
		return body
	})
}

// vouchForAnyone signs for whatever ranges a worker names, without looking at its receipts.
func vouchForAnyone(l *liar, told func()) {
	l.tap(delivery.Channel, func(c link) tap {
		var first wire.FeedUp
		return tap{
			first: func(f transport.Frame) { _ = wire.Decode(f.Head, &first) }, // the broker refuses what does not decode
			in: func(f transport.Frame, receive receiver) (func(), error) {
				var up wire.FeedUp
				if wire.Decode(f.Head, &up) != nil || up.Receipts == nil {
					return receive(f)
				}
				voucher := l.notary().Sign(group.DomainVoucher, delivery.Voucher(first.Hello, c.Peer().Key, up.Receipts))
				transport.Send(c, &wire.FeedDown{Voucher: &wire.FeedVoucher{Id: up.Receipts.Id, Voucher: voucher}})
				told()
				return nil, nil
			},
		}
	})
}
