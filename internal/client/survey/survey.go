// Package survey asks every broker for its account of a stopped cluster, and hands each the plan to recover it.
package survey

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// Gather asks every broker for its account, but for those in without, and gives each that much patience. Beside the plan,
// done gets for each broker why it was not heard, or nil. Call it on the client's loop.
//
// The last block may be under the keys before the latest, so give the oldest configuration at hand as from.
func Gather(c *client.Client, from *identity.Cluster, patience time.Duration, done func(plan *recovery.Plan, unheard []error, err error), without ...wire.Seat) {
	known := c.Trust.Cluster()
	unheard := make([]error, known.Seats())
	for _, id := range without {
		unheard[id] = errors.New("it was left out")
	}
	askAccounts(c, from, &wire.RecoveryAsk{}, patience, unheard, func(answers []*wire.RecoveryAnswer) {
		_, latest := recovery.FollowChanges(known, answers)
		if c.Trust.Set(latest); latest != known {
			Gather(c, from, patience, done, without...) // some brokers may be at other addresses
			return
		}
		challenge := make([]byte, int(known.Seats())*identity.NonceSize)
		for id, account := range signedAccounts(known, answers, unheard) {
			copy(challenge[id*identity.NonceSize:][:identity.NonceSize], account.GetNonce())
		}
		askAccounts(c, from, &wire.RecoveryAsk{Challenge: challenge}, patience, unheard, func(answers []*wire.RecoveryAnswer) {
			var heard []*wire.RecoveryAnswer
			for id, account := range signedAccounts(known, answers, unheard) {
				switch _, proven := recovery.FollowChanges(from, answers[id:id+1]); {
				case unheard[id] != nil:
				case !recovery.Meets(account, wire.Seat(id), challenge):
					unheard[id] = errors.New("it restarted while it was being asked")
				case account.GetMembersVersion() > proven.Version():
					unheard[id] = errors.New("it claims a change of members, and gave no proof of it")
				default:
					heard = append(heard, answers[id])
				}
			}
			plan, err := recovery.NewPlan(from, heard)
			done(plan, unheard, err)
		})
	})
}

// Standing asks the brokers which of a cluster file's changes stand, as Filed.Standing tells, and takes Trust off the rest.
func Standing(c *client.Client, filed recovery.Filed, patience time.Duration, done func(standing recovery.Filed, doubt error)) {
	if len(filed.Changes) == 0 {
		done(filed, nil)
		return
	}
	askAll(c, &wire.RecoveryAsk{}, patience, make([]error, filed.Cluster.Seats()), func(answers []*wire.RecoveryAnswer) {
		standing, doubt := filed.Standing(answers)
		c.Trust.Replace(filed.Cluster, standing.Cluster)
		done(standing, doubt)
	})
}

// signedAccounts returns each broker's account, or nil. Where it adds a nil, it says why in unheard.
func signedAccounts(keys *identity.Cluster, answers []*wire.RecoveryAnswer, unheard []error) []*wire.RecoveryAccount {
	accounts := make([]*wire.RecoveryAccount, len(answers))
	for id, answer := range answers {
		account := new(wire.RecoveryAccount)
		switch signed := answer.GetAccount(); {
		case unheard[id] != nil:
		case int(signed.GetBroker()) != id || keys.Open(recovery.DomainAccount, signed, account) != nil:
			unheard[id] = errors.New("it did not sign this account with its current key")
		default:
			accounts[id] = account
		}
	}
	return accounts
}

// Deliver hands a signed plan to every broker. It gives done, for each, why it did not take it, or nil.
func Deliver(c *client.Client, plan *recovery.Plan, patience time.Duration, done func(refusals []error)) {
	c.Trust.Set(plan.Cluster)
	refusals := make([]error, plan.Cluster.Seats())
	askAll(c, &wire.RecoveryAsk{Recovery: plan.Signed(c.Loop.Wall())}, patience, refusals, func([]*wire.RecoveryAnswer) { done(refusals) })
}

// askAccounts is askAll, and then fetches the proofs of changes that did not fit in the answers.
func askAccounts(c *client.Client, from *identity.Cluster, ask *wire.RecoveryAsk, patience time.Duration, failures []error, done func([]*wire.RecoveryAnswer)) {
	askAll(c, ask, patience, failures, func(answers []*wire.RecoveryAnswer) {
		left := len(answers)
		next := func() {
			if left--; left == 0 {
				done(answers)
			}
		}
		for id, answer := range answers {
			var account wire.RecoveryAccount
			_, proven := recovery.FollowChanges(from, answers[id:id+1])
			if wire.Decode(answer.GetAccount().GetBody(), &account) != nil || account.GetMembersVersion() <= proven.Version() {
				next()
				continue
			}
			c.ChainOf(wire.Seat(id), identity.NewChain(proven), func(rest *identity.Chain, _ error) {
				answer.Changes = append(answer.Changes, rest.Changes()...) // Gather says if they are still too few
				next()
			})
		}
	})
}

// askAll asks the brokers that have not failed yet, and adds those that fail now.
func askAll(c *client.Client, ask *wire.RecoveryAsk, patience time.Duration, failures []error, done func([]*wire.RecoveryAnswer)) {
	answers, left := make([]*wire.RecoveryAnswer, len(failures)), len(failures)
	next := func() {
		if left--; left == 0 {
			done(answers)
		}
	}
	for id := range wire.Seat(len(failures)) {
		if failures[id] != nil {
			next()
			continue
		}
		askOne(c, id, ask, patience, func(answer *wire.RecoveryAnswer, err error) {
			if answers[id], failures[id] = answer, err; answer.GetRefusal() != "" {
				failures[id] = fmt.Errorf("%.300s", answer.GetRefusal())
			}
			next()
		})
	}
}

func askOne(c *client.Client, id wire.Seat, ask *wire.RecoveryAsk, patience time.Duration, done func(*wire.RecoveryAnswer, error)) {
	var conn transport.Conn
	ended := false
	end := func(answer *wire.RecoveryAnswer, err error) {
		if conn != nil {
			conn.Close()
		}
		if !ended {
			ended = true
			done(answer, err)
		}
	}
	c.Loop.After(patience, func() { end(nil, fmt.Errorf("it did not answer in %v", patience.Round(time.Millisecond))) })
	c.Network.Dial(c.Loop, channel.Recovery, c.Target(id), func(opened transport.Conn) transport.Handler {
		if conn = opened; ended {
			conn.Close()
		}
		transport.Send(conn, ask)
		return transport.Handler{
			Closed: func(err error) { end(nil, cmp.Or(err, errors.New("it hung up"))) },
			Receive: transport.Decoding(func(answer *wire.RecoveryAnswer, _ []byte) (func(), error) {
				return func() { end(answer, nil) }, nil
			}),
		}
	}, func(err error) { end(nil, err) })
}
