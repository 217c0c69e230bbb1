// Package backup takes or freshens a backup of a running cluster, as a follower that never votes.
//
// Each round takes the newest checkpoint, the blocks after it, their bundles, and then the history
// below it. Retention does not wait, so a round may end with a gap that no broker can fill. The next
// round's checkpoint no longer keeps that, and has only what was appended meanwhile to fetch.
//
// The folder only gains until the manifest is written, so the process may be killed at any moment.
package backup

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

const (
	tickEvery = 200 * time.Millisecond
	// saveEvery bounds what the next run must read again, if this one is killed.
	saveEvery = 10 * time.Second
	// minRounds must gain nothing before a run gives up, however long each takes.
	minRounds = 3
	// checkStep is the bytes that are read back between two looks at the progress.
	checkStep = 64 << 20
)

// Errors that end a run, beside those of the client and of datadir.
var (
	// ErrDenied is for a certificate that may not read everything.
	ErrDenied = errors.New("a backup holds every topic")
	// ErrStalled means that Patience passed, and the backup came no nearer to its end.
	ErrStalled = errors.New("the backup cannot be finished")
)

// Config is one run. Its callbacks run on the client's loop.
type Config struct {
	Client  *client.Client
	Genesis *identity.Cluster
	Disk    disk.FS
	// Patience is how long the cluster may take to answer, and the run may gain nothing.
	Patience time.Duration
	// Progress, if set, is called several times a second.
	Progress func(Progress)
	// Done is called once. The caller then stops the loop.
	Done func(Result, error)
}

// Progress is how far a run has come.
type Progress struct {
	// Checking is set once nothing is missing, and all is read back from the disk.
	Checking bool
	// Done of Total blocks are fetched, or checked. The total grows if a round must be repeated.
	Done, Total uint64
	Fetched     int64 // bytes of history
}

// Result is a finished backup.
type Result struct {
	// Height and Time are those of the last block. Previous is the height before this run, or 0.
	Height, Previous, Checkpoint uint64
	Time                         time.Time
	Fetched                      int64 // bytes of history
	// Mended says that files of the folder were damaged or missing, and were fetched again.
	Mended bool
}

type run struct {
	Config
	loop     loop.Loop
	folder   *datadir.Backup
	follower *repair.Follower
	result   Result
	target   uint64 // a block that was decided after the run began
	checking bool
	checked  bool
	over     bool

	// Bytes would be no sign of a gain, since new events keep coming whether or not a gap will ever close.
	least     uint64 // of the blocks that were missing at the end of a round, or 0
	gainedAt  time.Time
	fruitless int // rounds since
}

// Start blocks while it opens the folder. Call it on the client's loop.
func Start(cfg Config) {
	r := &run{Config: cfg, loop: cfg.Client.Loop}
	err := denied(pull.CertificateDenial(cfg.Client.Trust.Cluster(), cfg.Client.Credential.Peer))
	if err == nil {
		r.folder, err = datadir.OpenBackup(cfg.Disk, cfg.Genesis.ID)
	}
	if err == nil {
		r.result.Mended, err = r.folder.LooksDamaged()
	}
	if err != nil {
		r.loop.Post(func() { r.end(err) })
		return
	}
	c := cfg.Client
	r.follower = repair.Follow(repair.FollowerConfig{Loop: r.loop, Network: c.Network, Trust: c.Trust, Store: r.folder.Dir, Fatal: r.end})
	c.WatchWelcome(r.end)
	c.WatchRules(r.end)
	// An ordered request is after every event that has been acknowledged, which no broker's word could show.
	c.Submit(&wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, cfg.Patience, func(result *wire.Result, err error) {
		if err != nil {
			r.end(err)
			return
		}
		r.target, r.gainedAt = result.GetHeight(), r.loop.Now()
		if m := r.folder.Manifest; m != nil {
			if r.result.Previous = m.Height(); !r.keptIn(c.Trust.Cluster().Era()) {
				r.end(errRecovered)
				return
			} else if r.top() >= r.target {
				r.end(fmt.Errorf("%w: it is ahead of the cluster, which is at block %d, %s", datadir.ErrBackup, r.target, keepIt))
				return
			}
		}
		loop.Every(r.loop, tickEvery, r.tick)
		r.keepSaving()
		r.round()
	})
}

const keepIt = "so it may hold events that the cluster no longer has: keep it, and take a new one in another folder"

var errRecovered = fmt.Errorf("%w: the cluster has been recovered since it was taken, %s", datadir.ErrBackup, keepIt)

// top is the highest block of which the folder has anything.
func (r *run) top() uint64 { return max(r.folder.Manifest.Height(), r.folder.Latest().Height) }

// keptIn reports whether an era is sure to have every block that the folder has.
func (r *run) keptIn(era *identity.Era) bool {
	m := r.folder.Manifest
	return datadir.KeptIn(r.Genesis.In(era), &wire.BackupReach{Opening: m.Opening, Term: m.Term, Height: r.top()})
}

// denial is asked for only once brokers have turned the run away, since the cluster file may be old.
func (r *run) denial() error {
	return denied(pull.Denial(r.Client.Trust.Cluster(), r.Client.Credential.Peer))
}

