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
	// calmAfter is how long timely answers take to halve a raised patience.
	calmAfter = 5 * time.Second
)

// watch tells a bad relay from a stalled cluster. When a batch is late it sends a
// request straight to the brokers. Only if that is executed, and the relay still makes
// no headway, is the relay left: so a leader change causes no resending. Each move
// doubles the patience, so a full cluster causes little.
type watch struct {
	p        *Producer
	leave    func()
	patience time.Duration
	changed  time.Time // when patience last did
	since    time.Time // when this relay was dialled
	stop     func()    // ends the wait or ping in progress
	armed    bool
}

func newWatch(p *Producer, leave func()) *watch {
	return &watch{p: p, leave: leave, patience: minPatience, stop: func() {}}
}

// restart gives a new relay its full time.
func (w *watch) restart() {
	w.stop()
	w.since, w.armed = w.p.loop.Now(), false
	w.arm()
}

// age is how long the oldest batch has waited on this relay.
func (w *watch) age(b *Batch) time.Duration {
	now := w.p.loop.Now()
	return min(now.Sub(b.sentAt), now.Sub(w.since))
}

func (w *watch) after(d time.Duration, f func()) { w.stop = w.p.loop.After(d, f).Stop }

func (w *watch) arm() {
	if w.armed || len(w.p.inFlight) == 0 {
		return
	}
	w.armed = true
	if wait := w.patience - w.age(w.p.inFlight[0]); wait > 0 {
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
		w.after(min(max(minGrace, 2*took, w.patience/2), maxPatience), func() { w.judge(started) })
	})
}

// judge leaves the relay if a batch that was late before the ping is unanswered still.
func (w *watch) judge(pinged time.Time) {
	if len(w.p.inFlight) == 0 || w.p.inFlight[0].sentAt.After(pinged.Add(-w.patience/2)) {
		w.rearm()
		return
	}
	w.patience, w.changed = min(2*w.patience, maxPatience), w.p.loop.Now()
	w.leave()
}

func (w *watch) answered(b *Batch) {
	now := w.p.loop.Now()
	if w.age(b) > w.patience/2 {
		w.changed = now
	} else if now.Sub(w.changed) > calmAfter {
		w.patience, w.changed = max(w.patience/2, minPatience), now
	}
}
