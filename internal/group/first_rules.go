package group

import (
	"slices"

	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/wire"
)

func (env Env) firstRules() bool { return env.Cluster.Rules() == identity.FirstRules }

// firstVouchersPerBroker times the number of brokers bounds a commit's vouchers.
const firstVouchersPerBroker = 4

// openUnderFirstRules goes on past a bad voucher, and takes one of any size.
func (v *vouchers) openUnderFirstRules() {
	sound := v.env.Cluster.SoundVouchers(v.request)
	for _, signed := range v.request.Body.GetGroup().GetCommit().GetVouchers() {
		var voucher wire.Voucher
		if slices.Contains(sound, signed) && wire.Decode(signed.Body, &voucher) == nil || v.env.Cluster.Open(DomainVoucher, signed, &voucher) == nil {
			v.keep(signed.Broker, &voucher)
		}
	}
}
