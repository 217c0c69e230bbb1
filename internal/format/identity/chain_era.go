package identity

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainVote is the signature domain of every vote.
const DomainVote Domain = "tallylog/vote/1"

// followEra takes only a higher serial, so that nobody can lead c back to an era that is dead.
func (c *Cluster) followEra(certificate *wire.EraCertificate) (*Cluster, error) {
	era, err := c.readOpening(certificate.GetOpening())
	if err != nil || era.Serial <= c.era.Serial {
		return c, err
	}
	agreement := era.Parent
	if !era.Upgrade {
		plan, _ := proof.ToHash(era.Terms.Plan) // nobody signs under the zero hash
		agreement = &Era{ID: plan}
	}
	if err := c.In(agreement).checkAccepts(certificate.Accepts, era.ID); err != nil {
		return nil, err
	}
	config, err := c.WithContacts(era.Terms)
	if err != nil {
		return nil, err
	}
	next, err := c.WithBeacon(nil).In(era).with(config)
	if err == nil {
		next.provisional = true
	}
	return next, err
}

// checkAccepts requires that a quorum accepted the opening in one round. Fewer may have accepted one that was abandoned.
func (c *Cluster) checkAccepts(accepts []*wire.Signed, id proof.Hash) error {
	if len(accepts) > c.roster.Size() {
		return errors.New("more votes than brokers")
	}
	voters := map[string]map[uint32]bool{} // by the vote's bytes
	for _, signed := range accepts {
		var vote wire.Vote
		if c.Open(DomainVote, signed, &vote) != nil || vote.Kind != wire.Vote_ACCEPT || !bytes.Equal(vote.Block, id[:]) {
			continue
		}
		body := string(signed.Body)
		if voters[body] == nil {
			voters[body] = map[uint32]bool{}
		}
		if voters[body][signed.Broker] = true; len(voters[body]) == c.Quorum() {
			return nil
		}
	}
	return fmt.Errorf("it is not signed by %d of the brokers whose keys are known", c.Quorum())
}

// Contacts are what an opening or a recovery's plan says of the members and their roster.
type Contacts interface {
	GetMembers() []*wire.Member
	GetRoster() []byte
}

// WithContacts returns the configuration as an era's opening leaves it: with those contacts, and rules that have eras.
// A member whose admission was given up reads the open topics if it stores them, and is on no other list.
func (c *Cluster) WithContacts(contacts Contacts) (*wire.Cluster, error) {
	config, members := proto.CloneOf(c.Config), contacts.GetMembers()
	if !extends(members, c.first.Members) {
		return nil, errors.New("the cluster's founders cannot change")
	}
	config.Members = config.Members[:min(len(members), len(config.Members))]
	for i, to := range members {
		if i == len(config.Members) {
			config.Members = append(config.Members, &wire.Member{})
			for _, t := range config.Topics {
				if !c.PrivateUnder(c.Rules(), t) && !IsParticipant(to) {
					t.Readers = append(t.Readers, uint32(i))
				}
			}
		}
		m := config.Members[i]
		m.Name, m.Ca, m.FormerCa, m.BrokerKey, m.Address, m.Stores, m.Left = to.Name, to.Ca, to.FormerCa, to.BrokerKey, to.Address, to.Stores, to.Left
	}
	if config.Roster = contacts.GetRoster(); len(config.Roster) == 0 {
		config.Roster = c.first.Roster
		if c.roster.Number() == 1 {
			config.Roster = c.Config.Roster
		}
	}
	config.Rules = uint32(max(c.Rules(), FifthRules))
	unlistLeavers(config)
	return config, nil
}

// Contacts returns what an opening says of the members.
func (c *Cluster) Contacts() (members []*wire.Member) {
	for _, m := range c.Config.Members {
		members = append(members, &wire.Member{Name: m.Name, Ca: m.Ca, FormerCa: m.FormerCa, BrokerKey: m.BrokerKey, Address: m.Address, Stores: m.Stores, Left: m.Left})
	}
	return members
}

// SameContact compares all that it takes to reach a member and to know it.
func SameContact(a, b *wire.Member) bool {
	return SameKeys(a, b) && a.GetAddress() == b.GetAddress() && slices.EqualFunc(a.GetStores(), b.GetStores(), bytes.Equal)
}

// SameKeys reports whether the same signatures count for a member in two configurations.
func SameKeys(a, b *wire.Member) bool {
	return bytes.Equal(a.GetCa(), b.GetCa()) && bytes.Equal(a.GetFormerCa(), b.GetFormerCa()) && bytes.Equal(a.GetBrokerKey(), b.GetBrokerKey())
}
