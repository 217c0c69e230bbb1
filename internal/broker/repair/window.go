package repair

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/host/fair"
)

const (
	// Downloads run side by side in a window, which follows the links and the disk. The most is for each store.
	minWindow, maxWindow = 4, 64
	// It shrinks while they queue for longer than a target, and grows below half of that. The target
	// leaves time for one more on each link, within these bounds.
	minQueueing, maxQueueing = 100 * time.Millisecond, 500 * time.Millisecond
	// While new events are late, each download is followed by a rest that is so many times as long. On a
	// full link, the refill would otherwise put the broker behind again, and so make the next gap.
	restFactor = 7
	// No rest, and no wait for new blocks to get their bundles, is longer than this, so that gaps always close.
	maxYield = 5 * time.Second
)

// window is the downloads of all streams, of which the oldest goes first, unless a group waits for another.
type window struct {
	extra, open int // how many may be under way beyond minWindow, and how many are
	quickest    time.Duration
	size        int       // of the downloads that it is the quickest of
	streams     []*stream // that may have more to start

	pace    fair.Pace
	due     time.Time // when the pace allows the next
	waiting bool      // for that
}

type stream struct {
	height uint64 // of its chapter, or 0
	more   func() bool
	start  func(ended func()) (bytes int)
	done   func()
	open   int
}

// stream starts downloads for as long as there are more, and calls done once all have ended.
// None may end before start has returned.
func (k *keeper) stream(height uint64, more func() bool, start func(ended func()) (bytes int), done func()) {
	k.window.streams = append(k.window.streams, &stream{height: height, more: more, start: start, done: done})
	k.fillWindow()
}

// streamFirst is stream for an index, without which the bundles of the next chapter cannot follow these.
func (k *keeper) streamFirst(height uint64, more func() bool, start func(ended func()) (bytes int), done func()) {
	k.window.streams = slices.Insert(k.window.streams, 0, &stream{height: height, more: more, start: start, done: done})
	k.fillWindow()
}

func (k *keeper) fillWindow() {
	for w := &k.window; len(w.streams) > 0; {
		i := max(k.firstAwaited(), 0)
		if s := w.streams[i]; !s.more() {
			if w.streams = slices.Delete(w.streams, i, i+1); s.open == 0 {
				s.done()
			}
		} else if w.open >= minWindow+w.extra {
			return
		} else if k.awaits(s.height) {
			k.startDownload(s)
		} else if w.waiting {
			return
		} else if wait := w.due.Sub(k.cfg.Loop.Now()); wait > 0 {
			w.waiting = true
			k.cfg.Loop.After(wait, func() {
				w.waiting = false
				k.fillWindow()
			})
		} else {
			k.startDownload(s)
		}
	}
}

// firstAwaited returns the place of the stream of the oldest chapter that a group waits for, or -1.
func (k *keeper) firstAwaited() int {
	first, streams := -1, k.window.streams
	for i, s := range streams {
		if k.awaits(s.height) && (first < 0 || s.height < streams[first].height) {
			first = i
		}
	}
	return first
}

func (k *keeper) startDownload(s *stream) {
	l, w := k.cfg.Loop, &k.window
	if w.open == 0 {
		w.quickest, w.size = maxTimeout, 0
	}
	w.open, s.open = w.open+1, s.open+1
	since, ahead := l.Now(), time.Duration(w.open)
	var bytes int
	bytes = s.start(func() {
		took := l.Now().Sub(since)
		if bytes > 2*w.size || 2*bytes >= w.size && took < w.quickest { // a small one is no measure for the rest
			w.quickest, w.size = took, max(w.size, bytes)
		}
		target := min(max(w.quickest*3/2, minQueueing), maxQueueing)
		switch {
		case k.cfg.Delayed() && !k.awaits(s.height) || k.trailing():
			w.extra = 0
		case took > minTimeout: // or a narrow link would outlast all patience
			w.extra = max(w.extra-1, 0)
		case took > w.quickest+target:
			// All that queued together are late together, so stop at the window that would have been on time.
			fits := int(ahead*(w.quickest+target)/took) - minWindow
			w.extra = max(w.extra-1, min(w.extra, fits), 0)
		case w.open >= minWindow+w.extra && took <= w.quickest+target/2:
			w.extra = min(w.extra+1, maxWindow*max(len(k.stores.Conditions()), 1)-minWindow)
		}
		k.giveWay(took, func() bool { return k.awaits(s.height) || k.firstAwaited() >= 0 }, func() {
			if w.open, s.open = w.open-1, s.open-1; s.open == 0 && !slices.Contains(w.streams, s) {
				s.done()
			}
			k.fillWindow()
		})
	})
	if k.awaits(s.height) {
		return
	}
	// Evenly, since a burst would queue on the links ahead of new events.
	takes := time.Duration(float64(bytes) / w.pace.Rate(since, bytes) * float64(time.Second))
	w.due = since.Add(takes - min(since.Sub(w.due), takes))
}

func (k *keeper) trailing() bool { return k.cfg.Trailing != nil && k.cfg.Trailing() }

// giveWay follows work that took some time, and calls next once new events have had their turn. The rest ends
// once a group waits. The wait for new blocks does not, since a broker that trails soon jumps, and makes another gap.
func (k *keeper) giveWay(took time.Duration, awaited func() bool, next func()) {
	l := k.cfg.Loop
	rested, deadline := l.Now(), l.Now().Add(maxYield)
	if k.cfg.Delayed() && !awaited() {
		rested = rested.Add(min(restFactor*took, maxYield))
	}
	var look func()
	look = func() {
		if left := rested.Sub(l.Now()); left > 0 && !awaited() {
			l.After(min(left, keepPeriod), look)
		} else if k.trailing() && l.Now().Before(deadline) {
			l.After(keepPeriod, look)
		} else {
			next()
		}
	}
	l.After(0, look)
}
