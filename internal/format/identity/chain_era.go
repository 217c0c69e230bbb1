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
	config, err := c.WithContacts(era.Terms.Members)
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

// WithContacts returns the configuration as an era's opening leaves it: with those members' keys and addresses, and rules that have eras.
func (c *Cluster) WithContacts(members []*wire.Member) (*wire.Cluster, error) {
	config := proto.CloneOf(c.Config)
	if !slices.EqualFunc(config.Members, members, func(a, b *wire.Member) bool { return a.GetName() == b.GetName() }) {
		return nil, errors.New("the cluster's list of members cannot change")
	}
	for i, m := range config.Members {
		to := members[i]
		m.Ca, m.FormerCa, m.BrokerKey, m.Address, m.Stores = to.Ca, to.FormerCa, to.BrokerKey, to.Address, to.Stores
	}
	config.Rules = uint32(max(c.Rules(), FifthRules))
	return config, nil
}

// Contacts returns what an opening says of the members.
func (c *Cluster) Contacts() (members []*wire.Member) {
	for _, m := range c.Config.Members {
		members = append(members, &wire.Member{Name: m.Name, Ca: m.Ca, FormerCa: m.FormerCa, BrokerKey: m.BrokerKey, Address: m.Address, Stores: m.Stores})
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
