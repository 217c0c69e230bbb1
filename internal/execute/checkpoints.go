package execute

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/state"
	"github.com/tallyway/tallylog/internal/store"
	"github.com/tallyway/tallylog/internal/wire"
)

// blocksKept is how many blocks below a stable checkpoint stay, so that a broker that
// lags a little needs no checkpoint.
const blocksKept = 2048

// checkpoint is one that was taken, and may not be on disk yet.
type checkpoint struct {
	height, floor uint64
	snapshot      *state.Snapshot
	chapter       *store.Chapter
}

// checkpoints writes checkpoints one at a time, and frees what a stable one covers.
type checkpoints struct {
	cfg       *Config
	unwritten []checkpoint
	unstable  []checkpoint
	stable    checkpoint
	trimmed   uint64   // the stable height at the last trim
	heights   []uint64 // of each broker's latest
}

func newCheckpoints(cfg *Config) *checkpoints {
	return &checkpoints{cfg: cfg, heights: make([]uint64, cfg.Trust.Cluster().Size())}
}

func (cs *checkpoints) take(outcome *state.Outcome) {
	cs.unwritten = append(cs.unwritten, checkpoint{
		height: outcome.Height, floor: outcome.Floor,
		snapshot: cs.cfg.Machine.Snapshot(), chapter: cs.cfg.Store.History.Cut(),
	})
	if len(cs.unwritten) == 1 {
		cs.write()
	}
}

func (cs *checkpoints) write() {
	c := cs.unwritten[0]
	var err error
	work := func() { _, err = cs.cfg.Store.WriteCheckpoint(c.chapter, c.snapshot.Encode()) }
	done := func() {
		if errors.Is(err, store.ErrFull) {
			cs.cfg.Loop.After(store.TendPeriod, cs.write)
			return
		} else if err != nil {
			cs.cfg.Fatal(fmt.Errorf("writing the checkpoint of height %d: %w", c.height, err))
			return
		}
		cs.unstable = append(cs.unstable, checkpoint{height: c.height, floor: c.floor})
		cs.cfg.Checkpointed(c.height)
		cs.reached(cs.cfg.Notary.Broker, c.height)
		if cs.unwritten = slices.Delete(cs.unwritten, 0, 1); len(cs.unwritten) > 0 {
			cs.write()
		}
	}
	cs.cfg.Flush(func() { cs.cfg.Loop.Post(func() { cs.cfg.Loop.Go(work, done) }) })
}

// reached notes a broker's latest checkpoint.
func (cs *checkpoints) reached(broker wire.MemberID, height uint64) {
	if cs.heights[broker] == height {
		return
	}
	cs.heights[broker] = height
	quorum := slices.Sorted(slices.Values(cs.heights))[len(cs.heights)-cs.cfg.Trust.Cluster().Quorum()]
	for len(cs.unstable) > 0 && cs.unstable[0].height <= quorum {
		c := cs.unstable[0]
		cs.unstable = cs.unstable[1:]
		cs.stable = c
		cs.cfg.Stable(c.height - min(c.height, blocksKept))
	}
}

// tend prepares the next files and removes old ones, for as long as the broker runs.
func (cs *checkpoints) tend() {
	var err error
	stable, trimmed := cs.stable, cs.trimmed
	cs.cfg.Loop.Go(func() {
		if err = cs.cfg.Store.Tend(); err == nil && stable.height > trimmed {
			err = cs.cfg.Store.Trim(stable.floor, stable.height)
		}
	}, func() {
		if err != nil {
			cs.cfg.Fatal(fmt.Errorf("tending the data folder: %w", err))
			return
		}
		cs.trimmed = stable.height
		cs.cfg.Loop.After(store.TendPeriod, cs.tend)
	})
}
