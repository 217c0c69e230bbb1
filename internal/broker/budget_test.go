package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// Another member's relay passes on a sixteenth of the budget, which is under one batch a second for each.
func TestProducersWhoseOwnBrokerIsDeadKeepUpOnASmallBudget(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ budget, producers int }{{20, 1}, {20, 2}, {50, 4}, {100, 8}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			keys := identitytest.New(7, 1, func(w *wire.Cluster) { w.Settings.BatchesPerSecond = uint32(c.budget) })
			cluster := brokertest.Start(t, keys.Cheap(), 1)
			all := openProducers(cluster, c.producers)
			cluster.Nodes[0].Kill()
			wantNoLag(t, cluster, all)
		})
	}
}

// Nobody lies, a quorum votes, and blocks are decided all along. So a send must be acknowledged in the end, however slowly.
func TestASendThatTakesLongIsAcknowledgedInTheEnd(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sync         time.Duration // of broker 4
		dead         []int
		link, events int // the producer's bytes a second, and its events of 1,000 bytes
	}{
		"syncs of half a second at a broker that is needed": {sync: time.Second / 2, dead: []int{5, 6}, events: 1},
		"syncs of three seconds at a broker that is needed": {sync: 3 * time.Second, dead: []int{5, 6}, events: 1},
		"4 MB on a link of 100 Mbit":                        {link: 12 << 20, events: 3900},
		"4 MB on a link of 5 Mbit":                          {link: 600 << 10, events: 3900},
		"1 MB on a link of 1 Mbit":                          {link: 128 << 10, events: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 7, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40})
			core, process := l.Client(1, identity.Producer)
			var p *producer.Producer
			producer.Open(producer.Config{Client: core}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
			l.Await("the producer opens", 5*time.Second, func() bool { return p != nil })
			if l.Nodes[4].Machine.SyncTime = test.sync; test.link > 0 {
				process.Machine.Link = &simhost.Link{BytesPerSecond: test.link}
			}
			for _, id := range test.dead {
				l.Nodes[id].Kill()
			}
			l.RunFor(10 * time.Second)

			events, height := make([]lane.Fields, test.events), l.status(0).Height
			for i := range events {
				events[i] = lane.Fields{Lane: lane.ID{Topic: 1}, Value: make([]byte, 1000)}
			}
			ticket, _, err := p.Add(nil, events)
			if err != nil {
				t.Fatal(err)
			}
			ended := l.RunUntil(10*time.Minute, func() bool {
				select {
				case <-ticket.Done():
					return true
				default:
					return false
				}
			})
			if !ended {
				t.Fatalf("no answer in ten minutes, while %d blocks were decided", l.status(0).Height-height)
			}
			if _, _, err := ticket.Outcome(); err != nil {
				t.Error(err)
			}
		})
	}
}

// One member's producers share an uplink, of which their small events take 40%. They could make up for an outage of 20 s in 15 s.
func TestProducersThatShareAnUplinkCatchUpAfterAnOutage(t *testing.T) {
	if testing.Short() {
		t.Skip("this takes half a minute")
	}
	t.Parallel()
	const size, every = 4000, 400 * time.Millisecond
	for _, test := range []struct {
		megabits, producers int
		outage              time.Duration
	}{{20, 100, 0}, {20, 100, 20 * time.Second}, {100, 500, 30 * time.Second}} {
		t.Run(fmt.Sprintf("%d producers on %d Mbit after %v", test.producers, test.megabits, test.outage), func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(5 * time.Second), RetentionBytes: 1 << 30, CheckpointBytes: 32 << 20})
			uplink, waiting := &simhost.Link{BytesPerSecond: test.megabits * 1_000_000 / 8}, 0
			for range test.producers {
				core, process := l.Client(1, identity.Producer)
				process.Machine.Link = uplink
				var sent []producer.Ticket
				resolved := func(b *producer.Batch) {
					for ; len(sent) > 0 && sent[0].Batch == b; sent = sent[1:] {
						waiting--
					}
				}
				producer.Open(producer.Config{Client: core, Resolved: resolved}, time.Minute, func(p *producer.Producer, err error) {
					if err != nil {
						t.Fatal(err)
					}
					loop.Every(core.Loop, every, func() {
						if ticket, full, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, size)}}); err == nil && full == nil {
							sent, waiting = append(sent, ticket), waiting+1
						}
					})
				})
				l.RunFor(17 * time.Millisecond)
			}
			l.RunFor(5 * time.Second)
			l.Partition(l.Nodes[2].Machine, l.Nodes[3].Machine)
			l.RunFor(test.outage)
			l.Heal()
			backlog := []int{waiting}
			for range 10 {
				if l.RunFor(30 * time.Second); waiting < 2*test.producers {
					return
				}
				backlog = append(backlog, waiting)
			}
			t.Errorf("every 30 s from the end of the outage, so many events were waiting: %v", backlog)
		})
	}
}

