package repair

import (
	"errors"
	"log/slog"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/chapter"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// FollowerConfig wires a Follower.
type FollowerConfig struct {
	Loop    loop.Loop
	Network transport.Network
	Trust   *identity.Trust
	Store   *datadir.Dir
	// Fatal gets an error of the disk, other than damage or want of space.
	Fatal func(error)
}

// Follower fetches into one folder, for a process that serves nobody and has only a reader's certificate.
// It does nothing of its own accord. Use it on its loop, one call at a time.
type Follower struct {
	cfg      Config
	transfer *transfer
	keeper   *keeper
	folder   *folder
}

// Follow dials every broker.
func Follow(cfg FollowerConfig) *Follower {
	f := &Follower{cfg: Config{
		Loop: cfg.Loop, Network: cfg.Network, Trust: cfg.Trust, Store: cfg.Store, Fatal: cfg.Fatal,
		Log: slog.New(slog.DiscardHandler), Delayed: func() bool { return false },
	}}
	f.folder = &folder{Store: cfg.Store.Bundles.Store, pulls: pull.AsFollower(pull.Config{Loop: cfg.Loop, Network: cfg.Network, Trust: cfg.Trust})}
	f.keeper = newKeeper(&f.cfg, f.folder)
	f.folder.onDisk = f.keeper.onDisk
	f.transfer = &transfer{cfg: &f.cfg}
	dialPeers(&f.cfg, FollowerChannel, f.keeper, f.transfer, func(*peer) {})
	f.folder.pulls.Follow(true)
	loop.Every(cfg.Loop, time.Second, func() { f.folder.pulls.Follow(true) })
	return f
}

// Reached returns how many brokers it is connected to.
func (f *Follower) Reached() int { return quorum.Count(f.keeper.peers, (*peer).ready) }

// Fetched returns the bytes of the bundles, chapters and extracts that it has got.
func (f *Follower) Fetched() int64 { return f.folder.stored + f.keeper.fetched }

// Checkpoint gives done the newest that f+1 brokers offer above the folder's latest, or nil.
func (f *Follower) Checkpoint(done func(*datadir.Snapshot)) {
	f.transfer.poll(&poll{cluster: f.cfg.Trust.Cluster(), need: f.cfg.Store.Latest().Height + 1, follows: true}, func(c *candidate) {
		if c == nil {
			done(nil)
			return
		}
		d := &checkpointDownload{offer: c.Offer}
		f.transfer.download(d, c.holders, func(bool) { done(d.snapshot) })
	})
}

// Bundles stores some that recent blocks order, and leaves them loose. Its error is datadir.ErrFull, or means that some were not supplied.
func (f *Follower) Bundles(refs []batch.Ref, done func(error)) {
	var failed error
	f.keeper.stream(0, func() bool { return len(refs) > 0 && failed == nil }, func(ended func()) (bytes int) {
		// Their sizes are unknown, so few are asked for at once.
		names := make([]payloads.Name, min(len(refs), maxPulled/8))
		for i := range names {
			names[i].Ref = refs[i]
		}
		refs = refs[len(names):]
		f.keeper.refill(names, f.keeper.peers, func(_ []payloads.Name, err error) {
			failed = errors.Join(failed, err)
			ended()
		})
		return 0
	}, func() { done(failed) })
}

// Fill fetches all that it can of the history below the folder's latest checkpoint. Its error is nil if none is
// missing but what is voted lost, and may be datadir.ErrFull.
func (f *Follower) Fill(done func(error)) {
	k, st := f.keeper, f.cfg.Store
	k.refused = nil
	finish := func() {
		switch {
		case st.Usage().MissingBlocks == 0:
			done(nil)
		case st.IsFull() || k.refused != nil:
			done(datadir.ErrFull)
		default:
			done(errNotSupplied)
		}
	}
	k.fillGaps(func(bool) {
		askedAll := k.refused == nil && !st.IsFull() && f.Reached() >= f.cfg.Trust.Cluster().Quorum()
		k.assess(askedAll, func() { f.fillExtracts(finish) })
	})
}

// fillExtracts builds those whose chapters are here, and fetches the rest.
func (f *Follower) fillExtracts(done func()) {
	var gaps []datadir.ExtractGap
	f.keeper.onDisk(func() (err error) {
		for more := true; more && err == nil; {
			more, err = f.cfg.Store.ExtractUncut()
		}
		if err == nil {
			gaps, err = f.cfg.Store.ExtractGaps()
		}
		return err
	}, func(error) {
		f.keeper.fillExtracts(gaps, false, func(progress bool) {
			if progress {
				f.fillExtracts(done)
			} else {
				done()
			}
		})
	})
}

// folder is a follower's only store.
type folder struct {
	*datadir.Store
	pulls  *pull.Peers
	onDisk func(work func() error, then func(error))
	stored int64
}

func (s *folder) Conditions() []*wire.StoreCondition { return nil }

// Read finds nothing, since it is only for stores that are being drained.
func (s *folder) Read(l loop.Loop, parts []payloads.Part, done func([][]byte)) {
	l.Post(func() { done(make([][]byte, len(parts))) })
}

func (s *folder) Mend(_ loop.Loop, bundles []*batch.Bundle, done func(error)) {
	s.onDisk(func() error { return s.Store.Mend(bundles) }, func(err error) {
		for _, b := range bundles {
			if err == nil {
				s.stored += int64(len(b.Bytes))
			}
		}
		done(err)
	})
}

func (s *folder) Refill(l loop.Loop, from wire.Seat, names []payloads.Name, wait time.Duration, done func([]bool, error)) {
	pull.All(l, s.pulls, from, payloads.Wholes(names), wait, func(bundles []*batch.Bundle, got []bool) {
		s.Mend(l, bundles, func(err error) { done(got, err) })
	})
}

func (s *folder) File(_ loop.Loop, c payloads.Chapter, t chapter.Table, done func(held []bool)) {
	var held []bool
	s.onDisk(func() (err error) {
		held, err = s.Store.File(c, t)
		return err
	}, func(error) { done(held) })
}
