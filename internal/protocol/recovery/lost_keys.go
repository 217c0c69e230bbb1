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

// Brokers go on under the keys and addresses of the plan's last block, and a cluster file may prove later ones.

// ErrLostCA is why an admin whose certificate is otherwise sound cannot sign.
var ErrLostCA = errors.New("the plan gives up the change to this certificate's CA")

// keptKeys returns the configuration of the last change of members that the plan keeps, if it gives up a later one.
// It returns nil too if the answers do not show which that is.
func (p *Plan) keptKeys() *identity.Cluster {
	_, kept := FollowChanges(p.Cluster.First(), p.source.GetAnswers())
	if reinstated, err := control.Follow(kept, p.Statement.GetReinstated()...); err == nil {
		kept = reinstated
	}
	// A later version may be of another history than the file's, but only accounts that describe theirs can show that.
	decision := p.Statement.GetDecision()
	past := decision != nil && !predates(decision, p.Cluster) && len(p.describers()) == 0
	if kept.Version() >= p.Cluster.Version() || p.namesChangeAfter(kept) || past {
		return nil
	}
	return kept
}

// MendKeys is CheckKeys. But if that would refuse the plan, or brokers would be cut off from each other,
// it first has the plan reinstate the lost changes among those of a cluster file, if it can.
func (p *Plan) MendKeys(filed []*wire.MembersChange) error {
	refusal, kept := p.CheckKeys(), p.keptKeys()
	if refusal == nil && len(p.moved(kept)) < 2 {
		return nil
	}
	lost := slices.DeleteFunc(slices.Clone(filed), func(c *wire.MembersChange) bool { return c.GetVersion() <= kept.Version() })
	if err := p.reinstate(lost); err != nil && refusal != nil {
		return fmt.Errorf("%w; the plan cannot make those changes again, since %w", refusal, err)
	}
	return p.CheckKeys()
}

// reinstate has the recovery's first block put lost changes in force again, and so counts the signatures of their CAs.
func (p *Plan) reinstate(lost []*wire.MembersChange) error {
	if quorum.Count(p.Accounts, (*wire.RecoveryAccount).GetCanReinstate) < p.Cluster.Witnesses() {
		return errors.New("the blocks that are left are not under version 4 of the rules")
	}
	if len(lost) == 0 {
		return errors.New("the cluster file has none of them")
	}
	_, kept := FollowChanges(p.Cluster.First(), p.source.GetAnswers())
	latest, err := control.Recoveries(nil).Reinstating(kept, lost)
	if err != nil {
		return err
	}
	for _, id := range p.describers() {
		if err := p.wouldReinstate(p.Accounts[id], lost); err != nil {
			return fmt.Errorf("the broker of %s would refuse them: %w", p.Cluster.Broker(id).GetName(), err)
		}
	}
	if latest.Version() > p.Cluster.Version() {
		p.Cluster = latest
	}
	p.source.Reinstated, p.Statement.Reinstated = lost, lost
	return nil
}

// describers lists the brokers that are at the plan's last block, and tell of the configuration there.
func (p *Plan) describers() []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool {
		other := a.GetDecision() != nil && p.Statement.GetDecision() != nil && !bytes.Equal(a.GetDecision().GetBlock(), p.Statement.GetDecision().GetBlock())
		return a.GetConfiguration() != nil && a.GetHeight() == p.Statement.GetHeight() && !other
	})
}

// wouldReinstate makes the check that a broker makes only after it has taken a plan.
func (p *Plan) wouldReinstate(a *wire.RecoveryAccount, lost []*wire.MembersChange) error {
	inForce, err := p.kept.Instead(a.GetConfiguration())
	if err != nil {
		return err
	}
	next, err := control.Recoveries(a.GetRecoveries()).Reinstating(inForce, lost)
	if err == nil && next == inForce {
		return fmt.Errorf("its history has another version %d", lost[len(lost)-1].GetVersion())
	}
	return err
}

// moved lists the brokers that were heard at other addresses than the kept ones, which may be nil.
// Each can still dial those that stayed, but no two of them can connect.
func (p *Plan) moved(kept *identity.Cluster) []wire.Seat {
	return slices.DeleteFunc(p.brokers(func(a *wire.RecoveryAccount) bool { return a != nil }), func(id wire.Seat) bool {
		return kept == nil || kept.Broker(id).GetAddress() == p.Cluster.Broker(id).GetAddress()
	})
}

// CheckKeys refuses a plan that goes back to keys or addresses under which too few of the brokers that were heard are sure to count.
func (p *Plan) CheckKeys() error {
	kept := p.keptKeys()
	if kept == nil {
		return nil
	}
	var strangers, absent []wire.Seat
	for _, id := range kept.Roster().Held() {
		member := kept.MemberAt(id)
		switch {
		// That the former CA is kept is not enough: a broker or store may take up a renewed certificate at any moment.
		case !kept.HasIssuer(member, p.Cluster.Issuer(member)) || !bytes.Equal(kept.Broker(id).GetBrokerKey(), p.Cluster.Broker(id).GetBrokerKey()):
			strangers = append(strangers, id)
		case p.Accounts[id] == nil:
			absent = append(absent, id)
		}
	}
	left := len(kept.Roster().Held()) - len(strangers)
	if left-len(absent) >= kept.Quorum() {
		moved := slices.DeleteFunc(p.moved(kept), func(id wire.Seat) bool { return slices.Contains(strangers, id) })
		if left-len(absent)-max(len(moved)-1, 0) >= kept.Quorum() {
			return nil
		}
		return fmt.Errorf("no broker that was heard has the changes that gave %s their present addresses, so too few could reach each other: "+
			"run them at their former addresses, and %s", strings.Join(p.Names(moved), ", "), p.cutBack(kept))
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
	if kept, id := p.keptKeys(), wire.MemberID(s.GetMember()); kept != nil && kept.Votes(id) {
		if _, err := kept.Authenticate(id, s.GetCertificate()); err != nil {
			seat, _ := kept.SeatOf(id)
			return fmt.Errorf("%w, so brokers would not count it: have other members sign, or %s", ErrLostCA, p.wayBack(kept, seat))
		}
	}
	return nil
}

// FormerSuffix ends the name under which a certificate of a CA is kept once another CA has renewed it.
func FormerSuffix(ca identity.PublicKey) string { return fmt.Sprintf(".former-%x", ca[:4]) }

func (p *Plan) cutBack(kept *identity.Cluster) string {
	changes := 0
	for _, answer := range p.source.GetAnswers() {
		if i := slices.IndexFunc(answer.GetChanges(), func(c *wire.MembersChange) bool { return c.GetVersion() == kept.Version() }); i >= 0 {
			changes = i + 1
		}
	}
	return fmt.Sprintf("keep only the first %d [[change]] entries of the cluster file (see \"If changes of keys were lost\" in docs/recovery.md)", changes)
}

func (p *Plan) wayBack(kept *identity.Cluster, brokers ...wire.Seat) string {
	var files []string
	for _, id := range brokers {
		files = append(files, fmt.Sprintf("%s as *.crt%s", kept.Broker(id).GetName(), FormerSuffix(kept.Issuer(kept.MemberAt(id)))))
	}
	return fmt.Sprintf("put back the certificates and keys of version %d (cert renew kept those of %s), and %s", kept.Version(), strings.Join(files, ", "), p.cutBack(kept))
}
