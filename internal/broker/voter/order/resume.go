package order

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Resumption is the members' leave to vote above a block without an ordered rejoin.
type Resumption struct {
	*wire.RecoveryStatement
	// Authorised returns nil if enough admins of that configuration signed the statement.
	Authorised func(*identity.Cluster) error
	// tried says that agreement has been given the statement's decision.
	tried bool
}

// Account calls done with agreement's part of the broker's account, and with every change
// of members that it has decided. The account is nil until the vote log is replayed.
func (o *Order) Account(done func(*wire.RecoveryAccount, []*wire.MembersChange)) {
	o.cfg.Loop.Post(func() {
		if o.rejoin.nonce == nil {
			done(nil, nil)
			return
		}
		account := &wire.RecoveryAccount{
			Nonce: o.rejoin.nonce, Height: o.state.Height(), Whole: o.isWhole(),
			CanReinstate: o.state.Cluster().Rules() >= identity.FourthRules,
		}
		if account.CanReinstate {
			account.Recoveries, account.Configuration = o.state.Recoveries(), proto.CloneOf(o.state.Cluster().Config)
			for _, m := range account.Configuration.GetMembers() {
				m.Revoked = nil
			}
		}
		for _, id := range o.core.Awaited() {
			account.Awaited = append(account.Awaited, uint32(id))
		}
		o.addWithheld(account)
		lock, skip := o.core.Proofs()
		if lock != nil {
			account.Lock = lock.Wire()
		}
		if skip != nil {
			account.Skip = skip.Wire()
		}
		changes := o.state.MembersChanges()
		if len(changes) > 0 {
			account.MembersVersion = changes[len(changes)-1].GetVersion()
		}
		o.readDecision(account.Height, func(decision *wire.Agreement) {
			account.Decision = decision
			done(account, changes)
		})
		o.settle()
	})
}

// readDecision gives done the decision of a past height, or nil if the vote log lacks it.
func (o *Order) readDecision(height uint64, done func(*wire.Agreement)) {
	var a answer
	o.log.afterSync(func() {
		misplaced := o.misplaced()
		o.cfg.Loop.Go(func() { a.read(o.cfg.Votes, height, misplaced) }, func() { done(append(a.decisions, nil)[0]) })
	})
}

// Resume calls done with nil if the broker will act on r once it has caught up, or has done so.
// It keeps r in memory alone: a statement names one run, which remembers all that it votes.
func (o *Order) Resume(r Resumption, done func(error)) {
	o.cfg.Loop.Post(func() {
		nonces := r.GetNonces()
		switch {
		case o.rejoin.nonce == nil || int(o.self) >= len(nonces) || !bytes.Equal(nonces[o.self], o.rejoin.nonce):
			done(errors.New("the plan is not for this run of the broker, which has started since or was not heard"))
		case len(r.GetWhole()) != len(o.peers):
			done(errors.New("the plan was signed with an earlier release, whose recovery can fork the log: upgrade tallylog, and make a new plan"))
		case o.hasLaterPlan(r): // anyone can replay an earlier one
			done(errors.New("the broker has taken a later plan"))
		case !o.hasPassed(r) && o.history.gaveUp(r.GetHeight(), r.lastTerm()):
			done(errors.New("another recovery has given up the plan's blocks"))
		case !o.hasPassed(r):
			o.rejoin.resumption = &r
			o.tendResumption()
			o.settle()
			done(nil)
		case o.core.Stage().Term < r.GetTerm():
			done(fmt.Errorf("the cluster has decided blocks above the plan's height %d", r.GetHeight()))
		default:
			done(nil)
		}
	})
}

// hasPassed reports whether an honest broker has decided a block above the statement's.
func (o *Order) hasPassed(r Resumption) bool {
	return max(o.height(), o.peersHeight()) > r.GetHeight()+1
}

// hasLaterPlan also counts one that only its peers took, if they have drawn this broker into its terms.
func (o *Order) hasLaterPlan(r Resumption) bool {
	waiting := o.rejoin.resumption
	return waiting != nil && waiting.GetTerm() > r.GetTerm() || o.core.Floor() > r.GetTerm() || agree.Supersedes(o.core.Stage().Term, r.GetTerm())
}

