package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// jumpsOneIn is how rarely a seed is about checkpoint jumps and refills.
const jumpsOneIn = 10

var errInjected = errors.New("the simulator broke this connection")

// aimAtJumps sometimes turns a plan into one in which sound brokers jump to checkpoints
// again and again.
func (p *plan) aimAtJumps(r *rand.Rand) {
	if p.jumps = r.IntN(jumpsOneIn) == 0; !p.jumps {
		return
	}
	// Survivors of a disaster must be whole, and these faults damage a sound broker.
	others := slices.DeleteFunc(some(r, faults, 0.1), func(f fault) bool { return f.name == "disaster" })
	p.faults = slices.Concat(others, []fault{{"failing-pulls", failPulls}, {"ambush", layAmbushes}}, some(r, []fault{{"old-votes-rot", rotOldVotes}}, 0.2))
	p.storm, p.faultGap = 10*time.Second, 400*time.Millisecond
	p.rowGap, p.rowsAtOnce, p.producers, p.workers = 100*time.Millisecond, 3, 1, 1
	p.checkpointBytes, p.retention = 2<<10, ampleRetention
	switch r.IntN(5) {
	case 0, 1: // retention overtakes gaps, while newer ones open
		p.storm, p.retention, p.sizeBits = 24*time.Second, 32<<10, 4
	case 2, 3: // whole segments are skipped
		p.sizeBits, p.checkpointBytes = 21, 6<<20
	}
}

// moment is a point in a jump or a refill.
type moment string

const (
	checkpointAsked moment = "checkpoint-asked"
	chapterAsked    moment = "chapter-asked"
	bundlesAsked    moment = "bundles-asked"
	refillEnded     moment = "refill-ended"
)

var askMoments = map[wire.RepairAsk_Kind]moment{
	wire.RepairAsk_CHECKPOINT: checkpointAsked, wire.RepairAsk_PIECE: chapterAsked, wire.RepairAsk_BUNDLES: bundlesAsked,
}

// jumpFaults is what is wrong with one broker's ways of getting data.
type jumpFaults struct {
	deafUntil, pullsFailUntil time.Duration
	// failingAsks get no data either, for as long as pulls fail.
	failingAsks []wire.RepairAsk_Kind
	// ambush strikes once, soon after that moment next comes.
	ambush   func()
	ambushAt moment
	damaged  bool
}

func (b *brokerNode) during(until time.Duration) bool { return !b.run.calm && b.run.Elapsed() < until }

func (r *run) soundBrokers() []*brokerNode {
	return slices.DeleteFunc(slices.Clone(r.brokers), func(b *brokerNode) bool { return b.character != sound })
}

// failPulls has some brokers miss bundles again and again, each in its turn so that those are
// still ordered, and be unable to pull them. Such a broker votes and stores on, but executes
// only by jumping. It may be unable to fill its gaps too.
func failPulls(r *run, _ time.Duration) string {
	const deafFor = 250 * time.Millisecond
	brokers := r.soundBrokers()
	if slices.ContainsFunc(brokers, func(b *brokerNode) bool { return r.Elapsed() < b.jumps.pullsFailUntil+time.Second }) {
		return "" // a refill needs some peace
	}
	r.rand.Shuffle(len(brokers), func(i, j int) { brokers[i], brokers[j] = brokers[j], brokers[i] })
	brokers = brokers[:1+r.rand.IntN(2*r.keys.Cluster.Faulty())]
	until := r.Elapsed() + between(r.rand, 3*time.Second, 6*time.Second)
	if r.plan.retention != ampleRetention {
		until = r.plan.storm
	}
	asks := pick(r.rand, [][]wire.RepairAsk_Kind{nil, {wire.RepairAsk_BUNDLES}, {wire.RepairAsk_SUMMARY}, {wire.RepairAsk_PIECE}})
	var names []string
	for i, b := range brokers {
		names = append(names, b.Address)
		b.jumps.pullsFailUntil, b.jumps.failingAsks = until, asks
		for at := time.Duration(2*i) * deafFor; r.Elapsed()+at < until; at += 8 * deafFor {
			r.After(at, func() { b.jumps.deafUntil = r.Elapsed() + deafFor })
		}
	}
	return fmt.Sprint(names, " and asks of kind ", asks)
}

