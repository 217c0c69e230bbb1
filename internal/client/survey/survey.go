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
// done gets for each broker why it was not heard, or nil. The plan passes the earlier ones. Call it on the client's loop.
func Gather(c *client.Client, earlier []*wire.SignedRecovery, patience time.Duration, done func(plan *recovery.Plan, unheard []error, err error), without ...wire.Seat) {
	known := c.Trust.Chain()
	unheard := make([]error, known.Cluster().Seats())
	for _, id := range without {
		unheard[id] = errors.New("it was left out")
	}
	ask := func(wire.Seat) *wire.RecoveryAsk { return &wire.RecoveryAsk{Known: known.Cluster().Stage().Wire()} }
	askAll(c, ask, patience, unheard, func(answers []*wire.RecoveryAnswer) {
		for _, answer := range answers {
			_ = c.Trust.Follow(answer.GetLinks()...) // a broken proof takes nothing from the others
		}
		if c.Trust.Chain() != known { // there may be more, and some brokers may be at other addresses
			Gather(c, earlier, patience, done, without...)
			return
		}
		var heard []*wire.Signed
		for id, answer := range answers {
			if unheard[id] == nil && int(answer.GetAccount().GetBroker()) != id {
				unheard[id] = errors.New("it gave another broker's account")
			}
			if unheard[id] == nil {
				_, _, unheard[id] = recovery.OpenAccount(known, answer.GetAccount())
			}
			if unheard[id] == nil {
				heard = append(heard, answer.GetAccount())
			}
		}
		plan, err := recovery.NewPlan(known, heard, earlier...)
		done(plan, unheard, err)
	})
}

// Deliver hands a signed plan to every broker. It gives done, for each, why it did not take it, or nil.
func Deliver(c *client.Client, plan *recovery.Plan, patience time.Duration, done func(refusals []error)) {
	_ = c.Trust.Follow(plan.Chain.Links()...) // it may know more, and brokers then refuse the plan
	refusals, signed := make([]error, plan.Cluster.Seats()), plan.Signed(c.Loop.Wall())
	ask := func(id wire.Seat) *wire.RecoveryAsk {
		return &wire.RecoveryAsk{Plan: signed, Links: plan.Chain.Since(identity.StageOf(plan.Accounts[id].GetKnown()))}
	}
	askAll(c, ask, patience, refusals, func([]*wire.RecoveryAnswer) { done(refusals) })
}

// askAll asks the brokers that have not failed yet, and adds those that fail now.
func askAll(c *client.Client, ask func(wire.Seat) *wire.RecoveryAsk, patience time.Duration, failures []error, done func([]*wire.RecoveryAnswer)) {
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
		askOne(c, id, ask(id), patience, func(answer *wire.RecoveryAnswer, err error) {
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
