package pull

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Denial is nil if a peer may have whole bundles and checkpoints, which hold every topic. An admin
// may have the topics that its member does not read, since it is master of a broker that has them.
func Denial(c *identity.Cluster, p identity.Peer) error {
	if err := CertificateDenial(c, p); err != nil || p.Roles.Has(identity.Broker|identity.Admin) {
		return err
	}
	for _, topic := range c.Config.GetTopics() {
		if !c.MayRead(p.Member, wire.TopicID(topic.GetId())) {
			return fmt.Errorf("certificate %s may not read topic %s, and lacks the role admin", p.Name, topic.GetName())
		}
	}
	return nil
}

// CertificateDenial is the part of Denial that holds under any version of the configuration.
func CertificateDenial(c *identity.Cluster, p identity.Peer) error {
	switch {
	case c.Participant(p.Member):
		return fmt.Errorf("%s is a participant", c.Member(p.Member).GetName())
	case p.Roles.Has(identity.Broker):
		return nil
	case p.Limits != "":
		return fmt.Errorf("certificate %s is limited to %s", p.Name, p.Limits)
	case !p.Roles.Has(identity.Reader):
		return fmt.Errorf("certificate %s lacks the role reader", p.Name)
	}
	return nil
}
