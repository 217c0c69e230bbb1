// Package resume gives admins a broker's account of a stopped cluster, and takes their plan to recover it.
package resume

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/fair"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	// A call may read and hash whole blocks, so each member gets few.
	callsPerSecond, callBurst = 0.5, 8
)

// Config is the broker that Serve answers for.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	Notary  *identity.Notary
	Order   *order.Order
	Store   *datadir.Dir
	// Status returns the broker's own, from any goroutine.
	Status func() *wire.BrokerStatus
	// Proven gets checkpoints that the broker may fetch from any one peer.
	Proven func([]control.Offer)
}

// Serve gives admins the broker's account, and takes their signed statements.
func Serve(cfg Config) {
	meterOf := fair.Meters(cfg.Loop, callsPerSecond, callBurst)
	held := &holdings{store: cfg.Store, self: cfg.Notary.Broker}
	cfg.Network.Serve(cfg.Loop, channel.Recovery, func(conn transport.Conn) transport.Handler {
		meter, asked := meterOf(conn.Peer().Member), false
		meter.Add(conn)
		meter.Charge(1) // now, so that hanging up does not dodge it
		return transport.Handler{
			Closed: func(error) { meter.Remove(conn) },
			Receive: transport.Decoding(func(ask *wire.RecoveryAsk, _ []byte) (func(), error) {
				if asked || len(ask.GetChallenge()) > int(cfg.Trust.Cluster().Seats())*identity.NonceSize {
					return nil, errors.New("a second call, or too long a challenge")
				}
				asked = true
				if ask.GetRecovery() == nil {
					cfg.account(conn, held, ask.GetChallenge())
				} else {
					cfg.resume(conn, ask.GetRecovery())
				}
				return nil, nil
			}),
		}
	})
}

func (cfg *Config) account(conn transport.Conn, held *holdings, challenge []byte) {
	cfg.Order.Account(func(account *wire.RecoveryAccount, changes []*wire.MembersChange) {
		if account == nil {
			reply(conn, errors.New("it is still replaying its vote log"))
			return
		}
		cfg.Loop.Post(func() {
			status := cfg.Status()
			account.Challenge, account.Clock, account.Executed, account.MissingBlocks = challenge, status.Clock, status.Executed, status.MissingBlocks
			if top := cfg.Store.TopChapter(); !account.Whole && top > account.Height { // its blocks may be gone altogether
				account.Withheld = max(account.Withheld, top)
			}
			cfg.Loop.Go(func() { held.addTo(account, cfg.Trust.Cluster()) }, func() {
				answer := &wire.RecoveryAnswer{Account: cfg.Notary.Sign(recovery.DomainAccount, account)}
				// The account names the last change, so the caller knows to ask for any that do not fit.
				answer.Changes = control.PageOfChanges(changes, channel.Recovery.Down.Head-proto.Size(answer))
				transport.Send(conn, answer)
			})
		})
	})
}

func (cfg *Config) resume(conn transport.Conn, signed *wire.SignedRecovery) {
	now, statement := cfg.Loop.Wall(), new(wire.RecoveryStatement)
	authorised := func(c *identity.Cluster) error { return recovery.Authorised(c, signed, now) }
	err := authorised(cfg.Trust.Cluster())
	if err == nil {
		err = wire.Decode(signed.GetStatement(), statement)
	}
	if err != nil {
		reply(conn, err)
		return
	}
	cfg.Order.Resume(order.Resumption{RecoveryStatement: statement, Authorised: authorised}, func(err error) {
		if err == nil {
			cfg.Proven(recovery.OffersOf(statement.GetCheckpoints()))
		}
		reply(conn, err)
	})
}

func reply(conn transport.Conn, refusal error) {
	answer := &wire.RecoveryAnswer{}
	if refusal != nil {
		answer.Refusal = refusal.Error()
	}
	transport.Send(conn, answer)
}
