package identity

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Contacts are what a recovery takes from the newest configuration that can be proved, as an opening or a plan states them.
// All else is as the last kept block left it.
type Contacts interface {
	GetMembers() []*wire.Member
	GetRoster() []byte
	// GetRules is 0 before the sixth, whose contacts also have reading keys, bans and allowances.
	GetRules() uint32
}

// Contacts returns what an opening says of the members.
func (c *Cluster) Contacts() (members []*wire.Member) {
	for _, m := range c.Config.Members {
		contact := &wire.Member{Name: m.Name, Ca: m.Ca, FormerCa: m.FormerCa, BrokerKey: m.BrokerKey, Address: m.Address, Stores: m.Stores, Left: m.Left}
		if c.KeptRules() > 0 {
			contact.ReadingKey, contact.Banned, contact.Allowance = m.ReadingKey, m.Banned, m.Allowance
		}
		members = append(members, contact)
	}
	return members
}

// KeptRules returns what an opening says of the rules.
func (c *Cluster) KeptRules() uint32 {
	switch {
	case c.provisional: // its own may have been given up
		return c.era.Terms.GetRules()
	case c.Rules() < SixthRules:
		return 0
	}
	return c.Config.Rules
}

// WithContacts returns the configuration as an era's opening leaves it: with those contacts, and rules that have eras.
// A member whose admission was given up reads the open topics, and is on no other list.
func (c *Cluster) WithContacts(contacts Contacts) (*wire.Cluster, error) {
	config, members, sixth := proto.CloneOf(c.Config), contacts.GetMembers(), Rules(contacts.GetRules()) >= SixthRules
	if !extends(members, c.first.Members) {
		return nil, errors.New("the cluster's founders cannot change")
	}
	config.Members = config.Members[:min(len(members), len(config.Members))]
	for i, to := range members {
		if i == len(config.Members) {
			for _, t := range config.Topics {
				if !c.PrivateUnder(c.Rules(), t) && (!IsParticipant(to) || sixth && !LeavesOut(config, t)) {
					t.Readers = append(t.Readers, uint32(i))
				}
			}
			config.Members = append(config.Members, &wire.Member{Banned: sixth && to.Banned})
		}
		m := config.Members[i]
		m.Name, m.Ca, m.FormerCa, m.BrokerKey, m.Address, m.Stores, m.Left = to.Name, to.Ca, to.FormerCa, to.BrokerKey, to.Address, to.Stores, to.Left
		if sixth {
			keepSixth(m, to)
		}
	}
	if config.Roster = contacts.GetRoster(); len(config.Roster) == 0 {
		config.Roster = c.roster.encoded
		if c.roster.Number() > 1 {
			founders, _ := RosterOf(c.first) // which NewCluster has checked
			config.Roster = founders.encoded
		}
	}
	config.Rules = max(uint32(max(c.Rules(), FifthRules)), contacts.GetRules())
	if unlistLeavers(config); sixth {
		liftBans(config, members)
	}
	return config, nil
}

// keepSixth gives a member what contacts have from the sixth rules.
func keepSixth(m, to *wire.Member) {
	if !bytes.Equal(m.ReadingKey, to.ReadingKey) {
		m.ReadingKey, m.TopicKeys = to.ReadingKey, nil
	}
	m.Allowance = to.Allowance
}

// liftBans acts only if voters' bans and the later roster leave too few admins to vote. No vote allows
// that, so some of those bans were lifted in between, and the contacts say which.
func liftBans(config *wire.Cluster, contacts []*wire.Member) {
	roster, err := RosterOf(config)
	if err != nil { // the configuration will be refused
		return
	}
	free := func(seat wire.Seat) bool { return !config.Members[roster.MemberAt(seat)].Banned }
	if quorum.Count(roster.held, free) >= roster.Quorum() {
		return
	}
	for _, seat := range roster.held {
		if m := roster.MemberAt(seat); !contacts[m].Banned {
			config.Members[m].Banned = false
		}
	}
}

// Recovered returns the cluster that an opening with those contacts makes of c. It keeps its version unless they change something.
func (c *Cluster) Recovered(contacts Contacts) (*Cluster, error) {
	config, err := c.WithContacts(contacts)
	if err != nil || proto.Equal(config, c.Config) {
		return c, err
	}
	config.Version, config.OwnGroups = config.Version+1, nil
	for _, m := range config.Members {
		m.Revoked = nil
	}
	next, err := c.Succeed(config)
	if err != nil || Rules(contacts.GetRules()) < SixthRules {
		return next, err
	}
	// One vote for a wholly new CA ends what the old one's admins did. But the contacts may be several votes ahead, and
	// a CA that came by an overlap has renewed the old one's certificates. Only that way leaves the broker's key as it was.
	config = proto.CloneOf(next.Config)
	for id, before := range c.Config.Members {
		m := config.Members[id]
		if m.Revoked = before.Revoked; bytes.Equal(m.BrokerKey, before.BrokerKey) && keepsReadingKey(before, m) {
			m.TopicKeys = before.TopicKeys
		}
	}
	return next.with(config)
}

// SameContacts reports whether two configurations have the same voters and participants, with the same signing keys and addresses.
func SameContacts(a, b *Cluster) bool {
	return SameRoster(a, b) && slices.EqualFunc(a.Config.Members, b.Config.Members, func(a, b *wire.Member) bool { return SameContact(a, b) && a.Left == b.Left })
}

// SameContact compares all that it takes to reach a member and to know it.
func SameContact(a, b *wire.Member) bool {
	return SameKeys(a, b) && a.GetAddress() == b.GetAddress() && slices.EqualFunc(a.GetStores(), b.GetStores(), bytes.Equal)
}

// SameKeys reports whether the same signatures count for a member in two configurations.
func SameKeys(a, b *wire.Member) bool {
	return bytes.Equal(a.GetCa(), b.GetCa()) && bytes.Equal(a.GetFormerCa(), b.GetFormerCa()) && bytes.Equal(a.GetBrokerKey(), b.GetBrokerKey())
}
