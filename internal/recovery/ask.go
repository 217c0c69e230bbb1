package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/transport"
	"github.com/tallyway/tallylog/internal/wire"
)

// Gather asks every broker for its account, and gives each that much patience. Beside the plan,
// done gets for each broker why it was not heard, or nil. Call it on the client's loop.
//
// The last block may be under the keys before the latest, so give the oldest configuration at hand as from.
func Gather(c *client.Client, from *identity.Cluster, patience time.Duration, done func(plan *Plan, unheard []error, err error)) {
	known, challenge := c.Trust.Cluster(), loop.Random(c.Loop, identity.NonceSize)
	askAll(c, &wire.RecoveryAsk{Challenge: challenge}, patience, func(answers []*wire.RecoveryAnswer, unheard []error) {
		_, latest := followChanges(known, answers)
		if c.Trust.Set(latest); latest != known {
			Gather(c, from, patience, done) // some brokers may be at other addresses
			return
		}
		var heard []*wire.RecoveryAnswer
		for id, answer := range answers {
			var account wire.RecoveryAccount
			switch signed := answer.GetAccount(); {
			case unheard[id] != nil:
			case int(signed.GetBroker()) != id || known.Open(DomainAccount, signed, &account) != nil || !bytes.Equal(account.GetChallenge(), challenge):
				unheard[id] = errors.New("it did not sign this account with its current key")
			default:
				heard = append(heard, answer)
			}
		}
		plan, err := NewPlan(from, heard)
		done(plan, unheard, err)
	})
}

// Deliver hands a signed plan to every broker. It gives done, for each, why it did not take it, or nil.
func Deliver(c *client.Client, plan *Plan, patience time.Duration, done func(refusals []error)) {
	c.Trust.Set(plan.Cluster)
	askAll(c, &wire.RecoveryAsk{Recovery: plan.Signed(c.Loop.Wall())}, patience, func(_ []*wire.RecoveryAnswer, refusals []error) { done(refusals) })
}

func askAll(c *client.Client, ask *wire.RecoveryAsk, patience time.Duration, done func([]*wire.RecoveryAnswer, []error)) {
	n := c.Trust.Cluster().Size()
	answers, failures, left := make([]*wire.RecoveryAnswer, n), make([]error, n), n
	for id := range wire.MemberID(n) {
		askOne(c, id, ask, patience, func(answer *wire.RecoveryAnswer, err error) {
			if answers[id], failures[id] = answer, err; answer.GetRefusal() != "" {
				failures[id] = fmt.Errorf("%.300s", answer.GetRefusal())
			}
			if left--; left == 0 {
				done(answers, failures)
			}
		})
	}
}

func askOne(c *client.Client, id wire.MemberID, ask *wire.RecoveryAsk, patience time.Duration, done func(*wire.RecoveryAnswer, error)) {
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
	c.Network.Dial(c.Loop, Channel, c.Target(id), func(opened transport.Conn) transport.Handler {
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
