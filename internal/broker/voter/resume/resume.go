// Package resume gives admins a broker's account of a stopped cluster, and takes their plan to recover it.
package resume

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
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
	meterOf := fair.Meters(cfg.Loop, cfg.Trust, callsPerSecond, callBurst)
	held := &holdings{store: cfg.Store, self: cfg.Notary.Broker}
	cfg.Network.Serve(cfg.Loop, channel.Recovery, func(conn transport.Conn) transport.Handler {
		if cfg.Trust.Cluster().Participant(conn.Peer().Member) { // an account has whole blocks
			conn.Close()
			return transport.Handler{}
		}
		meter, asked := meterOf(conn.Peer().Member), false
		meter.Add(conn)
		meter.Charge(1) // now, so that hanging up does not dodge it
		return transport.Handler{
			Closed: func(error) { meter.Remove(conn) },
			Receive: transport.Decoding(func(ask *wire.RecoveryAsk, _ []byte) (func(), error) {
				if asked {
					return nil, errors.New("a second call")
				}
				asked = true
				if ask.GetPlan() == nil {
					cfg.account(conn, held, identity.StageOf(ask.GetKnown()))
				} else {
					cfg.takePlan(conn, ask)
				}
				return nil, nil
			}),
		}
	})
}

func (cfg *Config) account(conn transport.Conn, held *holdings, known identity.Stage) {
	cfg.Order.Account(func(account *wire.RecoveryAccount) {
		if account == nil {
			reply(conn, errors.New("it is still replaying its vote log"))
			return
		}
		cfg.Loop.Post(func() {
			status, chain := cfg.Status(), cfg.Trust.Chain()
			account.Clock, account.Executed, account.MissingBlocks = status.Clock, status.Executed, status.MissingBlocks
			account.Known = chain.Cluster().Stage().Wire()
			if !account.Whole { // its blocks may be gone altogether
				account.Traces = max(account.Traces, cfg.Store.TopChapter())
			}
			cfg.Loop.Go(func() { held.addTo(account, cfg.Trust.Cluster()) }, func() {
				answer := &wire.RecoveryAnswer{Account: cfg.Notary.In(recovery.Eraless(chain.Cluster()).Era()).Sign(recovery.DomainAccount, account)}
				answer.Links = control.PageOfChanges(chain.Since(known), channel.Recovery.Down.Head-proto.Size(answer))
				transport.Send(conn, answer)
			})
		})
	})
}

func (cfg *Config) takePlan(conn transport.Conn, ask *wire.RecoveryAsk) {
	now, statement := cfg.Loop.Wall(), new(wire.RecoveryStatement)
	authorised := func(c *identity.Cluster) error { return recovery.Authorised(c, ask.GetPlan(), now) }
	err := cfg.Trust.Follow(ask.GetLinks()...)
	if err == nil {
		err = cmp.Or(authorised(cfg.Trust.Cluster()), wire.Decode(ask.GetPlan().GetStatement(), statement))
	}
	if err != nil {
		reply(conn, err)
		return
	}
	cfg.Order.TakePlan(ask.GetPlan(), authorised, func(err error) {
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

// holdings finds a broker's checkpoints, and for each a decided block in which others have signed
// for it. It remembers what it has read, so that a call costs little however often it is made.
type holdings struct {
	store *datadir.Dir
	self  wire.Seat

	mu    sync.Mutex
	known map[uint64]*holding
}

type holding struct {
	offer    control.Offer
	decision *wire.Agreement // nil until one is found
	searched uint64          // the last height
}

// addTo blocks.
func (hs *holdings) addTo(account *wire.RecoveryAccount, keys *identity.Cluster) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	kept, room := map[uint64]*holding{}, control.MaxBlockBytes
	heights := hs.store.Checkpoints()
	slices.Reverse(heights)
	for _, height := range heights[:min(len(heights), recovery.MaxOffered)] {
		h := hs.known[height]
		if h == nil {
			snapshot, err := hs.store.ReadCheckpoint(height)
			if err != nil {
				continue
			}
			h = &holding{offer: control.Offer{Checkpoint: snapshot.Checkpoint, Size: uint64(len(snapshot.Bytes()))}, searched: height}
		}
		kept[height] = h
		if h.decision == nil {
			hs.search(h, keys)
		}
		account.Checkpoints = append(account.Checkpoints, h.offer.Wire())
		if size := len(h.decision.GetBlock()); 0 < size && size <= room {
			account.Backing, room = append(account.Backing, h.decision.GetBlock()), room-size
		}
	}
	hs.known = kept
}

func (hs *holdings) search(h *holding, keys *identity.Cluster) {
	for record, err := range order.Certified(hs.store.Votes, h.searched+1) {
		claim, peekErr := agree.Peek(record)
		if err != nil || peekErr != nil || claim.Kind != agree.Accept {
			continue
		}
		h.searched = claim.Height
		backers := recovery.Backers{}
		backers.Add(h.offer.Checkpoint, hs.self)
		if backers.AddReports(keys, record.GetBlock()); len(backers[h.offer.Checkpoint]) >= keys.Witnesses() {
			h.decision = record
			return
		}
	}
}
