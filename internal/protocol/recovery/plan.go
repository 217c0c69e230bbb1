// Package recovery brings back a cluster in which too few brokers can vote to order the
// others' rejoins.
//
// An admin gathers a signed account from each broker. A statement follows from those
// accounts alone, so every admin who signs works it out again. With the signatures of
// 2f+1 members, it lets the runs of the brokers that gave the accounts vote above the
// highest block that any of them could prove. An account is no promise, so the marked
// brokers first hear again from each one that the statement names as whole.
package recovery

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainAccount is for a wire.RecoveryAccount.
const DomainAccount identity.Domain = "tallylog/account/1"

// Plan is a statement with all that it follows from.
type Plan struct {
	// Cluster has the latest keys and addresses that any broker could prove.
	Cluster   *identity.Cluster
	Statement *wire.RecoveryStatement
	// Accounts is by broker, and nil for one that was not heard.
	Accounts []*wire.RecoveryAccount

	// Outvoted lists the brokers that were heard, and that the plan takes for unheard.
	Outvoted []wire.Seat

	source     *wire.RecoveryPlan
	kept       *identity.Cluster // after the last change of members that the brokers have, which may be before the cluster file's
	former     *identity.Cluster // before that change, which the last block may have made
	signatures []*wire.RecoverySignature
}

// NewPlan works out the statement that untrusted answers lead to.
func NewPlan(known *identity.Cluster, answers []*wire.RecoveryAnswer) (*Plan, error) {
	p := &Plan{source: &wire.RecoveryPlan{Answers: answers}, Accounts: make([]*wire.RecoveryAccount, known.Seats())}
	p.former, p.Cluster = FollowChanges(known, answers)
	if err := p.openAccounts(); err != nil {
		return nil, err
	}
	// The votes were cast under the keys of the brokers' own history, whatever the cluster file has.
	p.kept = p.Cluster
	if former, kept := FollowChanges(known.First(), answers); !p.namesChangeAfter(kept) {
		p.former, p.kept = former, kept
	}
	p.Statement = &wire.RecoveryStatement{Term: agree.RecoveryGap}
	outvoted := p.leaveOutLoneLocks()
	for _, a := range p.Accounts {
		p.Statement.Nonces = append(p.Statement.Nonces, a.GetNonce())
		p.Statement.Whole = append(p.Statement.Whole, a.GetWhole())
	}
	p.chooseCheckpoints(p.chooseBlocks())
	// An earlier recovery may have been lost with the disks, and then only the clocks are past it.
	p.Statement.Term = max(p.Statement.Term, outvoted+agree.RecoveryGap, agree.TermAt(p.Made()))
	if err := p.checkOtherKeys(); err != nil {
		return nil, err
	}
	return p, nil
}

// FollowChanges returns the last two configurations that the answers prove. A broken proof takes nothing from the others.
func FollowChanges(known *identity.Cluster, answers []*wire.RecoveryAnswer) (former, latest *identity.Cluster) {
	former, latest = known, known
	for _, a := range answers {
		for _, change := range a.GetChanges() {
			next, err := control.Follow(latest, change)
			if err != nil {
				break
			} else if next != latest {
				former, latest = latest, next
			}
		}
	}
	return former, latest
}

func (p *Plan) namesChangeAfter(c *identity.Cluster) bool {
	return slices.ContainsFunc(p.Accounts, func(a *wire.RecoveryAccount) bool { return a.GetMembersVersion() > c.Version() })
}

func (p *Plan) openAccounts() error {
	var challenge []byte
	for _, answer := range p.source.GetAnswers() {
		account := new(wire.RecoveryAccount)
		if p.Cluster.Open(DomainAccount, answer.GetAccount(), account) != nil || len(account.GetNonce()) != identity.NonceSize {
			continue
		}
		if challenge == nil {
			challenge = account.GetChallenge()
		}
		if !Meets(account, wire.Seat(answer.GetAccount().GetBroker()), challenge) {
			return errors.New("the brokers' accounts are of different moments")
		}
		if account.GetMembersVersion() > p.Cluster.Version() {
			return fmt.Errorf("the broker of %s knows of a change of members in version %d, and the proof of it is left out",
				p.Cluster.Broker(wire.Seat(answer.GetAccount().GetBroker())).GetName(), account.GetMembersVersion())
		}
		p.Accounts[answer.GetAccount().GetBroker()] = account
	}
	if heard := len(p.Cluster.Roster().Held()) - len(p.Unheard()); heard < p.Cluster.Quorum() {
		return fmt.Errorf("only %d brokers gave an account, and it takes %d to go on: start those of %s",
			heard, p.Cluster.Quorum(), strings.Join(p.Names(p.Unheard()), ", "))
	}
	return nil
}