// A worker has all 512 lanes of a topic, of which some have one large event. Nobody lies, and nothing else
// uses its link. So it must get the events in not many times what their f+1 copies take to pass that link.
func TestLargeEventsPassASlowLinkInTheEnd(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ megabits, events, kibibytes int }{
		{100, 1, 1000},
		{10, 1, 1000},
		{50, 64, 120}, // which is within a lane's share
		{20, 64, 200},
		{50, 64, 1000},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 7, func(c *wire.Cluster) {
				c.Topics[0].Lanes = 512
				c.Groups = []*wire.Group{identitytest.New(7, 512).Cluster.Group(identitytest.Group)}
			})
			for number := range uint32(test.events) {
				if _, _, err := l.producer.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1, Number: number}, Value: make([]byte, test.kibibytes<<10)}}); err != nil {
					t.Fatal(err)
				}
				l.RunFor(50 * time.Millisecond)
			}
			core, process := l.Client(1, identity.Worker)
			link, handled := &simhost.Link{BytesPerSecond: test.megabits * 1_000_000 / 8}, map[uint32]bool{}
			process.Machine.Link = link
			worker.Run(worker.Config{Client: core, Group: identitytest.Group}, 500, func(call worker.Call, done func(error)) func(wire.Cause) {
				handled[call.Lane] = true
				done(nil)
				return nil
			})
			if !l.RunUntil(3*time.Minute, func() bool { return len(handled) == test.events }) {
				t.Errorf("in three minutes the handler got %d of %d events. Their copies are %d MiB, and the worker was sent %d MiB",
					len(handled), test.events, 3*test.events*test.kibibytes>>10, link.Received>>20)
			}
		})
	}
}

// visit has a member keep so many connections to member 0's relay full of batches, each of a new session.
func visit(c *brokertest.Cluster, member wire.Seat, conns int) {
	core, _ := c.Client(wire.MemberID(member), identity.Producer)
	var terms batch.Terms
	for range conns {
		link := transport.Keep(core.Loop, core.Network, channel.Produce, func() transport.Target { return core.Target(0) },
			func(transport.Conn) transport.Handler { return transport.Handler{} })
		loop.Every(core.Loop, 20*time.Millisecond, func() {
			if conn := link.Conn(); conn != nil && conn.Queued() == 0 {
				terms.Session++
				conn.Send(nil, batchtest.Batch(c.Keys.Cluster, core.Credential, terms, lane.Fields{Value: []byte{1}}).Bytes)
			}
		})
	}
}

// A relay reads many frames of a connection before a hold takes effect. On a small budget
// those are many seconds' worth, and brokers charge them to the host.
func TestHostileGuestsCannotHoldUpTheirHostOnASmallBudget(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ budget, producers, conns int }{{1, 1, 1}, {3, 4, 1}, {20, 4, 30}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			if testing.Short() && c.conns > 1 {
				t.Skip("it is slow under the race detector")
			}
			t.Parallel()
			keys := identitytest.New(7, 1, func(w *wire.Cluster) { w.Settings.BatchesPerSecond = uint32(c.budget) })
			cluster := brokertest.Start(t, keys.Cheap(), 1)
			all := openProducers(cluster, c.producers)
			visit(cluster, 5, c.conns)
			visit(cluster, 6, c.conns)
			wantNoLag(t, cluster, all)
		})
	}
}