// lastTerm returns the term of the latest votes in the statement.
func (r *Resumption) lastTerm() uint64 {
	decision, _ := agree.Peek(r.GetDecision()) // either may be absent
	lock, _ := agree.Peek(r.GetLock())
	return max(decision.Term, lock.Term)
}

func (o *Order) tendResumption() {
	if !o.rejoin.lost {
		o.core.Rejoined()
	}
	if r := o.rejoin.resumption; r != nil && !r.tried && r.GetDecision() != nil && o.height() == r.GetHeight() {
		// It proves itself, so it is taken as if a peer had sent it.
		r.tried = true
		if decision, err := o.open(o.state.Cluster(), r.GetDecision()); err == nil {
			o.takeDecision(decision)
		}
	}
	r := o.rejoin.resumption
	switch {
	case r == nil:
	case o.hasPassed(*r) || o.history.gaveUp(r.GetHeight(), r.lastTerm()):
		o.rejoin.resumption = nil
	case o.state.Height() == r.GetHeight() && o.height() >= o.rejoin.past.reached:
		o.rejoin.resumption = nil
		if err := o.resumeAbove(*r); err != nil {
			o.cfg.Log.Error("cannot act on the recovery plan", "error", err)
		}
	}
}

// resumeAbove leaves the must-rejoin mark in place. The rejoin that the broker goes on asking for clears it.
func (o *Order) resumeAbove(r Resumption) error {
	// Only now is the configuration known with all its revocations.
	signers, err := o.state.Recoveries().Reinstating(o.state.Cluster(), r.GetReinstated())
	if err != nil {
		return fmt.Errorf("the changes that it reinstates: %w", err)
	}
	if len(r.GetReinstated()) > 0 && o.state.Cluster().Rules() < identity.FourthRules {
		return errors.New("it reinstates changes, which takes version 4 of the rules")
	}
	if err := r.Authorised(signers); err != nil {
		return err
	}
	var lock *agree.Message
	if r.GetLock() != nil {
		m, err := o.open(o.state.Cluster(), r.GetLock())
		if err != nil {
			return fmt.Errorf("its locked block: %w", err)
		}
		lock = m.message
	}
	if o.rejoin.enrolment.pending {
		o.distrustLog("it is new, and was not enrolled before a recovery")
	}
	var whole []wire.Seat
	for _, p := range o.peers {
		if o.rejoin.lost && p.id != o.self && r.GetWhole()[p.id] {
			whole = append(whole, p.id)
		}
	}
	o.cfg.Log.Warn("the members' admins have let the cluster go on", "above", r.GetHeight(), "term", r.GetTerm(), "awaited", whole)
	o.pool.Reinstate(r.GetReinstated())
	o.pool.NoteOldDecision(r.GetDecision())
	o.core.Resume(r.GetTerm(), lock, whole)
	if !o.voting {
		o.startVoting("a recovery plan lets it")
	}
	return nil
}

// concede takes a decision that a recovery has had this broker ignore, if the cluster stands by it.
// Votes can complete a block while a plan is on its way, and those who have it never vote at its height again.
func (o *Order) concede(decision opened) {
	if o.core.Floor() == 0 || decision.cluster != o.state.Cluster() {
		return
	}
	// The rest are no quorum without this broker. An honest peer that has another block has shown its seam.
	past := quorum.Count(o.peers, func(p *peer) bool { return p.link != nil && p.height > o.height() })
	outvoted := past+1 >= o.state.Cluster().Quorum()
	next := o.rejoin.resumption
	replanned := next != nil && next.GetTerm() > o.core.Floor() && next.GetHeight() >= o.height()
	if !outvoted && !replanned || !o.core.Concede(decision.message) {
		return
	}
	o.drain()
	if outvoted && !o.rejoin.lost {
		o.core.DropFloor()
	}
}

// awaitsCheckpoint reports whether a statement names a checkpoint that this broker has yet to reach.
func (o *Order) awaitsCheckpoint() bool {
	ahead := func(c *wire.OfferedCheckpoint) bool { return c.GetHeight() >= o.height() }
	return o.rejoin.resumption != nil && slices.ContainsFunc(o.rejoin.resumption.GetCheckpoints(), ahead)
}
