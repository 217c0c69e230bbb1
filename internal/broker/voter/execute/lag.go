package execute

import (
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
)

const (
	lagPeriod = 250 * time.Millisecond
	// patience is how long execution may take to reach a checkpoint that peers have written.
	patience = 2 * time.Second
)

// lag notices when to take a checkpoint is quicker than to execute up to it.
type lag struct {
	cfg    *Config
	theirs []uint64 // each peer's latest checkpoint
	wiped  bool     // at the start
	target uint64
	due    time.Time
}

func newLag(cfg *Config) *lag {
	return &lag{cfg: cfg, theirs: make([]uint64, identity.MaxSeats), wiped: cfg.Store.Votes.MustRejoin()}
}

func (l *lag) note(r *control.Report) { l.theirs[r.Broker()] = r.Body.GetCheckpoint() }

func (l *lag) check() {
	executed, now := l.cfg.Machine.Height(), l.cfg.Loop.Now()
	if executed >= l.target {
		// An honest peer has reached this height.
		l.target = quorum.Reached(l.cfg.Trust.Cluster().Witnesses(), l.theirs)
		l.due = now.Add(patience)
	}
	empty := l.wiped && l.cfg.Store.Latest().Height == 0
	if executed < l.target && (empty || now.After(l.due)) {
		l.cfg.Behind(executed + 1)
	}
}
