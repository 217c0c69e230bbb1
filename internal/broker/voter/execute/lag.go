package execute

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	lagPeriod = 250 * time.Millisecond
	// patience is how long execution may take to reach a checkpoint that peers have written.
	patience = 2 * time.Second
)

// lag notices when to take a checkpoint is better than to execute up to it. A jump saves no bytes, and leaves
// a hole. So a broker that is getting on jumps only if consumers can do without it: n-f peers are past the checkpoint.
type lag struct {
	cfg    *Config
	theirs []uint64 // each peer's latest checkpoint
	whole  []uint64 // and its latest that lacked no chapter
	wiped  bool     // at the start
	target uint64
	due    time.Time
	height uint64    // executed, at the last check
	moved  time.Time // when that last rose
}

func newLag(cfg *Config, wiped bool) *lag {
	return &lag{cfg: cfg, theirs: make([]uint64, identity.MaxSeats), whole: make([]uint64, identity.MaxSeats), wiped: wiped}
}

func (l *lag) note(r *control.Report) {
	if l.theirs[r.Broker()] = r.Body.GetCheckpoint(); !r.Body.GetLacksChapters() {
		l.whole[r.Broker()] = r.Body.GetCheckpoint()
	}
}

func (l *lag) check(executed uint64) {
	now := l.cfg.Loop.Now()
	if executed >= l.target {
		// An honest peer has reached this height.
		l.target = quorum.Reached(l.cfg.Trust.Cluster().Witnesses(), l.theirs)
		l.due = now.Add(patience)
	}
	if executed != l.height {
		l.height, l.moved = executed, now
	}
	empty := l.wiped && l.cfg.Store.Latest().Height == 0
	needed := quorum.Reached(l.cfg.Trust.Cluster().Quorum(), l.wholeAbove(executed)) < l.target && now.Sub(l.moved) < patience
	if executed < l.target && (empty || now.After(l.due) && !needed) {
		l.cfg.Behind(executed + 1)
	}
}

// wholeAbove leaves out the peers that have those chapters without their events, as for a while after a jump.
func (l *lag) wholeAbove(height uint64) []uint64 {
	whole := slices.Clone(l.whole)
	for peer := range whole {
		if l.cfg.HoleAt != nil && l.cfg.HoleAt(wire.Seat(peer)) > height {
			whole[peer] = 0
		}
	}
	return whole
}