// Meets reports whether an account answers a challenge that names the broker's own run. If all
// of a plan's do, none can have been given before a loss that another tells of.
func Meets(account *wire.RecoveryAccount, id wire.Seat, challenge []byte) bool {
	at := int(id) * identity.NonceSize
	return bytes.Equal(account.GetChallenge(), challenge) && at+identity.NonceSize <= len(challenge) &&
		bytes.Equal(challenge[at:at+identity.NonceSize], account.GetNonce())
}

// proofs returns the messages of one kind that the accounts hold with a quorum behind them.
func (p *Plan) proofs(kind wire.Vote_Kind, of func(*wire.RecoveryAccount) *wire.Agreement) (proven []*agree.Message) {
	for _, account := range p.Accounts {
		if m := p.proof(kind, of(account)); m != nil {
			proven = append(proven, m)
		}
	}
	return proven
}

func (p *Plan) proof(kind wire.Vote_Kind, w *wire.Agreement) *agree.Message {
	m := openProof(p.former, p.kept, kind, w)
	if m == nil && p.Cluster.Version() > p.kept.Version() { // the accounts of earlier releases do not show that a change is left out
		return openProof(p.Cluster, p.Cluster, kind, w)
	}
	return m
}

// openProof returns nil unless a quorum has voted under the latest keys, or under the former if it may have.
func openProof(former, latest *identity.Cluster, kind wire.Vote_Kind, w *wire.Agreement) *agree.Message {
	if len(w.GetCertificate()) == 0 {
		return nil
	}
	w = &wire.Agreement{Block: w.GetBlock(), Certificate: w.GetCertificate()}
	m, err := agree.Open(latest, w, hashBlock)
	if err != nil && predates(w, latest) {
		m, err = agree.Open(former, w, hashBlock)
	}
	if err != nil || m.Certificate.Kind != kind || kind != agree.Complaint && (m.Block == nil || m.Block.Hash != m.Certificate.Block) {
		return nil
	}
	return m
}

// predates reports whether votes may have been cast under the keys before c. A change is proved
// before its block is decided, so they can be the latest votes of all. Complaints name no block.
func predates(w *wire.Agreement, c *identity.Cluster) bool {
	var block wire.Block
	return wire.Decode(w.GetBlock(), &block) == nil && block.GetClusterVersion() < c.Version()
}

// chooseBlocks names the highest decided block and the latest lock above it. It returns the
// checkpoints that are backed, in the accounts or in blocks that no earlier recovery can have given up.
func (p *Plan) chooseBlocks() []control.Offer {
	s := p.Statement
	blocks := slices.Concat(p.proofs(agree.Accept, (*wire.RecoveryAccount).GetDecision), p.proofs(agree.Write, (*wire.RecoveryAccount).GetLock))
	for _, a := range p.Accounts {
		for _, w := range first(MaxOffered, a.GetBacking()) {
			if m := p.proof(agree.Accept, w); m != nil {
				blocks = append(blocks, m)
			}
		}
	}
	latest := lastTerm(blocks)
	s.Term += max(latest, lastTerm(p.proofs(agree.Complaint, (*wire.RecoveryAccount).GetSkip)))

	// What an earlier recovery gave up may be higher, but is a gap behind in terms. A block
	// that is locked again in the latest term was not given up, and whoever has decided it votes for it no more.
	renewed := map[proof.Hash]bool{}
	for _, m := range blocks {
		if m.Certificate.Term == latest {
			renewed[m.Block.Hash] = true
		}
	}
	blocks = slices.DeleteFunc(blocks, func(m *agree.Message) bool {
		return agree.Supersedes(latest, m.Certificate.Term) && !renewed[m.Block.Hash]
	})
	backed := p.backedOffers(blocks)
	for _, m := range blocks {
		switch c := m.Certificate; {
		case c.Kind == agree.Accept:
			s.Height = max(s.Height, c.Height)
		// A broker that jumped has no proof of its height but WRITEs above it. Those that were cast ahead need the checkpoint's backers too.
		case !mayBeAhead(m) || slices.ContainsFunc(backed, func(o control.Offer) bool { return o.Height == c.Height-1 }):
			s.Height = max(s.Height, c.Height-1)
		}
	}
	var lock *agree.Message
	for _, m := range blocks {
		if m.Certificate.Height == s.Height && m.Certificate.Kind == agree.Accept {
			// Votes that hold under the latest keys come first, since not every admin knows the former.
			if _, err := agree.Open(p.kept, m.Wire(), hashBlock); err == nil || s.Decision == nil {
				s.Decision = m.Wire()
			}
		}
		if m.Certificate.Height == s.Height+1 && (lock == nil || m.Certificate.Term > lock.Certificate.Term) {
			lock = m
		}
	}
	if lock != nil {
		s.Lock = lock.Wire()
	}
	return backed
}

