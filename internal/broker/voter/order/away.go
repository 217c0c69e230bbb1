package order

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Away reports whether a member has a broker that this one has not heard lately. It is safe from any goroutine.
func (o *Order) Away(member wire.MemberID) bool {
	h := o.Health()
	seat, seated := o.cfg.Trust.Cluster().SeatOf(member)
	return h != nil && seated && member != o.cfg.Notary.Member && !slices.ContainsFunc(h.Links, func(l *wire.BrokerLink) bool { return l.Broker == uint32(seat) })
}
