package repair

import (
	"math"
	"time"
)

const (
	// Downloads run side by side in a window. It grows for as long as they take at most
	// queueTarget longer than the quickest, and so follows the links and the disk.
	minWindow, maxWindow = 4, 64
	queueTarget          = 100 * time.Millisecond
	// While new events are late, each download is followed by a rest that is so many times as long. On a
	// full link, the refill would otherwise put the broker behind again, and so make the next gap.
	restFactor = 7
	// No rest, and no wait for new blocks to get their bundles, is longer than this, so that gaps always close.
	maxYield = 5 * time.Second
)

// stream starts downloads for as long as there are more, and calls done once all have ended.
// None may end before start has returned.
func (k *keeper) stream(more func() bool, start func(ended func()), done func()) {
	l, open, quickest := k.cfg.Loop, 0, time.Duration(math.MaxInt64)
	var fill func()
	fill = func() {
		for open < minWindow+k.window && more() {
			open++
			since := l.Now()
			start(func() {
				took := l.Now().Sub(since)
				quickest = min(quickest, took)
				switch {
				case k.cfg.Delayed() || k.trailing():
					k.window = 0
				case took > quickest+queueTarget:
					k.window = max(k.window-1, 0)
				case open >= minWindow+k.window:
					k.window = min(k.window+1, maxWindow-minWindow)
				}
				k.giveWay(took, func() {
					open--
					fill()
				})
			})
		}
		if open == 0 {
			done()
		}
	}
	fill()
}

func (k *keeper) trailing() bool { return k.cfg.Trailing != nil && k.cfg.Trailing() }

// giveWay follows work that took some time, and calls next once new events have had their turn.
func (k *keeper) giveWay(took time.Duration, next func()) {
	l := k.cfg.Loop
	var rest time.Duration
	if k.cfg.Delayed() {
		rest = min(restFactor*took, maxYield)
	}
	deadline := l.Now().Add(maxYield)
	var look func()
	look = func() {
		if k.trailing() && l.Now().Before(deadline) {
			l.After(keepPeriod, look)
		} else {
			next()
		}
	}
	l.After(rest, look)
}
