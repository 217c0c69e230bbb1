// Package recovery brings back a cluster that cannot go on in its era, by opening another.
//
// An admin gathers a signed account from each broker. A plan's statement follows from those alone,
// so every admin who signs works it out again. With a quorum's signatures, it has each broker that it
// names stop voting for good, and seal what it knows. The seals fix the cut, which says what the new
// era keeps, and a Sitting of those brokers certifies it. The package has no I/O or clock.
package recovery

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainAccount is for a wire.RecoveryAccount.
const DomainAccount identity.Domain = "tallylog/account/2"

// Plan is a statement with all that it follows from.
type Plan struct {
	// Chain leads to the newest keys and addresses that anyone could prove, which Cluster has.
	Chain     *identity.Chain
	Cluster   *identity.Cluster
	Statement *wire.RecoveryStatement
	// Accounts is by broker, and nil for one that was not heard.
	Accounts []*wire.RecoveryAccount

	parent     *identity.Era
	source     *wire.RecoveryPlan
	signatures []*wire.RecoverySignature
}

// Eraless returns the cluster under which accounts and plans are signed. Their signers may know different eras.
func Eraless(c *identity.Cluster) *identity.Cluster { return c.In(&identity.Era{ID: c.ID}) }

// NewPlan works out the statement that untrusted accounts lead to. Its serial passes those of the earlier plans.
func NewPlan(chain *identity.Chain, accounts []*wire.Signed, earlier ...*wire.SignedRecovery) (*Plan, error) {
	c := chain.Cluster()
	p := &Plan{
		Chain: chain, Cluster: c, Accounts: make([]*wire.RecoveryAccount, c.Seats()), parent: Eraless(c).Era(),
		source:    &wire.RecoveryPlan{Accounts: accounts, Links: chain.Links(), Earlier: earlier},
		Statement: &wire.RecoveryStatement{Members: c.Contacts(), Roster: c.Roster().Later(), Rules: c.KeptRules(), Keys: c.Stage().Wire()},
	}
	for _, signed := range accounts {
		account, era, err := OpenAccount(chain, signed)
		if err != nil {
			return nil, fmt.Errorf("the account of broker %d: %w", signed.GetBroker(), err)
		}
		if p.Accounts[signed.GetBroker()] = account; era.Serial > p.parent.Serial {
			p.parent = era
		}
	}
	if heard := len(p.heard()); heard < c.Quorum() {
		return nil, fmt.Errorf("only %d brokers gave an account, and it takes %d to go on: start those of %s",
			heard, c.Quorum(), strings.Join(p.Names(p.Unheard()), ", "))
	}
	p.chooseBlocks()
	p.chooseCheckpoints()
	p.chooseSerial()
	p.Statement.Running = p.onlyFrees() && !p.Statement.GiveUp
	p.Statement.KeepsAll = identity.Rules(p.Statement.Rules) >= identity.SeventhRules && !p.MayLoseVotes()
	return p, nil
}

// MayLoseVotes reports whether the plan may give up a decided block, if f of the brokers lie.
func (p *Plan) MayLoseVotes() bool {
	_, traced := p.Traces()
	return p.Statement.GetGiveUp() || traced > 0 || p.LiarsToLose() <= p.Cluster.Faulty()
}

// onlyFrees reports whether none but sealed brokers need the plan. Those cannot rejoin, so they stay marked while the others go on.
func (p *Plan) onlyFrees() bool {
	sealed, marked := p.Sealed(), p.Marked()
	if len(sealed) <= p.Cluster.Faulty() {
		marked = slices.DeleteFunc(marked, func(id wire.Seat) bool { return slices.Contains(sealed, id) })
	}
	return len(sealed) > 0 && len(marked) == 0
}

// OpenAccount checks an untrusted account, and returns the era of its last block, which the chain must prove.
func OpenAccount(chain *identity.Chain, signed *wire.Signed) (*wire.RecoveryAccount, *identity.Era, error) {
	c, account := Eraless(chain.Cluster()), new(wire.RecoveryAccount)
	if c.Open(DomainAccount, signed, account) != nil || len(account.GetNonce()) != identity.NonceSize {
		return nil, nil, errors.New("it is not signed with the broker's current key")
	}
	claimed, err := c.Opened(account.GetOpening())
	proves := func(known *identity.Cluster) bool { return control.CourseOf(chain, known.Era()).Has(claimed.Era()) }
	if err == nil && slices.ContainsFunc(chain.Clusters(), proves) {
		return account, claimed.Era(), nil
	}
	return nil, nil, errors.New("it claims a recovery, and gave no proof of it")
}

// chooseBlocks goes by the brokers' word. No broker seals until it has come to the plan's height itself,
// and the seals may keep more. So a false account can hold a plan up, as its author could anyway, and loses nothing.
func (p *Plan) chooseBlocks() {
	s := p.Statement
	s.Parent = p.parent.Opening
	for _, a := range p.Accounts {
		if p.parent.Parent == nil {
			s.Term = max(s.Term, a.GetTerm())
		}
	}
	var first uint64 // to claim an era or history is to claim a block of it
	if p.parent.Parent != nil || agree.Supersedes(s.Term, 0) {
		first = p.parent.Last + 1
	}
	var executable uint64
	if p.parent.Parent != nil {
		executable = first // an era keeps its own opening
	}
	for _, id := range p.heard() {
		a := p.Accounts[id]
		run := &wire.RecoveryRun{Broker: uint32(id), Nonce: a.GetNonce(), Number: a.GetNumber()}
		if p.isCurrent(a) {
			run.Height, run.Executable = max(a.GetHeight(), first), a.GetExecutable()
		}
		s.Runs, s.Height, executable = append(s.Runs, run), max(s.Height, run.Height), max(executable, run.Executable)
	}
	s.GiveUp, s.Height = executable < p.Top(), min(s.Height, executable)
}

