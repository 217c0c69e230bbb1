package fetch

import (
	"github.com/tallyway/tallylog/internal/delivery"
	"github.com/tallyway/tallylog/internal/group"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/lane"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/wire"
)

// frame is a source's message, well formed and with its signatures checked.
// Whether its events lead to its heads is for the loop to find out.
type frame struct {
	*wire.FeedDown
	parts []part
}

type part struct {
	*wire.FeedPart
	root     *wire.Signed
	onDemand bool
	head     lane.Head
	before   proof.Hash
	events   []byte
	// minor events are the lesser part of their frame, which keeping them would keep too.
	minor bool
}

func (p *part) count() uint64 { return uint64(len(p.Origins) / delivery.OriginSize) }

// openFrame runs off the loop.
func openFrame(c *identity.Cluster, topic wire.TopicID, from wire.MemberID, down *wire.FeedDown, body []byte) (*frame, error) {
	if len(down.Parts)+len(down.Notices) > delivery.FrameParts {
		return nil, errProtocol
	}
	fr := &frame{FeedDown: down}
	if down.Voucher != nil {
		if signed := down.Voucher.Voucher; signed.GetBroker() != uint32(from) || c.Open(group.DomainVoucher, signed, &wire.Voucher{}) != nil {
			return nil, errProtocol
		}
	}
	if len(down.Parts) == 0 {
		return fr, nil
	}
	root, err := delivery.OpenRoot(c, down.Root, down.OnDemand)
	if err != nil || down.Root.Broker != uint32(from) {
		return nil, errProtocol
	}
	fr.parts = make([]part, len(down.Parts))
	rest := body
	for i, m := range down.Parts {
		p := &fr.parts[i]
		*p = part{FeedPart: m, root: down.Root, onDemand: down.OnDemand}
		if rest, err = p.open(root, lane.ID{Topic: topic, Number: m.Lane}, rest); err != nil {
			return nil, err
		}
		p.minor = 2*len(p.events) < len(body)
	}
	return fr, nil
}

// open checks the part's head and cuts its events from the start of body.
func (p *part) open(root delivery.Root, id lane.ID, body []byte) (rest []byte, err error) {
	var ok bool
	if p.before, ok = proof.ToHash(p.Before); !ok || len(p.Origins)%delivery.OriginSize != 0 || len(p.Seal) > delivery.SealSize {
		return nil, errProtocol
	}
	if p.head, err = root.Head(id, p.End, p.Chain, p.Path); err != nil {
		return nil, err
	}
	var cost uint64
	rest = body
	for range p.count() {
		var event lane.Event
		if event, rest, err = lane.CutEvent(rest); err != nil {
			return nil, err
		}
		cost += delivery.Cost(event)
	}
	if p.count() > 0 && cost != p.Cost {
		return nil, errProtocol
	}
	p.events = body[:len(body)-len(rest)]
	return rest, nil
}
