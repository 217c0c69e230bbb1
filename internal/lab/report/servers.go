package report

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/lab/grow"
	"github.com/tallyway/tallylog/internal/lab/record"
	"github.com/tallyway/tallylog/internal/lab/scenario"
)

// Server is one broker's, store's or relay's use of its machine.
type Server struct {
	Name    string  `json:"name"`
	Cores   float64 `json:"cores"` // after the warm-up
	PeakRSS float64 `json:"peak_rss_mb"`
	// Blocks is the rate at which a broker executed them.
	Blocks float64 `json:"blocks_per_s,omitempty"`
}

// Liar counts one broker's lies.
type Liar struct {
	Broker int               `json:"broker"`
	Told   map[string]uint64 `json:"told"`
	Caught uint64            `json:"caught"`
}

// Fault is what one fault did, from its time until the next one's.
type Fault struct {
	At           Millis          `json:"at_ms"`
	Do           scenario.Action `json:"do"`
	Struck       []string        `json:"struck"`
	Fired        bool            `json:"fired"`
	AckGap       Millis          `json:"ack_gap_max_ms"`
	ProducerWait Millis          `json:"producer_wait_max_ms"`
	// The rest count from the restart or waking, if there was one.
	NextAck     Millis `json:"next_ack_ms,omitempty"`
	VotingAgain Millis `json:"voting_again_ms,omitempty"`
	Refilled    Millis `json:"refilled_ms,omitempty"`
}

// usages yields each of a server's notes of usage, with the one before it from the same process.
func (b *builder) usages(server string, yield func(at, since time.Duration, now, before record.Usage)) {
	var before record.Usage
	var since time.Duration
	for _, n := range b.run.Notes {
		if n.Server != server || n.Usage == nil {
			continue
		}
		if n.Usage.PID != before.PID {
			before, since = record.Usage{}, n.At
		}
		yield(n.At, since, *n.Usage, before)
		before, since = *n.Usage, n.At
	}
}

// use is what a process used between the warm-up and the end of the load, with its peak of memory at any time.
type use struct {
	record.Usage
	alive time.Duration
}

func (u use) cores(busy time.Duration) float64 { return float64(busy) / float64(max(u.alive, 1)) }

func (b *builder) used(process string) (u use) {
	b.usages(process, func(at, since time.Duration, now, before record.Usage) {
		u.PeakRSS = max(u.PeakRSS, now.PeakRSS)
		if middle := (since + at) / 2; at > since && middle >= b.scenario.WarmUp.Duration && middle < b.scenario.Length.Duration {
			u.alive += at - since
			u.CPU += now.CPU - before.CPU
			u.Kernel += now.Kernel - before.Kernel
			u.Busy += now.Busy - before.Busy
			u.Idle += now.Idle - before.Idle
			u.Stolen += now.Stolen - before.Stolen
			u.Crossed += now.Crossed - before.Crossed
		}
	})
	return u
}

func (b *builder) addServers() {
	byName := map[string]Server{}
	for i, name := range b.scenario.Servers() {
		used := b.used(name)
		server := Server{Name: name, Cores: round(used.cores(used.CPU)), PeakRSS: round(float64(used.PeakRSS) / 1e6)}
		if i < b.scenario.Cluster.Brokers {
			server.Blocks = b.blockRate(i)
		}
		b.Servers, byName[name] = append(b.Servers, server), server
	}
	for member := range b.scenario.Cluster.Brokers {
		var cores, peak float64
		for _, name := range b.scenario.ServersOf(member) {
			cores, peak = cores+byName[name].Cores, peak+byName[name].PeakRSS
		}
		b.BrokerCPU, b.BrokerPeakRSS = max(b.BrokerCPU, round(cores*1e6/max(b.Rate, 1))), max(b.BrokerPeakRSS, round(peak))
	}
	for _, n := range b.run.Notes {
		if n.Died != "" {
			b.problem("%s died at %v: %s", n.Server, n.At.Round(time.Millisecond), n.Died)
		}
	}
	leader := -1
	for _, s := range b.states {
		if s.Leader < 0 {
			continue
		}
		if s.At >= 0 && leader >= 0 && s.Leader != leader {
			b.LeaderChanges++
		}
		leader = s.Leader
	}
}