// mayBeAhead reports whether a lock's voters may not have decided the block below it.
func mayBeAhead(lock *agree.Message) bool {
	var block wire.Block
	return wire.Decode(lock.Block.Bytes, &block) == nil && block.GetAhead() && block.GetTerm() == lock.Certificate.Term
}

func first[T any](n int, all []T) []T { return all[:min(n, len(all))] }

// hashBlock checks nothing in a block, since a quorum's votes for its hash vouch for it.
func hashBlock(encoded []byte) (*agree.Block, error) {
	return &agree.Block{Hash: control.HashOf(encoded), Bytes: encoded}, nil
}

func lastTerm(proofs []*agree.Message) (term uint64) {
	for _, m := range proofs {
		term = max(term, m.Certificate.Term)
	}
	return term
}

// Needed reports whether there is anything to recover from: a marked broker, or an earlier plan that
// brokers took and in whose terms nothing is decided. A late block may have cleared the marks and split them.
func (p *Plan) Needed() bool {
	entered := lastTerm(p.proofs(agree.Complaint, (*wire.RecoveryAccount).GetSkip))
	return len(p.Marked()) > 0 || agree.Supersedes(entered, lastTerm(p.proofs(agree.Accept, (*wire.RecoveryAccount).GetDecision)))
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

// Ahead lists the brokers that claim to have decided or locked a block above the statement's, and could not prove it.
func (p *Plan) Ahead() []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool {
		lock, _ := agree.Peek(a.GetLock()) // no lock has no height
		return a.GetHeight() > p.Statement.GetHeight() || lock.Height > p.Statement.GetHeight() && p.proof(agree.Write, a.GetLock()) == nil
	})
}

// Withheld returns the brokers that have traces of blocks which the plan gives up, and the highest of those.
func (p *Plan) Withheld() (ids []wire.Seat, highest uint64) {
	kept := p.Statement.GetHeight()
	if p.Statement.GetLock() != nil {
		kept++
	}
	ids = p.brokers(func(a *wire.RecoveryAccount) bool { return a.GetWithheld() > kept })
	for _, id := range ids {
		highest = max(highest, p.Accounts[id].GetWithheld())
	}
	return ids, highest
}

// CheckSearches refuses a plan that gives up blocks whose bundles a broker may yet find.
func (p *Plan) CheckSearches() error {
	ids, _ := p.Withheld()
	ids = slices.DeleteFunc(ids, func(id wire.Seat) bool { return !p.Accounts[id].GetSearching() })
	if len(ids) == 0 {
		return nil
	}
	return fmt.Errorf("these have later blocks, and are still looking for their events: %s. Start all their stores, on empty folders if those are lost, "+
		"and plan again in a moment. To give those blocks up, plan with --without", strings.Join(p.Names(ids), ", "))
}

// Awaiting lists the brokers that say that they took an earlier plan, and still wait for that broker's lock.
func (p *Plan) Awaiting(whole wire.Seat) []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool { return slices.Contains(a.GetAwaited(), uint32(whole)) })
}

// Executed lists the brokers that say that they have executed the statement's block, and so had all its events.
func (p *Plan) Executed() []wire.Seat {
	return p.brokers(func(a *wire.RecoveryAccount) bool { return a != nil && a.GetExecuted() >= p.Statement.GetHeight() })
}

// Complete lists the brokers that say that they have executed the statement's block, and have no gap in their history.
func (p *Plan) Complete() []wire.Seat {
	return slices.DeleteFunc(p.Executed(), func(id wire.Seat) bool { return p.Accounts[id].GetMissingBlocks() > 0 })
}

// LiarsToLose is how many of the whole brokers must have lied for a decided block to be
// given up. Such a block has all but f as voters, and an honest, whole one would have shown it or its
// lock. At 0, the marked and unheard brokers are a quorum by themselves.
func (p *Plan) LiarsToLose() int {
	return max(len(p.Whole())-p.Cluster.Faulty(), 0)
}

func (p *Plan) brokers(test func(*wire.RecoveryAccount) bool) (ids []wire.Seat) {
	for id, a := range p.Accounts {
		if p.Cluster.Broker(wire.Seat(id)) != nil && test(a) {
			ids = append(ids, wire.Seat(id))
		}
	}
	return ids
}

// Names returns members' names.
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
	for _, a := range p.Accounts {
		if a != nil {
			clocks = append(clocks, a.GetClock())
		}
	}
	return time.Unix(0, quorum.Median(clocks))
}
