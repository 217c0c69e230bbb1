package liar

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// slowLead is how long a slow leader sits on each proposal. What is due may wait for
// two of them, and is still just inside the shortest timeout.
const slowLead = 60 * time.Millisecond

// ballot is a message with a vote of the liar's own, on its way to one broker.
type ballot struct {
	*wire.Agreement
	agree.Claim
	to      link
	drafted bool // its block left the broker as a draft
}

func (b ballot) send() {
	if !b.drafted {
		b.to.Send(agreementFrame(b.Agreement))
		return
	}
	draft, vote := (&agree.Message{Vote: &agree.Vote{Claim: b.Claim, Signed: b.Vote}, Block: &agree.Block{Bytes: b.Agreement.Block}, Ahead: b.Ahead}).Split()
	b.to.Send(agreementFrame(draft.Wire()))
	b.to.Send(agreementFrame(vote.Wire()))
}

func (b ballot) isProposal() bool { return b.Kind == agree.Write && len(b.Agreement.Block) > 0 }

// tapVotes has each of the broker's votes go to instead, on agreement's loop, to decide
// what to send. A draft waits for its vote, and the two go as one proposal. Complaints of the
// gang's own leaders are dropped, and so are their WRITEs that the broker would pass on.
func (l *liar) tapVotes(instead func(ballot)) {
	l.tap(order.Channel, func(c link) tap {
		drafts := map[agree.Claim][]byte{}
		return tap{in: l.hideOwnLies, out: func(f transport.Frame) {
			frame := orderFrameIn(f)
			m := frame.GetAgreement()
			claim, err := agree.ReadClaim(m.GetVote())
			if m.GetVote() == nil || err != nil {
				c.Send(f.Head)
				return
			}
			if frame.Report != nil {
				c.Send(wire.Encode(&wire.OrderFrame{Report: frame.Report}))
			}
			switch {
			case agree.IsDraft(m):
				drafts[claim] = m.Block
			case drafts[claim] != nil:
				m.Block = drafts[claim]
				delete(drafts, claim)
				instead(ballot{m, claim, c, true})
			case !l.gangLeads(claim.Term) || claim.Kind != agree.Complaint && l.signed(m):
				instead(ballot{m, claim, c, false})
			}
		}}
	})
}

// hideOwnLies keeps the honest broker inside a liar from seeing that it signed two
// proposals, since it would then resign.
func (l *liar) hideOwnLies(f transport.Frame, receive receiver) (func(), error) {
	switch frame := orderFrameIn(f); {
	case l.signed(frame.GetAgreement()):
		return nil, nil
	case frame.GetAgreement().GetLeaderSignature() != nil:
		frame.GetAgreement().LeaderSignature = nil
		f.Head = wire.Encode(frame)
	}
	return receive(f)
}

func (l *liar) signed(m *wire.Agreement) bool {
	return m.GetVote() != nil && m.Vote.Broker == uint32(l.Notary.Broker)
}

func orderFrameIn(f transport.Frame) *wire.OrderFrame {
	frame := new(wire.OrderFrame)
	_ = wire.Decode(f.Head, frame) // the broker refuses what does not decode
	return frame
}

func agreementFrame(m *wire.Agreement) []byte {
	return wire.Encode(&wire.OrderFrame{Content: &wire.OrderFrame_Agreement{Agreement: m}})
}

func (l *liar) gangLeads(term uint64) bool {
	cluster := l.Trust.Cluster()
	return slices.Contains(l.Gang, cluster.MemberAt(cluster.Roster().Leader(term)))
}

// sign makes the ballot's vote say what its claim now does.
func (l *liar) sign(b ballot) { b.Vote = agree.Sign(l.notary(), b.Claim).Signed }

// editBlock changes the block of a proposal that the leader was free to choose, and
// reports whether it did.
func (l *liar) editBlock(b ballot, edit func(*wire.Block)) bool {
	var block wire.Block
	if !b.isProposal() || len(b.Certificate) > 0 || wire.Decode(b.Agreement.Block, &block) != nil {
		return false
	}
	edit(&block)
	honest := b.Claim.Block
	b.Agreement.Block = wire.Encode(&block)
	b.Claim.Block = control.HashOf(b.Agreement.Block)
	l.sign(b)
	return b.Claim.Block != honest
}

