// Package stall lets a process tell that its machine keeps stopping it, as a crowded host or a
// quota does. That needs no traffic, so it also shows when a process that was left is well again.
package stall

import (
	"time"

	"github.com/tallyway/tallylog/internal/host/loop"
)

// Slowness is how slow a server finds itself, on a scale that has no unit.
type Slowness uint32

// Slow is the least for which a server is left, and Well the most for which it is chosen instead.
// So nothing moves when all servers are about as slow.
const (
	Slow Slowness = 100
	Well Slowness = 40
)

// Busy is what a relay says that works, but wants no more producers.
const Busy = Well + 1

const (
	// Timers are set at random, so that no rhythm of stalls can miss them.
	meanProbe = 50 * time.Millisecond
	// A shorter stall does not count, and a longer one counts for no more. So it takes three to be slow.
	shortest, longest = 20 * time.Millisecond, 100 * time.Millisecond
	slowAt, mostLost  = 2 * longest, 3 * longest
	// One part in forgiven of all time may be lost.
	forgiven = 40
	// Strain goes by the last strainProbes, each of which counts for at most longestLag. It is Slow at a mean of slowLag,
	// from which stores on crowded hosts were seen to hold their members up. An idle process shows half of that.
	strainProbes, longestLag, slowLag = 30, 40 * time.Millisecond, 1200 * time.Microsecond
)

// Meter adds up how late a loop's timers have been. It belongs to that loop.
type Meter struct {
	loop loop.Loop
	lost time.Duration
	lag  time.Duration
}

// Watch starts a meter, which runs for as long as the loop does.
func Watch(l loop.Loop) *Meter {
	m := &Meter{loop: l}
	m.probe()
	return m
}

func (m *Meter) probe() {
	set, wait := m.loop.Now(), meanProbe/2+time.Duration(m.loop.Rand().Int64N(int64(meanProbe)))
	m.loop.After(wait, func() {
		late := m.loop.Now().Sub(set) - wait
		if m.lag += (min(max(late, 0), longestLag) - m.lag) / strainProbes; late >= shortest {
			m.lost += min(late, longest)
		}
		m.lost = min(max(m.lost-wait/forgiven, 0), mostLost)
		m.probe()
	})
}

// Slowness falls to Well within ten seconds of the last stall.
func (m *Meter) Slowness() Slowness { return Slowness(time.Duration(Slow) * m.lost / slowAt) }

// Strain is for a server whose load can be cut by degrees. It also counts short waits for a processor, goes
// on rising with them, and follows a change of load within a second or two.
func (m *Meter) Strain() Slowness { return Slowness(time.Duration(Slow) * m.lag / slowLag) }
