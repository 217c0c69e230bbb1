// Package repair is the part of a broker that gets stored data from its peers, and
// gives them its own. It fetches a checkpoint when the broker is too far behind for
// blocks, fills the gaps in history as fast as new events allow, and scrubs the disk for more.
// A Follower fetches in the same ways for a process that is no broker.
//
// Nothing that a peer sends is believed: a checkpoint needs f+1 brokers' signatures,
// and its hash proves every chapter and bundle before it. The caller installs
// checkpoints. Methods are safe from any loop.
package repair

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// pieceSize is what an answer should hold, so that none holds up a link or disk for long.
	pieceSize = chapter.PieceSize
	// maxAnswer holds the largest bundle after a full piece, or a summary of the most lanes.
	maxAnswer = max(pieceSize+batch.MaxBundleBytes, 128*identity.MaxTotalLanes)
	// maxAnswerFields is far above those of the proof of a change of keys.
	maxAnswerFields = identity.MaxLinkFields
	// maxAsked bounds one peer's unanswered asks.
	maxAsked = 8
	// maxBundlesAsked bounds the disk reads for one ask.
	maxBundlesAsked = 128
)

// Channel carries wire.RepairAsk up and wire.RepairAnswer down.
var Channel = channel("tallylog/repair/2", identity.Broker)

// FollowerChannel is the same for followers, which must not take the connection or allowance of their member's broker.
var FollowerChannel = channel("tallylog/repair-follower/1", identity.Reader)

func channel(name string, callers identity.Roles) transport.Channel {
	return transport.Channel{
		Name:     name,
		Callers:  callers,
		Attended: callers == identity.Broker,
		Server:   identity.Broker,
		Up:       transport.Limits{Head: 1 << 10, Queue: 64 << 10},
		Down:     transport.Limits{Head: 4 << 20, Body: maxAnswer, Queue: maxAsked * maxAnswer},
	}
}

// Config wires a Repair. Its callbacks run on Loop.
type Config struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	Notary  *identity.Notary
	Store   *datadir.Dir
	Stores  payloads.Stores
	// Archive, if set, may have a backup with history that no peer has.
	Archive datadir.Archive
	// Streams are those of the checkpoint that the broker starts from.
	Streams control.Streams
	Log     *slog.Logger
	// Fatal gets an error of the disk, other than damage or want of space.
	Fatal func(error)
	// Delayed says whether new events are being held up. It is called on Loop.
	Delayed func() bool
	// Delay, if set, says how long they take, or 0 if none are coming. It is called on Loop.
	Delay func() time.Duration
	// Trailing, if set, says whether new blocks are queueing for their bundles. It is called on Loop.
	Trailing func() bool
	// Commits, if set, returns where the groups stand, and which brokers keep them waiting. It is called on Loop.
	Commits func() []group.Commits
	// Awaited, if set, returns a decided bundle that no store or peer has supplied for long, or nil. Spliced gets it, if it can be put together.
	Awaited func() *batch.Ref
	Spliced func(*batch.Bundle)
	// Spare is what may be served beyond members' allowances.
	Spare *pull.Spare
	// Decisions gives done, on any loop, some decided blocks from a height on.
	Decisions func(from uint64, done func([]*wire.Agreement))
	// Free takes loose bundles that no block wants. It is the stores' Discard unless it is set.
	Free func(...batch.Ref)
	// MembersChanges returns the proofs of all changes of keys, from any goroutine.
	MembersChanges func() []*wire.MembersChange
	// Recoveries, if set, returns those that the broker has been through, from any goroutine.
	Recoveries func() control.Recoveries
	// ProvenSinceLoss, if set, may return a checkpoint at or past a height for which one holder is enough.
	ProvenSinceLoss func(height uint64) control.Checkpoint
	// Fetched gets a proven checkpoint. No other is fetched until done is called, from any loop.
	Fetched func(snapshot *datadir.Snapshot, done func())
}