// equivocate proposes a second valid block to the brokers of odd id, and follows each
// of its other WRITEs and ACCEPTs with one for a block that does not exist.
func equivocate(l *liar, told func()) {
	l.tapVotes(func(b ballot) {
		if b.to.Peer().Member%2 == 1 && l.editBlock(b, func(block *wire.Block) { slices.Reverse(block.Reports) }) {
			told()
		}
		b.send()
		if !b.isProposal() && (b.Kind == agree.Write || b.Kind == agree.Accept) {
			b.Claim.Block[0] ^= 1
			l.sign(b)
			b.send()
			told()
		}
	})
}

// honestVoters lists the members with a seat that are not of the gang, by seat.
func (l *liar) honestVoters() (honest []wire.MemberID) {
	cluster := l.Trust.Cluster()
	for _, seat := range cluster.Roster().Held() {
		if m := cluster.MemberAt(seat); !slices.Contains(l.Gang, m) {
			honest = append(honest, m)
		}
	}
	return honest
}

// censor, as leader, leaves out the requests of the last honest member and the bundles
// of every stream of odd id, and decides valid blocks as fast as it can.
func censor(l *liar, told func()) {
	cluster := l.Trust.Cluster()
	honest := l.honestVoters()
	victim := honest[len(honest)-1]
	l.tapVotes(func(b ballot) {
		if l.editBlock(b, func(block *wire.Block) {
			block.Requests = slices.DeleteFunc(block.Requests, func(r *wire.SignedRequest) bool { return r.Member == uint32(victim) })
			block.Reports, block.Eager = l.censorReports(block.Reports, cluster.Quorum()), nil
		}) {
			told()
		}
		b.send()
	})
}

// censorReports keeps a bare quorum, in which the liar's own denies the odd streams.
func (l *liar) censorReports(reports []*wire.Signed, quorum int) []*wire.Signed {
	var own wire.Report
	var others []*wire.Signed
	for _, r := range reports {
		if r.Broker == uint32(l.Notary.Broker) {
			_ = wire.Decode(r.Body, &own) // the broker checked it
		} else if len(others) < quorum-1 && !slices.ContainsFunc(others, func(o *wire.Signed) bool { return o.Broker == r.Broker }) {
			others = append(others, r)
		}
	}
	own.Holdings = slices.DeleteFunc(own.Holdings, func(h *wire.Holding) bool { return h.Stream%2 == 1 })
	return append(others, l.notary().Sign(control.DomainReport, &own))
}

// replayRequests, as leader, puts the first request that it ever proposed in later blocks too.
// If a block is proposed ahead, it repeats a request of the undecided one below instead.
func replayRequests(l *liar, told func()) {
	var first *wire.SignedRequest
	var height uint64
	var latest [2][]*wire.SignedRequest // by the parity of heights
	l.tapVotes(func(b ballot) {
		if l.editBlock(b, func(block *wire.Block) {
			latest[block.Height%2] = block.Requests
			if below := latest[(block.Height-1)%2]; block.Ahead && len(below) > 0 {
				block.Requests = append(block.Requests, below[0])
				return
			}
			if first == nil && len(block.Requests) > 0 {
				first, height = block.Requests[0], block.Height
			} else if first != nil && block.Height > height {
				block.Requests = append(block.Requests, first)
			}
		}) {
			told()
		}
		b.send()
	})
}

// leadSlowly sends each proposal late, and all else on time.
func leadSlowly(l *liar, told func()) {
	l.tapVotes(func(b ballot) {
		if !b.isProposal() {
			b.send()
			return
		}
		told()
		b.to.loop.After(slowLead, b.send)
	})
}

// starve, as leader, sends the last f brokers no proposal.
func starve(l *liar, told func()) {
	cluster := l.Trust.Cluster()
	l.tapVotes(func(b ballot) {
		if b.isProposal() && int(b.to.Peer().Member) >= cluster.Quorum() {
			told()
			return
		}
		b.send()
	})
}

// complain follows each ACCEPT with a complaint of that term, unless the gang leads it.
func complain(l *liar, told func()) {
	l.tapVotes(func(b ballot) {
		b.send()
		if b.Kind == agree.Accept && !l.gangLeads(b.Term) {
			b.Claim = b.Complaint(b.Term)
			l.sign(b)
			b.send()
			told()
		}
	})
}
