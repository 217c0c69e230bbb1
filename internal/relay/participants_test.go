package relay_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// timeBatches returns the longest that any of a few batches of a member waits for its result at member 0's relay.
func timeBatches(c *brokertest.Cluster, member wire.MemberID) (longest time.Duration) {
	core, _ := c.Client(member, identity.Producer)
	results := 0
	link := transport.Keep(core.Loop, core.Network, channel.Produce, func() transport.Target { return transport.Target{Address: c.Nodes[0].Machine.Address} },
		func(transport.Conn) transport.Handler {
			return transport.Handler{Receive: transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
				return func() { results += min(len(m.GetResult().GetLeaf()), 1) }, nil
			})}
		})
	c.Await("it connects", time.Second, func() bool { return link.Conn() != nil })
	for sent := range 3 {
		c.RunFor(250 * time.Millisecond)
		began := c.Elapsed()
		link.Conn().Send(nil, batchOf(core, 10_000+sent))
		c.Await("a result comes", 5*time.Second, func() bool { return results > sent })
		longest = max(longest, c.Elapsed()-began)
	}
	return longest
}

func TestHostileParticipantsCrowdOutNeitherTheHostNorItsGuestsNorAnother(t *testing.T) {
	const hostile = 48
	for name, size := range map[string]int{"small batches": 1, "large ones": 64 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keys := identitytest.Crowded(4, hostile+1, 1, func(c *wire.Cluster) {
				c.Settings.BatchesPerSecond = 4000
				for _, m := range c.Members[4:] {
					m.Allowance = wire.Encode(&wire.Allowance{Bytes: 512 << 10})
				}
			})
			c := brokertest.StartCounted(t, keys, 1)
			for m := range wire.MemberID(hostile) {
				core, _ := c.Client(4+m, identity.Producer)
				flood(core, c.Nodes[0].Machine.Address, 5*time.Millisecond, batchOf(core, size))
			}
			began := c.Elapsed()
			for _, member := range []wire.MemberID{0, 1, 4 + hostile} {
				if took := timeBatches(c, member); took > 100*time.Millisecond {
					t.Errorf("a batch of member %d took %v", member, took)
				}
			}
			checks := c.Nodes[1].Usage.With(simhost.Party{Channel: channel.Stream.Name, Calls: true}).Checks
			// The host can spare a quarter of the budget, and their allowances add up to more than the whole.
			if rate := float64(checks) / (c.Elapsed() - began).Seconds(); rate < 250 || rate > 1000 {
				t.Errorf("they had %.0f signatures a second checked", rate)
			}
		})
	}
}

// tailOf returns the p99 of acknowledgements for busy producers, each of the member that sender names.
func tailOf(t *testing.T, sender func(producer wire.MemberID) wire.MemberID) time.Duration {
	const producers, perSecond, step = 70, 40, 2 * time.Millisecond
	// The budget is to these what the default is to a thousand.
	c := brokertest.Start(t, identitytest.Crowded(7, producers, 1, func(c *wire.Cluster) { c.Settings.BatchesPerSecond = 40 * producers }).Cheap(), 1)
	var open []*producer.Producer
	for i := range wire.MemberID(producers) {
		core, _ := c.Client(sender(i), identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { open = append(open, p) })
	}
	c.Await("all are open", 10*time.Second, func() bool { return len(open) == producers })
	random, sent, began := rand.New(rand.NewPCG(1, 1)), map[<-chan struct{}]time.Duration{}, c.Elapsed()
	var waits []time.Duration
	for ; c.Elapsed()-began < 2500*time.Millisecond; c.RunFor(step) {
		for done, at := range sent {
			select {
			case <-done:
				waits = append(waits, c.Elapsed()-at)
				delete(sent, done)
			default:
			}
		}
		for _, p := range open {
			if random.Float64() >= perSecond*step.Seconds() {
				continue
			}
			ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, 1000)}})
			if err != nil {
				t.Fatal(err)
			} else if c.Elapsed()-began > 1500*time.Millisecond {
				sent[ticket.Done()] = cmp.Or(sent[ticket.Done()], c.Elapsed())
			}
		}
	}
	for _, at := range sent {
		waits = append(waits, c.Elapsed()-at)
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

func TestParticipantsWaitLittleLongerThanVotersProducers(t *testing.T) {
	t.Parallel()
	voters := tailOf(t, func(i wire.MemberID) wire.MemberID { return i % 7 })
	if participants := tailOf(t, func(i wire.MemberID) wire.MemberID { return 7 + i }); participants > voters*5/4 {
		t.Errorf("their p99 is %v, and that of the voters' is %v", participants, voters)
	}
}

func TestAParticipantWithASmallAllowanceLacksTheBurstOfAVotersGuests(t *testing.T) {
	t.Parallel()
	const allowance, size = 128 << 10, 32 << 10
	keys := identitytest.Crowded(4, 1, 1, func(c *wire.Cluster) { c.Members[4].Allowance = wire.Encode(&wire.Allowance{Bytes: allowance}) })
	c := brokertest.Start(t, keys.Cheap(), 1)
	core, _ := c.Client(4, identity.Producer)
	var tickets []producer.Ticket
	producer.Open(producer.Config{Client: core}, time.Second, func(p *producer.Producer, _ error) {
		for range 100 {
			ticket, _, _ := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, size)}})
			tickets = append(tickets, ticket)
		}
	})
	c.RunFor(2 * time.Second)
	sent := 0
	for _, ticket := range tickets {
		select {
		case <-ticket.Done():
			sent += size
		default:
		}
	}
	if sent < allowance || sent >= 2<<20 {
		t.Errorf("it sent %d KiB in 2 s", sent>>10)
	}
}

