package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/lab/grow"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

const (
	outageLength = 5 * time.Second
	// afterOutage is how long an outage's recovery may take.
	afterOutage = outageLength + 5*time.Second
)

// besideLiars is seven members with stores, of which two lie.
func besideLiars(eventBytes, link int) site {
	return site{
		characters: []character{sound, sound, sound, sound, sound, lying, lying}, stores: 2, relays: 1,
		lies:  []string{"forge", "withhold", "equivocate", "reorder", "call-silent", "vouch-for-anyone"},
		lanes: 256, producers: 28, workers: 40, eventBytes: eventBytes, lateAfter: time.Second,
		roundTrip: 200 * time.Microsecond, betweenMembers: 30 * time.Millisecond, brokerLink: link,
	}
}

// powerLoss is the worst day's last outage alone.
func powerLoss(l *load, rate int) []figure {
	l.plan.honestFor = l.Elapsed()
	l.phase(rate, 4*time.Second)
	poweredAt, ack := l.cutPower(rate)
	normal := (l.heal(rate) - poweredAt).Seconds()
	return []figure{
		atMost("s-to-ack", ack.Seconds(), 2), atMost("s-to-normal", normal, afterOutage.Seconds()),
		atMost("outages-to-normal", normal/outageLength.Seconds(), 3),
	}
}

// cutPower returns when all servers had it again, and how much later the first acknowledgement came.
func (l *load) cutPower(rate int) (poweredAt, ack time.Duration) {
	for _, s := range l.servers() {
		s.PowerLoss()
		s.keepDown(outageLength)
	}
	l.phase(rate, outageLength)
	poweredAt = l.Elapsed()
	return poweredAt, l.nextAck()
}

// worstDay plays the timetable of scenarios/everything.toml, with the faults that it leaves to the outside.
func worstDay(l *load, rate int) []figure {
	began, g := l.Elapsed(), l.groups[0]
	healthy := slices.Clone(g.workers)
	until := func(second time.Duration, rate int) {
		for l.Elapsed() < began+second*time.Second && !l.failed() {
			l.phase(rate, min(time.Second, began+second*time.Second-l.Elapsed()))
		}
	}
	until(5, rate)
	roguesAt := l.Elapsed()
	l.plan.honestFor = roguesAt
	for range len(healthy) / 4 {
		l.addWorker(g, 5, time.Hour)
		l.addWorker(g, 6, 2*time.Second) // a quarter of what a lane gets
	}
	until(25, rate)
	until(35, 2*rate)
	until(45, rate)
	for i, n := range healthy {
		l.After(30*time.Second*time.Duration(i)/time.Duration(len(healthy)), func() { leave(n, 0) })
	}
	until(80, rate)
	wiped := l.brokers[2].stores[0]
	wiped.keepDown(2 * time.Second)
	wiped.wipeUnnoticed(2 * time.Second)
	until(95, rate)

	var cutOff []*simhost.Machine
	for _, b := range l.brokers[:3] {
		for _, s := range b.servers() {
			cutOff = append(cutOff, s.Machine)
		}
	}
	l.Partition(cutOff...)
	until(100, rate)
	l.Heal()
	healedAt, ackOnceHealed := l.Elapsed(), l.nextAck()
	until(120, rate)
	poweredAt, ackOncePowered := l.cutPower(rate)
	until(150, rate)
	ended := l.Elapsed()
	for _, rogue := range g.workers[len(healthy):] {
		rogue.gone = true
		rogue.kill()
	}
	l.heal(rate)

	// Late events were due up to a second before an outage.
	inOutage := func(at time.Duration) bool {
		return slices.ContainsFunc([]time.Duration{healedAt, poweredAt}, func(end time.Duration) bool {
			return at >= end-outageLength-time.Second && at <= end+afterOutage
		})
	}
	honest := slices.DeleteFunc(slices.Clone(g.handled), func(h handling) bool { return h.harmed })
	seconds := p99BySecond(honest)
	steady := slices.DeleteFunc(honest, func(h handling) bool { return inOutage(h.due()) })
	l.log.Warn("p99 by second", "from", began, "were", seconds)
	return []figure{
		atMost("steady-p99-ms", float64(p99(steady).Milliseconds()), float64((250*time.Millisecond + 5*l.betweenMembers/2).Milliseconds())),
		atMost("s-to-contain", (l.lastUncontained(roguesAt, ended, inOutage) - roguesAt).Seconds(), 15),
		atMost("s-to-ack-once-healed", ackOnceHealed.Seconds(), 2),
		atMost("s-to-usual-once-healed", (usualAgain(seconds, healedAt) - healedAt).Seconds(), afterOutage.Seconds()),
		atMost("s-to-ack-once-powered", ackOncePowered.Seconds(), 2),
		atMost("s-to-usual-once-powered", (usualAgain(seconds, poweredAt) - poweredAt).Seconds(), afterOutage.Seconds()),
	}
}