// layAmbushes aims a fault at each sound broker's next jump or refill.
func layAmbushes(r *run, lasts time.Duration) string {
	for _, b := range r.soundBrokers() {
		b.jumps.ambushAt = pick(r.rand, []moment{checkpointAsked, chapterAsked, bundlesAsked, refillEnded, refillEnded, refillEnded})
		s := pick(r.rand, append(b.servers(), b.server))
		b.jumps.ambush = pick(r.rand, []func(){
			s.kill, s.kill, s.kill, s.PowerLoss, r.damageHistory,
			func() { s.Disk.PowerLossAt(1 + r.rand.IntN(24)) },
			func() { s.fillDisk(lasts) },
		})
	}
	return "every sound broker"
}

func (b *brokerNode) asked(head []byte) (fails bool) {
	var ask wire.RepairAsk
	if wire.Decode(head, &ask) != nil {
		return false
	}
	if b.during(b.jumps.pullsFailUntil) && slices.Contains(b.jumps.failingAsks, ask.Kind) {
		return true
	}
	b.reach(askMoments[ask.Kind])
	return false
}

func (b *brokerNode) reach(m moment) {
	r, strike := b.run, b.jumps.ambush
	if strike == nil || m != b.jumps.ambushAt {
		return
	}
	b.jumps.ambush = nil
	r.After(between(r.rand, time.Millisecond, 200*time.Millisecond), func() {
		if !r.calm {
			r.result.Fired["ambush at "+string(m)]++
			r.log.Warn("fault", "kind", "ambush", "where", b.Address, "after", m)
			strike()
		}
	})
}

// damageHistory flips a bit in one of the newest files of a kind, always on the same sound
// broker. All history has f+1 honest copies, so that may come on top of f faulty brokers.
func (r *run) damageHistory() {
	b := r.soundBrokers()[0]
	s := pick(r.rand, b.servers())
	names := s.files(pick(r.rand, []string{"chapter-", "chapter-", "places-", "bundles-", "checkpoint-"}))
	if len(names) > 0 {
		name := pick(r.rand, names[max(len(names)-3, 0):])
		b.jumps.damaged = s.Disk.FlipBit(name, r.rand.Int64N(1<<r.rand.IntN(14))) || b.jumps.damaged
		r.log.Info("flipped a bit", "where", s.Address, "file", name)
	}
}

// exposeToJumps puts a sound server's network and disk within reach of these faults and checks.
func (s *server) exposeToJumps(config *broker.Config) {
	if b := s.of; s.run.plan.jumps && b.character == sound {
		config.Network, config.Disk = tapped(config.Network, b.failAccepted, b.failDialled), watchedDisk{config.Disk, b.renamed}
	}
}

func (b *brokerNode) failAccepted(name string, c transport.Conn, open transport.Opener) transport.Handler {
	if name == channel.Stream.Name {
		return b.failing(open(c), &b.jumps.deafUntil)
	}
	return open(c)
}

func (b *brokerNode) failDialled(name string, c transport.Conn, open transport.Opener) transport.Handler {
	noBundles := wire.Encode(&wire.RepairAsk{Kind: wire.RepairAsk_BUNDLES})
	switch name {
	case pull.Channel.Name:
		return b.failing(open(c), &b.jumps.pullsFailUntil)
	case pull.HistoryChannel.Name, repair.Channel.Name:
		c = &sendingConn{c, func(c transport.Conn, head []byte, body [][]byte) {
			switch {
			case name == repair.Channel.Name && b.asked(head):
				c.Send(noBundles, body...)
			case name != repair.Channel.Name && b.asked(noBundles): // a pull of history has the fate of that ask
				c.Close()
			default:
				c.Send(head, body...)
			}
		}}
	}
	return open(c)
}

// failing breaks a connection at the first frame that it receives before a time.
func (b *brokerNode) failing(handler transport.Handler, until *time.Duration) transport.Handler {
	receive := handler.Receive
	handler.Receive = func(f transport.Frame) (func(), error) {
		if b.during(*until) {
			return nil, errInjected
		}
		return receive(f)
	}
	return handler
}
