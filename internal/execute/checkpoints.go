package execute

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/store"
)

const (
	// blocksKept is how many blocks below a stable checkpoint stay while there is room,
	// so that a broker that lags a little needs no checkpoint.
	blocksKept = 2048
	// maxUnwritten bounds the chapters that wait in memory.
	maxUnwritten = 3
)

// job puts one checkpoint on disk.
type job struct {
	after uint64       // the height of the last block that must be synced first
	write func() error // blocks
	done  func()
}

// checkpoints writes checkpoints one at a time, and frees what a stable one covers.
type checkpoints struct {
	cfg       *Config
	hashes    *comparison
	unwritten []job
	written   func()
	stalled   bool // for want of space
}

func startCheckpoints(cfg *Config, written func()) *checkpoints {
	cs := &checkpoints{cfg: cfg, written: written, hashes: newComparison("checkpoint", cfg.Trust.Cluster(), cfg.Notary.Broker)}
	_ = cs.noteLatest() // no peer has been heard, so none can differ
	cs.tend()
	cs.extract()
	return cs
}

func (cs *checkpoints) noteLatest() error {
	latest := cs.cfg.Store.Latest()
	cs.cfg.Checkpointed(latest)
	return cs.hashes.own(latest.Height, latest.Hash[:])
}

func (cs *checkpoints) backedUp() bool { return len(cs.unwritten) >= maxUnwritten }

// take queues a checkpoint of the block just executed.
func (cs *checkpoints) take() {
	snapshot, chapter := cs.cfg.Machine.Snapshot(), cs.cfg.Store.History.Cut()
	cs.add(job{chapter.Height, func() error {
		_, err := cs.cfg.Store.WriteCheckpoint(chapter, snapshot.Encode())
		return err
	}, func() {}})
}

// install waits for no block, so that a jump can free a vote log that is full.
func (cs *checkpoints) install(snapshot *store.Snapshot, done func()) {
	cs.add(job{0, func() error { return cs.cfg.Store.Install(snapshot) }, done})
}

func (cs *checkpoints) add(j job) {
	if cs.unwritten = append(cs.unwritten, j); len(cs.unwritten) == 1 {
		cs.write()
	}
}

func (cs *checkpoints) write() {
	l, j := cs.cfg.Loop, cs.unwritten[0]
	var err error
	cs.cfg.Flush(j.after, func() {
		l.Post(func() { l.Go(func() { err = j.write() }, func() { cs.finish(j, err) }) })
	})
}

func (cs *checkpoints) finish(j job, err error) {
	full := errors.Is(err, store.ErrFull)
	if full && !cs.stalled {
		cs.cfg.Log.Error("the disk has no room for a checkpoint; free some space")
	}
	cs.stalled = full
	if full {
		cs.cfg.Loop.After(10*store.TendPeriod, cs.write)
		return
	}
	if err != nil {
		cs.cfg.Fatal(fmt.Errorf("writing a checkpoint: %w", err))
		return
	}
	if err := cs.noteLatest(); err != nil {
		cs.cfg.Fatal(err)
		return
	}
	if cs.unwritten = slices.Delete(cs.unwritten, 0, 1); len(cs.unwritten) > 0 {
		cs.write()
	}
	j.done()
	cs.written()
}

// tend prepares the next files and removes old ones, for as long as the broker runs.
func (cs *checkpoints) tend() {
	st, stable := cs.cfg.Store, cs.hashes.stable()
	kept := uint64(blocksKept)
	if !st.MayKeepOldBlocks() {
		kept = 0
	}
	cs.cfg.Stable(stable - min(stable, kept))
	var err error
	cs.cfg.Loop.Go(func() {
		err = errors.Join(st.Trim(st.History.Floor(), stable), st.Tend())
	}, func() {
		if err != nil {
			cs.cfg.Fatal(fmt.Errorf("tending the data folder: %w", err))
			return
		}
		cs.cfg.Loop.After(store.TendPeriod, cs.tend)
	})
}

// extract copies out of old chapters what some topics still keep, for as long as the broker
// runs. One chapter can take seconds, so it does not share a turn with tend.
func (cs *checkpoints) extract() {
	var more bool
	var err error
	cs.cfg.Loop.Go(func() { more, err = cs.cfg.Store.Extract() }, func() {
		switch {
		case err != nil:
			cs.cfg.Fatal(fmt.Errorf("keeping a topic's part of a chapter: %w", err))
		case more:
			cs.extract()
		default:
			cs.cfg.Loop.After(store.TendPeriod, cs.extract)
		}
	})
}
