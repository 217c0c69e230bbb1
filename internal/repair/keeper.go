package repair

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/batch"
	"github.com/tallyway/tallylog/internal/control"
	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/store"
)

const (
	// Each period the keeper looks for gaps, and scrubs this many bytes.
	keepPeriod = 100 * time.Millisecond
	scrubStep  = 2 << 20
	// After a pass the scrub rests ten times as long as that took, within these bounds.
	minRest, maxRest = 10 * time.Second, time.Hour
	// Gaps that could not be filled are tried again after a pause that doubles.
	minRetry, maxRetry = 250 * time.Millisecond, 8 * time.Second
)

// keeper fills gaps, newest first, and scrubs when there are none that it can fill.
// It does one thing at a time.
type keeper struct {
	cfg   *Config
	peers []*peer
	// passed holds the streams as of a checkpoint that the broker did not execute up to
	// in this run. Loose bundles behind them are kept for as long as a gap may want them.
	passed *control.Streams

	retry, rest        time.Time
	pause, scrubbedFor time.Duration
}

func startKeeper(cfg *Config, peers []*peer) *keeper {
	k := &keeper{cfg: cfg, peers: peers, passed: &cfg.Streams}
	cfg.Loop.After(keepPeriod, k.round)
	return k
}

// onDisk runs work off the loop, and then says whether it succeeded.
func (k *keeper) onDisk(work func() error, then func(ok bool)) {
	var err error
	k.cfg.Loop.Go(func() { err = work() }, func() {
		if err != nil && !store.IsAbsent(err) && !errors.Is(err, store.ErrFull) {
			k.cfg.Fatal(fmt.Errorf("repairing history: %w", err))
			return
		}
		then(err == nil)
	})
}

func (k *keeper) round() {
	if k.cfg.Loop.Now().Before(k.retry) {
		k.scrub()
		return
	}
	passed := k.passed
	k.fillBelow(math.MaxUint64, func(whole bool) {
		switch {
		case whole:
			k.pause = 0
			k.sweep(passed)
		case k.cfg.Store.IsFull():
			k.pause = 0 // room may come at any moment, and new bundles would soon take it
		default:
			k.pause = loop.Backoff(k.pause, minRetry, maxRetry)
			k.retry = k.cfg.Loop.Now().Add(k.pause)
		}
		k.scrub()
	})
}

// retrySoon ends a long pause, since there is a new peer to ask or a new gap to ask about.
func (k *keeper) retrySoon() {
	if soon := k.cfg.Loop.Now().Add(minRetry); k.retry.After(soon) {
		k.retry = soon
	}
	k.pause = 0
}

// fillBelow tries every gap below a height, and reports whether none was left.
func (k *keeper) fillBelow(height uint64, done func(whole bool)) {
	var gap store.Gap
	var found bool
	k.onDisk(func() (err error) {
		if gap, found, err = k.cfg.Store.NextGap(height); found && k.cfg.Store.IsFull() {
			return store.ErrFull
		}
		return err
	}, func(ok bool) {
		if !ok || !found {
			done(ok && height == math.MaxUint64)
			return
		}
		fill := k.fillBundles
		if gap.Absent {
			fill = k.fillChapter
		}
		fill(gap, func(filled bool) {
			if !filled {
				why := "no peer has supplied it yet"
				if k.cfg.Store.IsLow() {
					why = "the disk has no room for it"
				}
				k.cfg.Log.Warn("part of this broker's history is missing, and "+why, "height", gap.Height)
				height = gap.Height
			}
			k.fillBelow(height, done)
		})
	})
}

// sweep discards the loose bundles that no block will order and no gap wanted.
func (k *keeper) sweep(passed *control.Streams) {
	if passed == nil || passed != k.passed {
		return
	}
	k.passed = nil
	bundles := k.cfg.Store.Bundles
	bundles.Discard(slices.DeleteFunc(bundles.Loose(), func(ref batch.Ref) bool {
		stream, open := passed.Get(ref.Stream)
		return !passed.Closed(ref.Stream) && (!open || ref.Number >= stream.Next)
	})...)
}

func (k *keeper) scrub() {
	l := k.cfg.Loop
	if l.Now().Before(k.rest) {
		l.After(keepPeriod, k.round)
		return
	}
	var finished bool
	k.onDisk(func() (err error) {
		finished, err = k.cfg.Store.Scrub(scrubStep)
		return err
	}, func(bool) {
		k.scrubbedFor += keepPeriod
		if finished {
			k.rest, k.scrubbedFor = l.Now().Add(min(max(10*k.scrubbedFor, minRest), maxRest)), 0
		}
		l.After(keepPeriod, k.round)
	})
}