// The rogues come as they do on the worst day, to cores that are full but carry the load. Only events that waited for them count.
func TestRoguesAreContainedInTimeOnFullCores(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	script := func(l *load, rate int) []figure {
		g := l.groups[0]
		l.phase(rate, 3*time.Second)
		began, healthy := l.Elapsed(), len(g.workers)
		for range healthy / 3 {
			l.addWorker(g, 3, 4*time.Second) // a quarter of what a lane gets
		}
		l.phase(rate, 25*time.Second)
		for _, rogue := range g.workers[healthy:] {
			rogue.gone = true
			rogue.kill()
		}
		clearAt := make([]time.Duration, l.lanes)
		for _, h := range g.handled {
			if h.harmed {
				clearAt[h.lane] = h.at - began
			}
		}
		slices.Sort(clearAt)
		return []figure{atMost("s-to-contain", clearAt[len(clearAt)*19/20].Seconds(), 15)}
	}
	full := fullCores
	full.characters = []character{sound, sound, sound, lying}
	for _, f := range (overload{script: script, rate: 4000, site: full}).measure(t, 1) {
		if f.unit == "s-to-contain" && !f.met() {
			t.Error(f)
		}
	}
}

// nextAck waits for an acknowledgement, and returns how long that took.
func (l *load) nextAck() time.Duration {
	began, before := l.Elapsed(), l.result.Acknowledged
	l.runUntil(afterOutage, func() bool { return l.result.Acknowledged > before })
	return l.Elapsed() - began
}

// lastUncontained returns the last time, outside the outages, at which over 5% of lanes had an event a second late.
func (l *load) lastUncontained(from, to time.Duration, inOutage func(time.Duration) bool) time.Duration {
	handled := slices.DeleteFunc(slices.Clone(l.groups[0].handled), func(h handling) bool { return h.delay < time.Second })
	for at := to; at > from; at -= 250 * time.Millisecond {
		late := map[uint32]bool{}
		for _, h := range handled {
			if h.at > at && at-h.due() >= time.Second {
				late[h.lane] = true
			}
		}
		if len(late) > int(l.lanes)/20 && !inOutage(at) {
			return at
		}
	}
	return from
}

func (h handling) due() time.Duration { return h.at - h.delay }

func p99BySecond(handled []handling) (p99s []time.Duration) {
	var seconds [][]handling
	for _, h := range handled {
		second := grow.At(&seconds, int(h.due()/time.Second))
		*second = append(*second, h)
	}
	for _, second := range seconds {
		p99s = append(p99s, p99(second).Round(time.Millisecond))
	}
	return p99s
}

// usualAgain has the lab's rule: three seconds in a row are within twice the median second's p99.
func usualAgain(p99s []time.Duration, from time.Duration) time.Duration {
	usual, second := slices.Sorted(slices.Values(p99s))[len(p99s)/2], int(from/time.Second)
	for second+3 < len(p99s) && slices.Max(p99s[second:second+3]) > 2*usual {
		second++
	}
	return max(time.Duration(second)*time.Second, from)
}
