package liar

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// editFrames has edit change each frame of agreement on its way to a broker. It says whether it did.
func (l *liar) editFrames(told func(), edit func(to wire.MemberID, frame *wire.OrderFrame) bool) {
	l.tap(order.Channel, func(c link) tap {
		return tap{out: func(f transport.Frame) {
			if frame := orderFrameIn(f); edit(c.Peer().Member, frame) {
				f.Head = wire.Encode(frame)
				told()
			}
			c.Send(f.Head)
		}}
	})
}

// denyVoting votes, but tells the brokers that vote that it does not. As leader it leaves
// out every rejoin, and tells those who wait for one that it votes, so that they go on waiting.
func denyVoting(l *liar, told func()) {
	l.tap(order.Channel, func(c link) tap {
		peerVotes := false // only agreement's loop touches it
		return tap{
			in: func(f transport.Frame, receive receiver) (func(), error) {
				frame := orderFrameIn(f)
				dropRejoins(frame)
				ping := frame.GetPing()
				f.Head = wire.Encode(frame)
				step, err := receive(f)
				if ping == nil || step == nil {
					return step, err
				}
				return func() { peerVotes = ping.Voting; step() }, err
			},
			out: func(f transport.Frame) {
				if frame := orderFrameIn(f); frame.GetPing() != nil {
					frame.GetPing().Voting = !peerVotes
					f.Head = wire.Encode(frame)
					told()
				}
				c.Send(f.Head)
			},
		}
	})
}

// dropRejoins takes them out of a frame, so that the honest broker inside proposes and votes as if there were none.
func dropRejoins(frame *wire.OrderFrame) {
	isRejoin := func(signed *wire.SignedRequest) bool {
		var r wire.Request
		return wire.Decode(signed.GetBody(), &r) == nil && r.GetRejoin() != nil
	}
	if isRejoin(frame.GetRequest()) {
		frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
	} else if due := frame.GetDue(); due != nil {
		due.Requests = slices.DeleteFunc(due.Requests, isRejoin)
	}
}

// misreport tells half of the brokers that it is far ahead, distant, slow and short of
// processors, and the others the opposite of each.
func misreport(l *liar, told func()) {
	l.editFrames(told, func(to wire.MemberID, frame *wire.OrderFrame) bool {
		var height uint64
		delay := -time.Hour
		if to%2 == 0 {
			height, delay = math.MaxUint64, time.Hour
		}
		var report wire.Report
		switch c := frame.Content.(type) {
		case *wire.OrderFrame_Ping:
			c.Ping.Height = height
		case *wire.OrderFrame_Pong:
			c.Pong.Nonce -= uint64(delay)
			c.Pong.SyncTime, c.Pong.Lateness = int64(delay), int64(delay)
		case *wire.OrderFrame_Decisions:
			c.Decisions.Decisions, c.Decisions.Gone = nil, true
		case nil:
			if wire.Decode(frame.Report.GetBody(), &report) != nil {
				return false
			}
			report.Executed, report.Checkpoint = height, height
			frame.Report = l.notary().Sign(control.DomainReport, &report)
		default:
			return false
		}
		return true
	})
}

// complainFar complains of the last term there is, and of one that is far ahead but may count.
func complainFar(l *liar, told func()) {
	l.tapVotes(func(b ballot) {
		b.send()
		if b.Kind != agree.Accept || b.Height%8 != 0 {
			return
		}
		for _, term := range []uint64{math.MaxUint64, b.Term + 1<<30} {
			b.Claim = b.Complaint(term)
			l.sign(b)
			b.send()
		}
		told()
	})
}