// isCurrent reports whether an account is of the era to end. Releases before eras recovered within the
// first, by a jump in terms, and there a later recovery's blocks outrank any others.
func (p *Plan) isCurrent(a *wire.RecoveryAccount) bool {
	return a != nil && slices.Equal(a.GetOpening(), p.Statement.GetParent()) && !agree.Supersedes(p.Statement.GetTerm(), a.GetTerm())
}

// Top returns the highest block that any broker claims to have decided or locked.
func (p *Plan) Top() (top uint64) {
	for _, id := range p.brokers(p.isCurrent) {
		top = max(top, p.Accounts[id].GetHeight()+p.Accounts[id].GetUndecided())
	}
	return top
}

// Needed reports whether there is anything to recover from. No liar's boast hides a block that f+1 brokers cannot execute.
func (p *Plan) Needed() bool {
	stuck := p.brokers(func(a *wire.RecoveryAccount) bool { return a.GetExecutable() < a.GetHeight() && !a.GetSearching() })
	return len(p.Marked()) > 0 || len(p.Sealed()) > 0 || len(stuck) >= p.Cluster.Witnesses() || p.Statement.GetGiveUp() && len(p.Searching()) == 0
}

// Searching lists the brokers that may yet find the bundles of blocks which the plan would give up.
func (p *Plan) Searching() []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool { return a.GetSearching() && p.Statement.GetGiveUp() })
}

func (p *Plan) heard() []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool { return a != nil })
}

// Unheard lists the brokers that gave no account.
func (p *Plan) Unheard() []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool { return a == nil })
}

// Marked lists the brokers that say that they may have forgotten votes.
func (p *Plan) Marked() []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool { return a != nil && !a.GetWhole() })
}

// Whole lists the brokers that say that they have forgotten nothing.
func (p *Plan) Whole() []wire.Seat { return p.brokers((*wire.RecoveryAccount).GetWhole) }

// Sealed lists the brokers that say that they will never vote in their era again.
func (p *Plan) Sealed() []wire.Seat { return p.brokers((*wire.RecoveryAccount).GetSealed) }

// Holders lists the brokers that claim the statement's block.
func (p *Plan) Holders() []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool { return p.isCurrent(a) && a.GetHeight() >= p.Statement.GetHeight() })
}

// Traces returns the brokers that have parts of blocks which the plan does not keep, and the highest of those.
func (p *Plan) Traces() (ids []wire.Seat, highest uint64) {
	kept := p.Top()
	if p.Statement.GetGiveUp() {
		kept = p.Statement.GetHeight()
	}
	top := func(a *wire.RecoveryAccount) uint64 { return max(a.GetTraces(), a.GetHeight()+a.GetUndecided()) }
	ids = p.brokers(func(a *wire.RecoveryAccount) bool { return p.isCurrent(a) && top(a) > kept })
	for _, id := range ids {
		highest = max(highest, top(p.Accounts[id]))
	}
	return ids, highest
}

// Awaiting lists the brokers that say that they took an earlier plan, and that this broker holds it up.
func (p *Plan) Awaiting(broker wire.Seat) []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool { return slices.Contains(a.GetAwaited(), uint32(broker)) })
}

// Complete lists the brokers that say that they have executed the statement's block, and have no gap in their history.
func (p *Plan) Complete() []wire.Seat {
	return slices.DeleteFunc(p.Holders(), func(id wire.Seat) bool {
		return p.Accounts[id].GetExecutable() < p.Statement.GetHeight() || p.Accounts[id].GetMissingBlocks() > 0
	})
}

// LiarsToLose is how many of the whole brokers must lie for a decided block to be overlooked. Such a block has a
// quorum of voters, and an honest, whole one seals it or its lock. At 0, the marked and unheard brokers are a quorum by themselves.
// An empty seat counts as unheard, since its member voted until it was expelled.
func (p *Plan) LiarsToLose() int {
	return max(len(p.Whole())-p.Cluster.Faulty(), 0)
}

func (p *Plan) brokers(test func(*wire.RecoveryAccount) bool) (ids []wire.Seat) {
	for _, id := range p.Cluster.Roster().Held() {
		if test(p.Accounts[id]) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Names returns the names of some brokers' members.
func (p *Plan) Names(ids []wire.Seat) []string {
	names := []string{}
	for _, id := range ids {
		names = append(names, p.Cluster.Broker(id).GetName())
	}
	return names
}

// Fingerprint is the same for all who sign one statement.
func (p *Plan) Fingerprint() string {
	return fmt.Sprintf("%x", sha256.Sum256(wire.Encode(p.Statement)))
}

// Made is the middle of the clocks in the accounts.
func (p *Plan) Made() time.Time {
	var clocks []int64
	for _, id := range p.heard() {
		clocks = append(clocks, p.Accounts[id].GetClock())
	}
	return time.Unix(0, quorum.Median(clocks))
}
