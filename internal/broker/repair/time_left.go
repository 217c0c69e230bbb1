package repair

import (
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/measure"
)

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
