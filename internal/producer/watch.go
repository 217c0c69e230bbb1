package producer

import (
	"errors"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/wire"
)

const (
	minPatience  = 100 * time.Millisecond
	maxPatience  = 5 * time.Second
	minGrace     = 50 * time.Millisecond
	pingDeadline = 5 * time.Second
)

// watch tells a bad relay from a stalled or full cluster. When a relay has been silent
// for longer than its batches usually take, the watch sends a request straight to the
// brokers. Only if that is executed, and the relay is silent still, is the relay left.
// So a leader change causes no resending, and neither does a cluster that is merely slow.
type watch struct {
	p       *Producer
	leave   func()
	typical time.Duration // from sending a batch to its result
	heard   time.Time     // when the relay last answered, or was dialled
	allowed time.Duration // the silence that the relay has asked for
	stop    func()        // ends the wait or ping in progress
	armed   bool
}

func newWatch(p *Producer, leave func()) *watch { return &watch{p: p, leave: leave, stop: func() {}} }

// restart gives a new relay its full time.
func (w *watch) restart() {
	w.stop()
	w.heard, w.allowed, w.armed = w.p.loop.Now(), 0, false
	w.arm()
}

func (w *watch) answered(b *Batch) {
	w.heard = w.p.loop.Now()
	w.typical += (w.heard.Sub(b.sentAt) - w.typical) / 8
}

func (w *watch) patience() time.Duration {
	return min(max(2*w.typical, w.allowed, minPatience), maxPatience)
}

// allow takes word from the member's own relay, the only one that may ask for time. A slow
// pace means thousands of producers, who would otherwise all ping at once.
func (w *watch) allow(pace time.Duration, wait bool) {
	w.allowed = 3 * pace
	if wait {
		w.heard = w.p.loop.Now()
	}
}

// overdue is how far the oldest batch has waited past twice the usual time. Less
// means nothing, since a relay sends several results together.
func (w *watch) overdue() time.Duration {
	if len(w.p.inFlight) == 0 {
		return 0
	}
	return w.p.loop.Now().Sub(w.p.inFlight[0].sentAt) - 2*w.typical
}

// silence is how long the relay has owed an answer and given none.
func (w *watch) silence() time.Duration {
	if len(w.p.inFlight) == 0 {
		return 0
	}
	now := w.p.loop.Now()
	return min(now.Sub(w.p.inFlight[0].sentAt), now.Sub(w.heard))
}

func (w *watch) after(d time.Duration, f func()) { w.stop = w.p.loop.After(d, f).Stop }

func (w *watch) arm() {
	if w.armed || len(w.p.inFlight) == 0 {
		return
	}
	w.armed = true
	if wait := w.patience() - w.silence(); wait > 0 {
		w.after(wait, w.rearm)
	} else {
		w.ping()
	}
}

func (w *watch) rearm() {
	w.armed = false
	w.arm()
}

func (w *watch) ping() {
	started := w.p.loop.Now()
	request := &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}
	w.stop = w.p.cfg.Client.Submit(request, pingDeadline, func(_ *wire.Result, err error) {
		if errors.Is(err, client.ErrUnknown) {
			w.after(minGrace, w.rearm)
			return
		}
		// A batch takes about one more trip than a request, and more behind a backlog.
		took := w.p.loop.Now().Sub(started)
		w.after(min(max(minGrace, 2*took), maxPatience), func() { w.judge(started) })
	})
}

func (w *watch) judge(pinged time.Time) {
	if w.silence() < w.p.loop.Now().Sub(pinged) {
		w.rearm()
		return
	}
	// If no relay can answer, as when disks are full, each is given longer than the last.
	w.typical = w.patience()
	w.leave()
}
