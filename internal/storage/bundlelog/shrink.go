package bundlelog

import "github.com/tallyway/tallylog/internal/host/disk"

const (
	// The rate of writing is taken over paceTends calls of Tend, and no segment needs to last
	// for longer than paceWindows of those.
	paceTends   = 100
	paceWindows = 6
)

// pace measures the rate of writing. It belongs to whoever holds Log.placing.
type pace struct {
	tends    int
	written  int64 // in this window
	enough   int64 // size of a segment, by the last window
	measured bool
}

// Tend makes the next segment ready, so that Append need not. After a burst it gives up the
// large segments that the burst called for, which a slow load would take days to fill.
func (l *Log) Tend() error {
	if err := l.carryForward(); err != nil {
		return err
	}
	wasteful, known := l.releaseWasteful()
	if !known {
		return l.series.Tend()
	}
	shed, err := l.series.ShedAbove(wasteful)
	if err == nil {
		err = l.series.Tend()
	}
	if err != nil || shed {
		return err
	}
	return l.leaveActive(wasteful)
}

// releaseWasteful returns the size above which a segment is too large, once the rate is known.
func (l *Log) releaseWasteful() (wasteful int64, known bool) {
	l.placing.Lock()
	defer l.placing.Unlock()
	p := &l.pace
	if p.tends++; p.tends == paceTends {
		*p = pace{enough: paceWindows * p.written, measured: true}
	}
	if !p.measured {
		return 0, false
	}
	wasteful = l.series.SlowTo(max(p.enough, paceWindows*p.written))
	l.series.ReleaseReady(wasteful)
	return wasteful, true
}

// leaveActive moves on from a segment that is too large. Its unused end stays on the disk
// until its bundles expire, so only the oldest is left: one at most is ever wasted.
func (l *Log) leaveActive(wasteful int64) error {
	l.placing.Lock()
	defer l.placing.Unlock()
	if l.active.Size <= wasteful || !l.series.IsOldest(l.active.Number) {
		return nil
	}
	if err := l.advance(0); !disk.IsFull(err) {
		return err
	}
	return nil
}