func denied(why error) error {
	if why == nil {
		return nil
	}
	return fmt.Errorf("%w, and %w", ErrDenied, why)
}

func (r *run) end(err error) {
	if r.over {
		return
	}
	if r.over = true; r.follower != nil {
		r.result.Fetched = r.follower.Fetched()
	}
	r.Done(r.result, err)
}

// work runs off the loop. Any error ends the run.
func (r *run) work(do func() error, then func()) {
	var err error
	r.loop.Go(func() { err = do() }, func() {
		if err != nil {
			r.end(err)
		} else if !r.over {
			then()
		}
	})
}

func (r *run) round() {
	r.follower.Checkpoint(func(newer *datadir.Snapshot) {
		var t *tail
		r.work(func() (err error) {
			t, err = r.newTail(newer)
			return err
		}, func() { r.follow(t, func() { r.begin(t, newer) }) })
	})
}

// again follows a round that could not get something.
func (r *run) again(lacks string, err error) {
	switch r.fruitless++; {
	case errors.Is(err, datadir.ErrFull):
		r.end(err)
	case r.fruitless > minRounds && r.denial() != nil:
		r.end(r.denial())
	case r.fruitless > minRounds && r.loop.Now().Sub(r.gainedAt) > r.Patience:
		r.end(r.stalled(lacks))
	case !r.over:
		r.loop.After(tickEvery, r.round)
	}
}

func (r *run) gained(missing uint64) { r.least, r.gainedAt, r.fruitless = missing, r.loop.Now(), 0 }

// begin is the first step that stores anything. The tail's bundles come first, since brokers find only recent ones by their refs.
func (r *run) begin(t *tail, newer *datadir.Snapshot) {
	era := t.ordering.Cluster().Era()
	if m := r.folder.Manifest; m != nil && (!r.keptIn(era) || len(m.Opening) == 0 && agree.Supersedes(t.Term, m.Term)) {
		r.end(errRecovered)
		return
	}
	t.Opening, t.Chain, t.Lost = era.Opening, r.Client.Trust.Chain().Links(), t.ordering.Cluster().Lost()
	r.folder.History.Follow(t.Lost)
	var lacking []batch.Ref
	r.work(func() (err error) {
		if err = r.folder.Begin(t.Opening, t.Term); err == nil && newer != nil {
			err = r.folder.Install(newer)
		}
		if err == nil {
			lacking, err = r.folder.Unreadable(t.Bundles)
		}
		return err
	}, func() {
		r.follower.Bundles(lacking, func(err error) {
			if err != nil {
				r.again(fmt.Sprintf("the bundles of blocks %d to %d", t.Checkpoint+1, t.Height()), err)
			} else {
				r.fill(t)
			}
		})
	})
}

func (r *run) fill(t *tail) {
	r.checking = false
	r.follower.Fill(func(err error) {
		switch missing := r.folder.Usage().MissingBlocks; {
		case err != nil:
			if r.least == 0 || missing < r.least {
				r.gained(missing)
			}
			r.again(fmt.Sprintf("the history of %d blocks", missing), err)
		case r.checked:
			r.finish(t)
		default:
			r.check(t)
		}
	})
}

// check reads everything back once. Damage becomes a gap.
func (r *run) check(t *tail) {
	r.checking = true
	var passed bool
	r.work(func() (err error) {
		passed, err = r.folder.Scrub(checkStep)
		return err
	}, func() {
		if r.checked = passed; !passed {
			r.check(t)
			return
		}
		r.result.Mended = r.result.Mended || r.folder.Usage().MissingBlocks > 0
		r.gained(0)
		r.fill(t)
	})
}

func (r *run) finish(t *tail) {
	r.work(func() error { return r.folder.Finish(&t.Manifest) }, func() {
		r.result.Height, r.result.Checkpoint, r.result.Time = t.Height(), t.Checkpoint, time.Unix(0, t.Time)
		r.end(nil)
	})
}

func (r *run) keepSaving() {
	r.loop.After(saveEvery, func() {
		if r.over {
			return
		}
		var err error
		r.loop.Go(func() { err = r.folder.Save() }, func() {
			if err != nil {
				r.end(err)
			} else {
				r.keepSaving()
			}
		})
	})
}

func (r *run) tick() {
	p, usage, floor := Progress{Checking: r.checking, Fetched: r.follower.Fetched()}, r.folder.Usage(), r.folder.History.Floor()
	p.Total = max(r.folder.Latest().Height, floor) - floor
	if p.Done = p.Total - min(usage.MissingBlocks, p.Total); p.Checking {
		p.Done = min(max(usage.Scrubbed, floor)-floor, p.Total)
	}
	if r.Progress != nil && !r.over {
		r.Progress(p)
	}
}

func (r *run) stalled(lacks string) error {
	if reached, needed := r.follower.Reached(), r.Client.Trust.Cluster().Quorum(); reached < needed {
		return fmt.Errorf("%w: only %d brokers serve it, and it takes %d: the others are out of reach, or run a release without backups", ErrStalled, reached, needed)
	}
	return fmt.Errorf("%w: no broker has supplied %s, which is lost or expires faster than it can be fetched (try tallylog status)", ErrStalled, lacks)
}
