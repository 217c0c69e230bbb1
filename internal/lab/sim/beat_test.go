package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// steadyBeat is the length that steadySite calls for at steadyRate.
const steadyBeat, steadyRate = 20 * time.Millisecond, 5000

func steadySite(stores int) site {
	return site{
		characters: slices.Repeat([]character{sound}, 7), stores: stores, relays: 1, lanes: 64, producers: 21, workers: 28, eventBytes: 64,
		roundTrip: 400 * time.Microsecond, pollEvery: time.Millisecond,
	}
}

// The last two members are the ones that try.
func wouldSpoil(member int) bool { return member >= 5 }

// timeHonest returns the blocks of a second, and the mean and p99 of the waits of the first five members' events.
func (l *load) timeHonest() (blocks float64, mean, worst time.Duration) {
	l.phase(steadyRate, 1500*time.Millisecond)
	since := l.Elapsed()
	blocks = l.phase(steadyRate, 3*time.Second).blocks // over one second, like means differ by up to a millisecond
	handled := l.handledFrom(func(member int) bool { return !wouldSpoil(member) }, since)
	for _, h := range handled {
		mean += h.delay
	}
	return blocks, mean / time.Duration(len(handled)), p99(handled)
}

func TestASteadyEventWaitsOnceAndEachBeatHasOneBlock(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		result := playLoad(1, steadySite(2*stores), func(l *load) {
			blocks, mean, worst := l.timeHonest()
			t.Logf("%d stores: %v blocks a second, mean %v, p99 %v", 2*stores, blocks, mean, worst)
			if blocks > 1.2/steadyBeat.Seconds() || mean > steadyBeat/2+15*time.Millisecond {
				t.Error("that is too many, or too long")
			}
		})
		for _, v := range result.Violations {
			t.Error(v)
		}
	}
}

// spoiler has what a hostile member's broker and relay do to the frames that they send.
type spoiler struct {
	toBroker func(*wire.OrderFrame)
	toRelay  func(*wire.StreamStatus)
	// mark edits a bundle's head, and returns how long to hold the bundle back.
	mark func(*wire.ToIntake) time.Duration
}

func editing[M any, P interface {
	*M
	proto.Message
}](l loop.Loop, edit func(P) time.Duration) wrapper {
	return func(c transport.Conn) transport.Conn {
		var free time.Time // frames keep their order
		return sending(func(c transport.Conn, head []byte, body [][]byte) {
			m := P(new(M))
			if err := wire.Decode(head, m); err != nil {
				panic(err)
			}
			if at := l.Now().Add(edit(m)); at.After(free) {
				free = at
			}
			free = free.Add(1)
			l.After(free.Sub(l.Now()), func() { c.Send(wire.Encode(m), body...) })
		})(c)
	}
}

func (s *spoiler) install(n *node) {
	if !wouldSpoil(n.Site) {
		return
	}
	program := n.program
	n.program = func(p *simhost.Process, trust *identity.Trust) {
		peers := editing(p.Loop, func(f *wire.OrderFrame) time.Duration {
			if s.toBroker != nil {
				s.toBroker(f)
			}
			return 0
		}).on(order.Channel)
		statuses := editing(p.Loop, func(m *wire.ToRelay) time.Duration {
			if m.Status != nil && s.toRelay != nil {
				s.toRelay(m.Status)
			}
			return 0
		}).on(channel.Stream)
		bundles := editing(p.Loop, func(m *wire.ToIntake) time.Duration {
			if m.Beat == 0 || s.mark == nil {
				return 0
			}
			return s.mark(m)
		}).on(channel.Stream)
		p.Network = tapped(tapped(p.Network, peers, peers), statuses, bundles)
		program(p, trust)
	}
}

func TestTwoHostileMembersCanNeitherLengthenNorShiftTheBeat(t *testing.T) {
	t.Parallel()
	clocks := func(by time.Duration, length time.Duration) spoiler {
		return spoiler{
			toBroker: func(f *wire.OrderFrame) {
				if pong := f.GetPong(); pong != nil {
					pong.Clock, pong.Wish = pong.Clock+int64(by), int64(length)
				}
			},
			toRelay: func(s *wire.StreamStatus) { s.Clock, s.BlockGap = s.Clock+int64(by), int64(length) },
		}
	}
	late := func(by func(*wire.ToIntake) time.Duration) spoiler { return spoiler{mark: by} }
	for name, c := range map[string]struct {
		spoiler
		mayCost time.Duration
	}{
		"a later and longer beat":  {spoiler: clocks(-steadyBeat/2, time.Hour)},
		"a sooner and shorter one": {spoiler: clocks(time.Hour, 1)},
		"crowds, on beats to come": {spoiler: late(func(m *wire.ToIntake) time.Duration {
			m.Beat, m.Producers = m.Beat+int64(time.Hour), 1<<30
			return 0
		})},
		"reports on beats to come": {spoiler: spoiler{toBroker: func(f *wire.OrderFrame) { f.Beat = int64(time.Hour) }}},
		"late bundles":             {spoiler: late(func(*wire.ToIntake) time.Duration { return steadyBeat * 3 / 5 })},
		"bundles just in time":     {late(func(*wire.ToIntake) time.Duration { return steadyBeat / 4 }), steadyBeat / 3},
		"late at every other beat": {late(func(m *wire.ToIntake) time.Duration {
			return time.Duration(m.Beat) / steadyBeat % 2 * steadyBeat * 3 / 5
		}), steadyBeat / 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var acting spoiler
			s := steadySite(0)
			s.prepare = acting.install
			result := playLoad(1, s, func(l *load) {
				_, usual, _ := l.timeHonest()
				acting = c.spoiler
				blocks, mean, worst := l.timeHonest()
				t.Logf("%s: %v blocks a second, mean %v against %v, p99 %v", name, blocks, mean, usual, worst)
				if mean > usual+c.mayCost+time.Millisecond || blocks > 2.1/steadyBeat.Seconds() {
					t.Error("that is too many, or too long")
				}
			})
			for _, v := range result.Violations {
				t.Error(v)
			}
		})
	}
}
