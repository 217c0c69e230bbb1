package payloads

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// AllDown reports whether a member lists stores, and its voter has none of them in service.
func AllDown(cluster *identity.Cluster, member wire.MemberID, stores Stores) bool {
	return len(cluster.Stores(member)) > 0 && !slices.ContainsFunc(stores.Conditions(), func(c *wire.StoreCondition) bool {
		return c.State == wire.StoreCondition_SERVING || c.State == wire.StoreCondition_SLOW || c.State == wire.StoreCondition_FULL
	})
}