// Each producer sends ten events a second, and the budget has room for under four batches of each.
// So batches must grow, and no event need wait for much longer than its producer's turn.
func TestProducersKeepUpOnABudgetOfFewSignaturesEach(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ budget, producers, stores int }{{1, 1, 0}, {1, 1, 1}, {3, 1, 2}, {3, 4, 1}, {100, 60, 0}, {100, 60, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			if testing.Short() && c.producers > 4 {
				t.Skip("it takes a minute under the race detector")
			}
			t.Parallel()
			keepUp(t, c.budget, c.producers, c.stores)
		})
	}
}

// What they send before they have been counted must not put their member into a debt, which it is slow to pay.
func TestACrowdThatStartsAtOnceKeepsUpOnASmallBudget(t *testing.T) {
	t.Parallel()
	keepUp(t, 100, 90, 0)
}

func keepUp(t *testing.T, budget, producers, stores int) {
	l := startLoadedWith(t, 4, func(w *wire.Cluster) {
		w.Settings = keepAll()
		w.Settings.BatchesPerSecond = uint32(budget)
		identitytest.Stores(stores)(w)
	})
	wantNoLag(t, l.Cluster, append([]*producer.Producer{l.producer}, openProducers(l.Cluster, producers-1)...))
}

func openProducers(c *brokertest.Cluster, count int) (all []*producer.Producer) {
	for range count {
		core, _ := c.Client(0, identity.Producer)
		producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { all = append(all, p) })
	}
	c.Await("the producers open", 10*time.Second, func() bool { return len(all) == count })
	return all
}

// wantNoLag has each producer send ten events a second for a minute.
func wantNoLag(t *testing.T, c *brokertest.Cluster, all []*producer.Producer) {
	const rounds, mayLag = 600, 50
	tickets := make([][]producer.Ticket, rounds)
	for round := range rounds {
		for _, p := range all {
			ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, 100)}})
			if err != nil {
				t.Fatal(err)
			}
			tickets[round] = append(tickets[round], ticket)
		}
		if c.RunFor(100 * time.Millisecond); round < mayLag {
			continue
		}
		for _, ticket := range tickets[round-mayLag] {
			select {
			case <-ticket.Done():
			default:
				t.Fatalf("an event of round %d has waited for 5 s", round-mayLag)
			}
		}
	}
}

// Each disk has four times retention_bytes, and no group holds anything back. One member
// appends empty events, whose index is twice their size. Retention must still make room.
func TestRetentionMakesRoomWhateverTheSizeOfEvents(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	for name, events := range map[string][]lane.Fields{
		"1 KB":  slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: 1}, Value: make([]byte, 1000)}}, 112),
		"empty": slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: 1}}}, 4096),
	} {
		t.Run(name, func(t *testing.T) {
			l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(7 * 24 * time.Hour), RetentionBytes: 16 << 20})
			for _, n := range l.Nodes {
				n.Machine.Disk.SetCapacity(64 << 20)
			}
			for sent := 0; sent < 40<<20; sent += 112 << 10 {
				if _, _, err := l.producer.Add(nil, events); err != nil {
					t.Fatal(err)
				}
				if l.RunFor(20 * time.Millisecond); !l.append(100, 3*time.Minute) {
					s := l.status(0)
					t.Fatalf("appends have stopped for three minutes after %d MiB; low: %v, held by %v", sent>>20, s.DiskLow, s.HeldBy)
				}
			}
		})
	}
}

// Nobody is hostile. Each small event is synced by itself, and so takes a whole page of a segment.
func TestRetentionMakesRoomUnderATrickleOfSmallEvents(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(7 * 24 * time.Hour), RetentionBytes: 8 << 20})
	for _, n := range l.Nodes {
		n.Machine.Disk.SetCapacity(64 << 20)
	}
	for sent := range 12_000 {
		if !l.append(100, 3*time.Minute) {
			s := l.status(0)
			t.Fatalf("appends have stopped for three minutes after %d events of 100 bytes, which take %d MiB; held by %v", sent, s.StoredBytes>>20, s.HeldBy)
		}
	}
}