// carriedBy returns the bytes that some relays carry in 8 s for a participant that floods each in turn.
func carriedBy(t *testing.T, relays int) (carried int) {
	const size, step = 32 << 10, 20 * time.Millisecond
	keys := identitytest.Crowded(4, 1, 1, func(c *wire.Cluster) { c.Members[4].Allowance = wire.Encode(&wire.Allowance{Bytes: 128 << 10}) })
	c := brokertest.Start(t, keys.Cheap(), 1)
	sent := 0
	for m, node := range c.Nodes[:relays] {
		core, _ := c.Client(4, identity.Producer)
		link := transport.Keep(core.Loop, core.Network, channel.Produce, func() transport.Target {
			return transport.Target{Member: wire.MemberID(m), Address: node.Machine.Address}
		},
			func(transport.Conn) transport.Handler {
				return transport.Handler{Receive: transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
					return func() { carried += size * min(len(m.GetResult().GetLeaf()), 1) }, nil
				})}
			})
		for range int(8*time.Second/step) / relays {
			if conn := link.Conn(); conn != nil {
				sent++
				conn.Send(nil, batchOf(core, size+sent))
			}
			c.RunFor(step)
		}
	}
	return carried
}

// No session has these batches, so brokers cannot tell whose they are.
func TestAParticipantGainsNoAllowanceByUsingMoreRelays(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	if one, four := carriedBy(t, 1), carriedBy(t, 4); four > one*3/2 {
		t.Errorf("in 8 s one relay carried %d KiB for it, and four carried %d", one>>10, four>>10)
	}
}

// appendedBy returns the bytes that a participant's producers get appended in some time, when they always have more to send.
func appendedBy(t *testing.T, allowance uint64, producers int, lasts time.Duration) (appended int) {
	const size = 32 << 10
	keys := identitytest.Crowded(4, 1, 1, func(c *wire.Cluster) { c.Members[4].Allowance = wire.Encode(&wire.Allowance{Bytes: allowance}) })
	c := brokertest.Start(t, keys.Cheap(), 1)
	var tickets []producer.Ticket
	for range producers {
		core, _ := c.Client(4, identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Second, func(p *producer.Producer, _ error) {
			for range 500 {
				ticket, _, _ := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, size)}})
				tickets = append(tickets, ticket)
			}
		})
	}
	c.RunFor(lasts)
	for _, ticket := range tickets {
		select {
		case <-ticket.Done():
			if _, _, err := ticket.Outcome(); err != nil {
				t.Fatal(err)
			}
			appended += size
		default:
		}
	}
	return appended
}

// A producer that has to wait moves on to another relay.
func TestAParticipantAppendsItsAllowanceHoweverManyRelaysItUses(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	const seconds = 30
	// Eight producers with one batch a second among them first lose some time, in learning that no relay is quicker.
	for _, c := range []struct{ allowance, producers, leastPercent int }{{128 << 10, 1, 90}, {128 << 10, 8, 50}, {512 << 10, 1, 90}, {512 << 10, 8, 90}} {
		got, allowed := appendedBy(t, uint64(c.allowance), c.producers, seconds*time.Second), c.allowance*seconds
		if got < allowed*c.leastPercent/100 || got > allowed+1<<20 {
			t.Errorf("%d producers appended %d KiB a second, and were allowed %d", c.producers, got>>10/seconds, c.allowance>>10)
		}
	}
}

// One round of turns is eight batches of 128 KiB.
func TestAParticipantsProducersTakeTurnsAtItsAllowance(t *testing.T) {
	t.Parallel()
	for _, allowance := range []int{64 << 10, 256 << 10} {
		for seed := range uint64(2) {
			keys := identitytest.Crowded(4, 1, 1, func(c *wire.Cluster) { c.Members[4].Allowance = wire.Encode(&wire.Allowance{Bytes: uint64(allowance)}) })
			c, round := brokertest.Start(t, keys.Cheap(), seed), time.Second<<20/time.Duration(allowance)
			var longest time.Duration
			last := slices.Repeat([]time.Duration{c.Elapsed()}, 8)
			for i := range last {
				core, _ := c.Client(4, identity.Producer)
				resolved := func(*producer.Batch) { longest, last[i] = max(longest, c.Elapsed()-last[i]), c.Elapsed() }
				producer.Open(producer.Config{Client: core, Resolved: resolved}, time.Second, func(p *producer.Producer, _ error) {
					for range 100 {
						_, _, _ = p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, 128<<10)}})
					}
				})
			}
			c.RunFor(8 * round)
			if longest = max(longest, c.Elapsed()-slices.Min(last)); longest > 2*round {
				t.Errorf("with seed %d, a producer waited %v where all could have had a turn in %v", seed, longest, round)
			}
		}
	}
}
