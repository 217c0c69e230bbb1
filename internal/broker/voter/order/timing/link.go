// Package timing judges a leader by the delays that a broker measures itself. It says how long to wait,
// when to complain, and when a leader should resign. It has no loop, clock or connection: the caller
// tells it of pings, blocks and terms, and acts on what it returns. Times are those of a clock that
// stands still while the broker is paused.
package timing

import (
	"slices"
	"time"
)

const (
	// TickPeriod is that of all timeouts, while there is anything to wait for.
	TickPeriod = 25 * time.Millisecond
	// BeatPeriod is that of pings.
	BeatPeriod = 100 * time.Millisecond
	// MaxDelay caps a measured round trip or sync.
	MaxDelay = 2 * time.Second
)

// explained is the longest that an honest leader needs to get something decided:
// it hears of it, ends the height in hand, and runs another. A height is three
// messages and three syncs.
func explained(roundTrip, sync time.Duration) time.Duration {
	return 4*min(max(roundTrip, 0), MaxDelay) + 6*min(max(sync, 0), MaxDelay)
}

// Link is what the last second's pings of one link explain. Pings wait in the same
// queues and loops as votes, so they feel a starved machine as well as distance.
type Link struct {
	samples   []sample
	answered  time.Duration // when the last answered ping was sent
	roundTrip time.Duration // of that ping
	quickest  time.Duration // of all the link's round trips
	// The latest ping was sent at pinged, and one that went after every earlier one was answered at resumed.
	pinged, resumed time.Duration
	gauge           gauge
}

type sample struct{ at, roundTrip, explained time.Duration }

// NewLink is for a connection that has just opened.
func NewLink(now time.Duration) Link { return Link{answered: now} }

// Pinged takes the nonce of a plain ping, which is its time.
func (l *Link) Pinged(sent time.Duration) {
	if l.answered >= l.pinged {
		l.resumed = sent
	}
	l.pinged = sent
}

// Answered takes a pong, with the time that the peer says a vote takes there.
func (l *Link) Answered(now, sent, sync time.Duration) {
	if l.gauge.answer(now, sent) {
		return
	}
	l.answered = min(max(l.answered, sent), now)
	l.roundTrip = now - l.answered
	if len(l.samples) == 0 || l.roundTrip < l.quickest {
		l.quickest = l.roundTrip
	}
	l.samples = append(l.samples, sample{now, l.roundTrip, explained(now-sent, sync)})
	for len(l.samples) > int(time.Second/BeatPeriod) || now-l.samples[0].at > time.Second {
		l.samples = slices.Delete(l.samples, 0, 1)
	}
}

// RoundTrip is that of the last answered ping.
func (l *Link) RoundTrip() time.Duration { return l.roundTrip }

// Quickest is the least of all its round trips.
func (l *Link) Quickest() time.Duration { return l.quickest }

func (l *Link) typical(time.Duration) time.Duration {
	return l.mean(func(s sample) time.Duration { return s.explained })
}

func (l *Link) typicalTrip(time.Duration) time.Duration {
	return l.mean(func(s sample) time.Duration { return s.roundTrip })
}

func (l *Link) mean(of func(sample) time.Duration) time.Duration {
	var sum time.Duration
	for _, s := range l.samples {
		sum += of(s)
	}
	return sum / time.Duration(len(l.samples))
}

// least is the shortest round trip among the samples.
func (l *Link) least() time.Duration {
	least := l.roundTrip
	for _, s := range l.samples {
		least = min(least, s.roundTrip)
	}
	return least
}

// worst counts a ping that is still unanswered too.
func (l *Link) worst(now time.Duration) time.Duration {
	var worst time.Duration
	if l.answered < l.pinged {
		worst = explained(now-max(l.answered+BeatPeriod, l.resumed), 0)
	}
	for _, s := range l.samples {
		worst = max(worst, s.explained)
	}
	return worst
}