func (b *builder) blockRate(broker int) float64 {
	seen := slices.DeleteFunc(slices.Clone(b.states), func(s record.State) bool {
		return s.At < b.scenario.WarmUp.Duration || s.At > b.scenario.Length.Duration || s.Brokers[broker].Executed == 0
	})
	if len(seen) < 2 {
		return 0
	}
	first, last := seen[0], seen[len(seen)-1]
	return round((float64(last.Brokers[broker].Executed) - float64(first.Brokers[broker].Executed)) / (last.At - first.At).Seconds())
}

func (b *builder) addLiars() {
	var caught []uint64
	b.Floods = map[string]uint64{}
	for _, l := range b.run.Loads {
		fold(&caught, l.LiesCaught, add)
		for kind, n := range l.Floods {
			b.Floods[kind] += n
		}
	}
	b.LiesCaught = sum(caught)
	for _, spec := range b.scenario.Liars {
		liar := Liar{Broker: spec.Broker, Told: map[string]uint64{}, Caught: *grow.At(&caught, spec.Broker)}
		caught[spec.Broker] = 0
		for _, server := range slices.Concat(b.scenario.ServersOf(spec.Broker), b.scenario.RelaysOf(spec.Broker)) {
			b.usages(server, func(_, _ time.Duration, now, before record.Usage) {
				for lie, n := range now.Lies {
					liar.Told[lie] += n - before.Lies[lie]
				}
			})
		}
		for _, lie := range spec.Lies {
			if liar.Told[lie] == 0 {
				b.problem("broker %d never had the chance to tell the lie %q", spec.Broker, lie)
			}
		}
		b.Liars = append(b.Liars, liar)
	}
	for broker, n := range caught {
		if n > 0 {
			b.problem("clients accused the honest broker %d of lying, %d times", broker, n)
		}
	}
	for _, flood := range b.scenario.Floods {
		for _, kind := range flood.With {
			if b.Floods[kind] == 0 {
				b.problem("the flood of %s never began", kind)
			}
		}
	}
}

func (b *builder) addFaults() {
	for i, spec := range b.scenario.Faults {
		f := Fault{At: Millis(spec.At.Duration), Do: spec.Do, Struck: []string{}}
		for _, n := range b.run.Notes {
			if n.Struck != nil && *n.Struck == i {
				f.Struck = append(f.Struck, n.Server)
			}
			if n.Undone != nil && *n.Undone == i {
				f.NextAck = b.nextAck(n.At)
				b.addReturn(&f, n)
			}
		}
		if f.Fired = len(f.Struck) == len(spec.Targets); !f.Fired {
			b.problem("the fault at %v should have struck %v, and struck %v", spec.At.Duration, spec.Targets, f.Struck)
		}
		until := b.scenario.End()
		for _, next := range b.scenario.Faults {
			if next.At.Duration > spec.At.Duration {
				until = min(until, next.At.Duration)
			}
		}
		f.AckGap, f.ProducerWait = b.waits(spec.At.Duration, until)
		b.Faults = append(b.Faults, f)
	}
}

func (b *builder) nextAck(after time.Duration) Millis {
	acked := b.sent.AckedByMilli
	if i := slices.Index(acked[min(int(after/time.Millisecond), len(acked)):], true); i >= 0 {
		return Millis(time.Duration(i+1) * time.Millisecond)
	}
	return Millis(record.Never)
}

// addReturn measures how soon a broker or store that was restarted or woken was in full service.
func (b *builder) addReturn(f *Fault, undone record.Note) {
	broker, ok := b.scenario.BrokerOf(undone.Server)
	if !ok {
		return
	}
	until := func(reached func(record.Broker) bool) Millis {
		for _, s := range b.states {
			if s.At > undone.At && reached(s.Brokers[broker]) {
				return Millis(s.At - undone.At)
			}
		}
		return Millis(record.Never)
	}
	voting := until(func(s record.Broker) bool { return s.Voting })
	if voting == Millis(record.Never) {
		b.problem("%s was not voting again by the end", undone.Server)
	}
	if undone.Server == scenario.BrokerName(broker) {
		f.VotingAgain = max(f.VotingAgain, voting)
	}
	if f.Do == scenario.Wipe {
		f.Refilled = max(f.Refilled, until(func(s record.Broker) bool { return s.Voting && s.Whole }))
	}
}
