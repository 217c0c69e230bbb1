package identity

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// MaxStores bounds the stores that one member lists.
const MaxStores = 16

// Stores returns the addresses of a member's stores, which the caller must not change.
// With none, the member's broker holds its own payloads.
func (c *Cluster) Stores(id wire.MemberID) []string {
	if c.Member(id) == nil {
		return nil
	}
	return c.members[id].stores
}

// FewestStores returns the number that every voter lists at least.
func (c *Cluster) FewestStores() int {
	stores := MaxStores
	for _, seat := range c.roster.held {
		stores = min(stores, len(c.Broker(seat).GetStores()))
	}
	return stores
}

// maxScaledBatches is about what one core of a voter executes with time to spare. Stores do not raise that.
const maxScaledBatches = 120_000

// BatchBudget returns the batches a second that producers may send in all. The setting is what one machine
// checks, and stores share the checks. So it counts for each store of the member that has fewest.
func (c *Cluster) BatchBudget() int {
	each := int(c.Config.GetSettings().GetBatchesPerSecond())
	if c.Rules() < ThirdRules {
		return each
	}
	return max(each, min(each*c.FewestStores(), maxScaledBatches))
}

// StoresOf returns the addresses of the stores that a member lists.
func StoresOf(m *wire.Member) (addresses []string) {
	for _, address := range m.GetStores() {
		addresses = append(addresses, string(address))
	}
	return addresses
}

// SetStores undoes StoresOf.
func SetStores(m *wire.Member, addresses ...string) {
	m.Stores = nil
	for _, address := range addresses {
		m.Stores = append(m.Stores, []byte(address))
	}
}

// NamesStores reports whether any member of a configuration lists a store.
func NamesStores(config *wire.Cluster) bool {
	return slices.ContainsFunc(config.GetMembers(), func(m *wire.Member) bool { return len(m.GetStores()) > 0 })
}

// AllowsSkips reports whether any group of a configuration does.
func AllowsSkips(config *wire.Cluster) bool {
	return slices.ContainsFunc(config.GetGroups(), (*wire.Group).GetAllowSkips)
}

// usesThirdRules reports whether a configuration has a field that earlier builds do not know.
func usesThirdRules(config *wire.Cluster) bool {
	return NamesStores(config) || NamesReadingKeys(config) || AllowsSkips(config) ||
		slices.ContainsFunc(config.GetMembers(), func(m *wire.Member) bool { return len(m.GetFormerCa()) > 0 })
}

// Read returns a configuration as a build with only these rules reads it.
func (r Rules) Read(config *wire.Cluster) *wire.Cluster {
	if r < ThirdRules && usesThirdRules(config) {
		config = proto.CloneOf(config)
		for _, m := range config.Members {
			m.Stores, m.ReadingKey, m.FormerCa = nil, nil, nil
		}
		for _, g := range config.Groups {
			g.AllowSkips = false
		}
	}
	usesFifthRules := func(t *wire.Topic) bool {
		return len(t.OnlyFrom) > 0 || len(t.Dictionary) > 0 || t.Deleted || t.Private || len(t.Lost) > 0 || t.FirstLanes > 0 || len(t.Archives) > 0 || t.ArchiveAge != 0
	}
	inGroups := slices.ContainsFunc(config.GetGroups(), func(g *wire.Group) bool { return len(g.Paused)+len(g.Bounds) > 0 || g.MayStall > 0 })
	inMembers := slices.ContainsFunc(config.GetMembers(), func(m *wire.Member) bool { return m.Left || len(m.Allowance) > 0 })
	if r < FifthRules && (inGroups || len(config.GetRoster())+len(config.GetOwnGroups()) > 0 || namesTopicKeys(config) || inMembers || slices.ContainsFunc(config.GetTopics(), usesFifthRules)) {
		config = proto.CloneOf(config)
		config.Roster, config.OwnGroups = nil, nil
		for _, m := range config.Members {
			m.TopicKeys, m.Left, m.Allowance = nil, false, nil
		}
		for _, t := range config.Topics {
			t.OnlyFrom, t.Dictionary, t.Deleted = nil, nil, false
			t.Private, t.Lost, t.FirstLanes = false, nil, 0
			t.Archives, t.ArchiveAge = nil, 0
		}
		for _, g := range config.Groups {
			g.Paused, g.Bounds, g.MayStall = nil, nil, 0
		}
	}
	if r < SeventhRules && slices.ContainsFunc(config.GetGroups(), func(g *wire.Group) bool { return len(g.MoreTopics) > 0 }) {
		config = proto.CloneOf(config)
		for _, g := range config.Groups {
			g.MoreTopics = nil
		}
	}
	return config
}

// CheckStores requires that each store has a valid address, which nothing else has.
func CheckStores(members ...*wire.Member) error {
	users := make(map[string]string)
	for _, m := range members {
		users[m.Address] = "the broker of " + m.Name
	}
	for _, m := range members {
		if err := within("stores", len(m.Stores), 0, MaxStores); err != nil {
			return fmt.Errorf("member %s: %w", m.Name, err)
		}
		for _, address := range StoresOf(m) {
			var taken error
			if user, ok := users[address]; ok {
				taken = fmt.Errorf("address %s is already that of %s", address, user)
			}
			if err := cmp.Or(CheckAddress(address), taken); err != nil {
				return fmt.Errorf("a store of %s: %w", m.Name, err)
			}
			users[address] = "a store of " + m.Name
		}
	}
	return nil
}