// isSelf is false for every broker if this is a follower.
func (c *Config) isSelf(id wire.Seat) bool { return c.Notary != nil && id == c.Notary.Broker }

func (c *Config) listsStores() bool {
	return c.Notary != nil && len(c.Trust.Cluster().Stores(c.Notary.Member)) > 0
}

// Repair is a running repair.
type Repair struct {
	timeLeft
	cfg      Config
	transfer *transfer
	keeper   *keeper
	skipped  *skipped
}

// New starts to serve peers, to fill gaps and to scrub.
func New(cfg Config) *Repair {
	r := &Repair{cfg: cfg}
	r.transfer = &transfer{cfg: &r.cfg}
	// A broker that missed changes of keys must learn them before it can reach everyone.
	r.keeper = startKeeper(&r.cfg)
	dialPeers(&r.cfg, Channel, r.keeper, r.transfer, func(p *peer) {
		r.transfer.askOffer(p, func(*wire.Signed) {})
		r.keeper.retrySoon()
	})
	r.transfer.keeper = r.keeper
	r.countDown()
	if cfg.Awaited != nil {
		cfg.Loop.After(time.Second, r.keeper.spliceLoose)
	}
	r.skipped = startSkipped(&r.cfg, r.keeper.scrubber.startOver)
	cfg.Stores.Watch(cfg.Loop, r.storeCame, func(payloads.ID) { r.keeper.storesChanged() }, r.damaged)
	serve(&r.cfg, Channel, 1)
	serve(&r.cfg, FollowerChannel, maxFollowers)
	return r
}

func (r *Repair) storeCame(payloads.ID, []batch.Ref) {
	r.keeper.storesChanged()
	r.skipped.storeCame()
}

// damaged has the stores asked again about a chapter. The zero one stands for a change of their list.
func (r *Repair) damaged(c payloads.Chapter) {
	if c.Height == 0 {
		r.keeper.storesChanged()
	} else {
		r.cfg.Store.Doubt(c.Height)
	}
}

// Behind says that the broker needs a checkpoint at or past a height. It makes one
// attempt, so call it again for as long as that is so.
func (r *Repair) Behind(height uint64) {
	r.cfg.Loop.Post(func() { r.transfer.start(height) })
}

// Proven names the checkpoints that a recovery plan proves, so that one holder is enough.
// They are tried in turn.
func (r *Repair) Proven(offers []control.Offer) {
	r.cfg.Loop.Post(func() { r.transfer.proven = slices.Concat(offers, []control.Offer{{}}) })
}

// Installed gives the streams of a checkpoint that the broker has jumped to. Call it
// once the writes of the bundles behind them are over.
func (r *Repair) Installed(height uint64, streams control.Streams) {
	r.cfg.Loop.Post(func() {
		r.skipped.jumped = true
		r.skipped.add(passing{height, streams, true})
		r.keeper.retrySoon()
	})
}

// Filed gives the streams of the broker's own checkpoint, once the stores have been offered its chapter.
func (r *Repair) Filed(height uint64, streams control.Streams) {
	r.cfg.Loop.Post(func() { r.skipped.add(passing{height, streams, false}) })
}

type timeLeft struct{ refill, scrub atomic.Int64 }

// TimeLeft returns how long the refill and this pass of the scrub will take at their recent paces. Each is 0 if it is not advancing.
func (t *timeLeft) TimeLeft() (refill, scrub time.Duration) {
	return time.Duration(t.refill.Load()), time.Duration(t.scrub.Load())
}

func (r *Repair) countDown() {
	var refill, scrub measure.Countdown
	loop.Every(r.cfg.Loop, time.Second, func() {
		now, u := r.cfg.Loop.Now(), r.cfg.Store.Usage()
		r.refill.Store(int64(refill.Note(now, u.MissingBlocks)))
		r.scrub.Store(int64(scrub.Note(now, u.Unscrubbed)))
	})
}
