package recovery

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Brokers go on under the keys of the plan's last block, and a cluster file may prove later ones.

// ErrLostCA is why an admin whose certificate is otherwise sound cannot sign.
var ErrLostCA = errors.New("the plan gives up the change to this certificate's CA")

// keptKeys returns the configuration of the last change of members that the plan keeps, if it gives up a later one.
// It returns nil too if the answers do not show which that is.
func (p *Plan) keptKeys() *identity.Cluster {
	_, kept := FollowChanges(p.Cluster.First(), p.source.GetAnswers())
	if reinstated, err := control.Follow(kept, p.Statement.GetReinstated()...); err == nil {
		kept = reinstated
	}
	unproven := func(a *wire.RecoveryAccount) bool { return a.GetMembersVersion() > kept.Version() }
	decision := p.Statement.GetDecision()
	if kept.Version() >= p.Cluster.Version() || slices.ContainsFunc(p.Accounts, unproven) || decision != nil && !p.predatesChange(decision) {
		return nil
	}
	return kept
}

// MendKeys is CheckKeys, but first has a plan that it would refuse reinstate the lost changes among those of a cluster file, if it can.
func (p *Plan) MendKeys(filed []*wire.MembersChange) error {
	refusal := p.CheckKeys()
	if refusal == nil {
		return nil
	}
	kept := p.keptKeys().Version()
	lost := slices.DeleteFunc(slices.Clone(filed), func(c *wire.MembersChange) bool { return c.GetVersion() <= kept })
	if err := p.reinstate(lost); err != nil {
		return fmt.Errorf("%w; the plan cannot make those changes again, since %w", refusal, err)
	}
	return p.CheckKeys()
}

// reinstate has the recovery's first block put lost changes in force again, and so counts the signatures of their CAs.
func (p *Plan) reinstate(lost []*wire.MembersChange) error {
	if quorum.Count(p.Accounts, (*wire.RecoveryAccount).GetCanReinstate) < p.Cluster.Witnesses() {
		return errors.New("the blocks that are left are not under version 4 of the rules")
	}
	_, kept := FollowChanges(p.Cluster.First(), p.source.GetAnswers())
	latest, err := control.Recoveries(nil).Reinstating(kept, lost)
	if err != nil {
		return err
	}
	if latest.Version() > p.Cluster.Version() {
		p.Cluster = latest
	}
	p.source.Reinstated, p.Statement.Reinstated = lost, lost
	return nil
}

// CheckKeys refuses a plan that goes back to keys under which too few of the brokers that were heard are sure to count.
func (p *Plan) CheckKeys() error {
	kept := p.keptKeys()
	if kept == nil {
		return nil
	}
	var strangers, absent []wire.MemberID
	for id := range wire.MemberID(kept.Size()) {
		switch {
		// That the former CA is kept is not enough: a broker or store may take up a renewed certificate at any moment.
		case !kept.HasIssuer(id, p.Cluster.Issuer(id)) || !bytes.Equal(kept.Member(id).GetBrokerKey(), p.Cluster.Member(id).GetBrokerKey()):
			strangers = append(strangers, id)
		case p.Accounts[id] == nil:
			absent = append(absent, id)
		}
	}
	left := kept.Size() - len(strangers)
	if left-len(absent) >= kept.Quorum() {
		return nil
	}
	remedy := p.wayBack(kept, strangers...)
	if left >= kept.Quorum() {
		remedy = fmt.Sprintf("start the brokers of %s, or %s", strings.Join(p.Names(absent), ", "), remedy)
	}
	return fmt.Errorf("no broker that was heard has the changes that gave %s their present CAs or keys, and too few members are left to go on: %s",
		strings.Join(p.Names(strangers), ", "), remedy)
}

// checkIssuer refuses a signature that brokers would not count.
func (p *Plan) checkIssuer(s *wire.RecoverySignature) error {
	if kept, id := p.keptKeys(), wire.MemberID(s.GetMember()); kept != nil && kept.Member(id) != nil {
		if _, err := kept.Authenticate(id, s.GetCertificate()); err != nil {
			return fmt.Errorf("%w, so brokers would not count it: have other members sign, or %s", ErrLostCA, p.wayBack(kept, id))
		}
	}
	return nil
}

// FormerSuffix ends the name under which a certificate of a CA is kept once another CA has renewed it.
func FormerSuffix(ca identity.PublicKey) string { return fmt.Sprintf(".former-%x", ca[:4]) }

func (p *Plan) wayBack(kept *identity.Cluster, members ...wire.MemberID) string {
	changes := 0
	for _, answer := range p.source.GetAnswers() {
		if i := slices.IndexFunc(answer.GetChanges(), func(c *wire.MembersChange) bool { return c.GetVersion() == kept.Version() }); i >= 0 {
			changes = i + 1
		}
	}
	var files []string
	for _, id := range members {
		files = append(files, fmt.Sprintf("%s as *.crt%s", kept.Member(id).GetName(), FormerSuffix(kept.Issuer(id))))
	}
	return fmt.Sprintf("put back the certificates and keys of version %d (cert renew kept those of %s), and keep only the first %d [[change]] entries of the cluster file "+
		"(see \"If changes of keys were lost\" in docs/recovery.md)", kept.Version(), strings.Join(files, ", "), changes)
}
