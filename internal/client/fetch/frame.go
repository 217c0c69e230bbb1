package fetch

import (
	"github.com/tallyway/tallylog/internal/client/fetch/verify"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// frame is a source's message, well formed and with its signatures checked.
type frame struct {
	*wire.FeedDown
	parts []verify.Part
}

// openFrame runs off the loop.
func openFrame(c *identity.Cluster, topic wire.TopicID, from wire.Seat, down *wire.FeedDown, body []byte) (*frame, error) {
	if len(down.Parts)+len(down.Notices) > delivery.FrameParts {
		return nil, errProtocol
	}
	fr := &frame{FeedDown: down}
	if down.Voucher != nil {
		if signed := down.Voucher.Voucher; signed.GetBroker() != uint32(from) || c.Open(group.DomainVoucher, signed, &wire.Voucher{}) != nil {
			return nil, errProtocol
		}
	}
	var err error
	fr.parts, err = verify.OpenParts(c, topic, from, down, body)
	return fr, err
}
