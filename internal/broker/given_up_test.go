package broker_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// hoarder is a client that keeps by height the roots that come with the results of its pings.
type hoarder struct {
	client *client.Client
	links  []*transport.Link
	roots  map[uint64][]*wire.Signed
	steady int64
}

func newHoarder(c *client.Client) *hoarder {
	h := &hoarder{client: c, roots: map[uint64][]*wire.Signed{}}
	c.Connect() // to follow eras
	for id := range c.Trust.Cluster().Seats() {
		h.links = append(h.links, c.Keep(channel.Request, id, func(transport.Conn) transport.Handler {
			return transport.Handler{Receive: transport.Decoding(func(r *wire.FrontReply, _ []byte) (func(), error) {
				return func() { h.keep(r) }, nil
			})}
		}))
	}
	return h
}

func (h *hoarder) keep(r *wire.FrontReply) {
	h.steady = r.Clock
	for _, signed := range r.GetResult().GetRoots() {
		var root wire.Root
		_ = wire.Decode(signed.Body, &root)
		// A witness that is named twice would spoil the evidence.
		if !slices.ContainsFunc(h.roots[root.Height], func(s *wire.Signed) bool { return proto.Equal(s, signed) }) {
			h.roots[root.Height] = append(h.roots[root.Height], signed)
		}
	}
}

func (h *hoarder) newPing() *wire.Request {
	return &wire.Request{Nonce: loop.Random(h.client.Loop, identity.NonceSize), Expires: h.steady + int64(control.Lifetime), Op: &wire.Request_Ping{Ping: &wire.Ping{}}}
}

// submit signs in the client's era. The request's id is the same in each.
func (h *hoarder) submit(body *wire.Request) {
	cluster := h.client.Trust.Cluster()
	request, _ := h.client.Credential.SignRequest(cluster, body)
	for _, link := range h.links {
		if conn := link.Conn(); conn != nil {
			transport.Send(conn, &wire.FrontCall{Era: cluster.Era().Serial, Call: &wire.FrontCall_Submit{Submit: request.Signed}})
		}
	}
}

// accuse hands in all that looks like evidence in any era that the client knows.
func accuse(hostile *client.Client, roots []*wire.Signed) (accusations int) {
	for _, known := range hostile.Trust.Chain().Clusters() {
		for _, e := range evidence.FalseRoots(known, roots) {
			hostile.Accuse(wire.Seat(e.Broker), e)
			accusations++
		}
	}
	return accusations
}

// hoardSignedRoots pings for ever, and keeps by height the roots that come with the results.
func hoardSignedRoots(c *client.Client) map[uint64][]*wire.Signed {
	h := newHoarder(c)
	loop.Every(c.Loop, 20*time.Millisecond, func() { h.submit(h.newPing()) })
	return h.roots
}

// couldFrame reports whether f+1 brokers signed one of a height's roots, and some broker another.
func couldFrame(c *identity.Cluster, roots []*wire.Signed) bool {
	return slices.ContainsFunc(roots, func(truth *wire.Signed) bool {
		witnesses, differs := map[uint32]bool{}, false
		for _, r := range roots {
			if bytes.Equal(r.Body, truth.Body) {
				witnesses[r.Broker] = true
			} else {
				differs = true
			}
		}
		return differs && len(witnesses) >= c.Witnesses()
	})
}

// No broker lies here. One client of one member keeps what it was sent, and hands it in after a recovery.
func TestNoHonestBrokerIsCalledALiarAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rules       identity.Rules
		losesBlocks bool
	}{
		"that loses nothing": {identity.NewestRules, false}, "that gives up blocks": {identity.NewestRules, true}, "under the third rules": {identity.ThirdRules, true},
	} {
		t.Run(name, func(t *testing.T) {
			l, losesBlocks := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(test.rules) }), test.losesBlocks
			hostile, _ := l.Client(3, identity.Reader)
			roots := hoardSignedRoots(hostile)
			l.RunFor(time.Second)
			var backups []simhost.Snapshot
			for _, n := range l.Nodes {
				backups = append(backups, n.Machine.Disk.Snapshot())
			}
			l.RunFor(2 * time.Second)
			for id, n := range l.Nodes {
				if !losesBlocks {
					backups[id] = n.Machine.Disk.Snapshot()
				}
			}
			for id, n := range l.Nodes {
				n.Machine.Disk.Restore(backups[id])
				folder, err := datadir.Open(n.Machine.Disk.Mount(), l.Keys.Cluster.ID, wire.MemberID(id))
				if err != nil || folder.Votes.SetMustRejoin(true) != nil {
					t.Fatal("cannot mark the folder: ", err)
				}
			}
			for id := range wire.Seat(len(l.Nodes)) {
				l.Restart(id)
			}
			l.RunFor(2 * time.Second)
			l.apply(l.plan(3))
			l.Await("every broker votes", 20*time.Second, l.AllVoting)
			l.Reopen()
			l.RunFor(5 * time.Second)

			if losesBlocks && !slices.ContainsFunc(slices.Collect(maps.Values(roots)), func(r []*wire.Signed) bool { return couldFrame(l.Keys.Cluster, r) }) {
				t.Fatal("no height has roots of both histories")
			}
			for _, ofHeight := range roots {
				accuse(hostile, ofHeight)
			}
			l.RunFor(5 * time.Second)
			if liars := l.status(0).GetLiars(); len(liars) > 0 {
				t.Errorf("status marks the honest brokers %v as LIED", liars)
			}
		})
	}
}

// offeringOld is the network of a hostile broker that answers repair from its folder of the old history.
type offeringOld struct {
	transport.Network
	old    *datadir.View
	notary *identity.Notary
	trust  *identity.Trust
}

func (n offeringOld) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	if ch.Name == repair.Channel.Name {
		open = func(c transport.Conn) transport.Handler {
			return transport.Handler{Receive: transport.Decoding(func(m *wire.RepairAsk, _ []byte) (func(), error) {
				answer, body := n.answer(m)
				transport.Send(c, answer, body...)
				return nil, nil
			})}
		}
	}
	n.Network.Serve(l, ch, open)
}

func (n offeringOld) answer(m *wire.RepairAsk) (answer *wire.RepairAnswer, body [][]byte) {
	answer = &wire.RepairAnswer{}
	switch m.Kind {
	case wire.RepairAsk_OFFER:
		offer := &wire.CheckpointOffer{} // nothing is settled
		for _, o := range n.old.Offers() {
			offer.Checkpoints = append(offer.Checkpoints, o.Wire())
		}
		answer.Offer = n.notary.In(n.trust.Cluster().Era()).Sign(repair.DomainOffer, offer)
	case wire.RepairAsk_BUNDLES:
		names, _ := n.old.NamesIn(m.Height, m.Bundles)
		body, _ = n.old.Bundles.ReadParts(payloads.Wholes(names))
		for _, b := range body {
			answer.Sizes = append(answer.Sizes, uint32(len(b)))
		}
	}
	return answer, body
}

// lateToAgree is a network whose connections for agreement come up only once a test says so.
type lateToAgree struct {
	transport.Network
	late *bool
}

func (n lateToAgree) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	if *n.late && ch.Name == order.Channel.Name {
		l.Post(func() { failed(errors.New("timed out")) })
		return
	}
	n.Network.Dial(l, ch, to, open, failed)
}

func (n lateToAgree) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, func(c transport.Conn) transport.Handler {
		if *n.late && ch.Name == order.Channel.Name {
			c.Close()
			return transport.Handler{}
		}
		return open(c)
	})
}

// Brokers 5 and 6 are hostile. A recovery without 3 and 4 gives up some history, and then those two start: 3 on an
// empty folder, and 4 on its old one, which it offers for a second before it learns that it must stop. Broker 3
// refuses the old checkpoint, but has stored its chapters by then.
func TestARefusedCheckpointLeavesNoChaptersBehind(t *testing.T) {
	t.Parallel()
	for name, leftOutStarts := range map[string]bool{"broker 4 stays down": false, "broker 4 starts": true} {
		t.Run(name, func(t *testing.T) {
			l := startLoaded(t, 7, keepAll())
			appendValues := func(count int, value byte, size int) {
				for range count {
					if _, _, err := l.producer.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1, Number: 1}, Value: bytes.Repeat([]byte{value}, size)}}); err != nil {
						t.Fatal(err)
					}
					l.appendMany(1, 1)
				}
			}
			for l.status(0).Checkpoint < 2200 { // so that the first blocks are gone
				l.appendMany(20, 1)
			}
			l.RunFor(time.Second)
			l.Nodes[0].Kill()
			l.Nodes[3].Kill()
			l.RunFor(time.Second)
			appendValues(400, 'o', 1000)
			l.RunFor(time.Second)
			for _, n := range l.Nodes {
				n.Kill()
			}
			for _, id := range []wire.Seat{5, 6} {
				old, err := datadir.OpenView(copyOf(l.Nodes[id].Machine.Disk).Mount())
				if err != nil {
					t.Fatal(err)
				}
				l.Nodes[id].Machine.Disk.Wipe()
				l.Restart(id, func(cfg *broker.Config) { cfg.Network = offeringOld{cfg.Network, old, cfg.Notary, cfg.Trust} })
			}
			l.Restart(0)
			l.Nodes[3].Machine.Disk.Wipe()
			l.wipe(1, 2)
			l.apply(l.plan(5))
			l.Await("the five vote", 20*time.Second, l.AllVoting)
			l.Reopen()
			core, _ := l.Client(0, identity.Producer)
			l.producer = nil
			producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { l.producer = p })
			l.Await("a new producer opens", 10*time.Second, func() bool { return l.producer != nil })
			appendValues(10, 'n', 3000)

			late := true
			for _, n := range l.Nodes[:3] {
				n.Machine.Latency = 5 * time.Millisecond
			}
			if leftOutStarts {
				l.Restart(4, func(cfg *broker.Config) {
					cfg.Network, cfg.Fatal = lateToAgree{cfg.Network, &late}, func(error) { l.Nodes[4].Kill() }
				})
			}
			l.Restart(3)
			l.RunFor(time.Second)
			late = false
			l.Await("broker 4 has stopped, and broker 3 votes", 30*time.Second, func() bool { return !l.Nodes[4].Alive() && l.AllVoting() })
			for _, n := range l.Nodes[:3] {
				n.Machine.Latency = 0
			}
			appendValues(590, 'n', 3000)
			l.RunFor(2 * time.Minute)

			view, err := datadir.OpenView(copyOf(l.Nodes[3].Machine.Disk).Mount())
			if err != nil {
				t.Fatal(err)
			}
			var wrong, unreadable int
			for offset := range uint64(600) {
				if run, err := view.History.ReadLane(lane.ID{Topic: 1, Number: 1}, offset, 1); err != nil || len(run.Entries) == 0 {
					unreadable++
				} else if _, value := run.Entries[0].Event.KeyValue(); value[0] != 'n' {
					wrong++
				}
			}
			if wrong+unreadable > 0 {
				t.Errorf("broker 3 says that it lacks %d blocks. Of 600 offsets, it reads given-up events at %d, and nothing at %d", l.status(3).MissingBlocks, wrong, unreadable)
			}
		})
	}
}

func TestARootOfAGivenUpHistoryStopsNoBroker(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before", "after", "after, under a later term"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			reportGivenUpRoot(t, identity.NewestRules, when)
		})
	}
}

// The third rules do not date a recovery, so only its sender can say which history a report is of.
func TestARootOfAGivenUpHistoryStopsNoBrokerUnderTheThirdRules(t *testing.T) {
	reportGivenUpRoot(t, identity.ThirdRules, "after")
}

// A recovery leaves out honest broker 4, which has executed blocks that it gives up. Its root for one of those
// reaches the others before the recovery or after it. Two liars then name false roots. A broker that stops fails the test.
func reportGivenUpRoot(t *testing.T, rules identity.Rules, when string) {
	l := startLoadedWith(t, 7, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(rules) })
	l.appendMany(3, 1)
	l.Nodes[0].Kill()
	l.appendMany(40, 1)
	givenUp := l.status(4).Executed
	last := &wire.Report{Steady: l.Now().UnixNano(), Executed: givenUp, Root: make([]byte, proof.Size)}
	for _, n := range l.Nodes {
		n.Kill()
	}
	l.Restart(0)
	l.wipe(1, 2, 3, 5, 6)
	if when == "before" {
		l.reportOnce(4, last)
	}
	l.apply(l.plan(6))
	l.Await("the six vote", 20*time.Second, l.AllVoting)
	l.Reopen()
	if when == "after" {
		l.RunFor(3 * time.Second) // so that all have executed the recovery
		l.reportOnce(4, last)     // as it does when it starts, before it hears that it must stop
	}
	if when == "after, under a later term" { // only the report's date then shows which history it is of
		l.RunFor(3 * time.Second)
		l.reportOnceIn(math.MaxUint64, 4, last)
	}
	l.Await("the new history is the longer", 5*time.Minute, func() bool { return l.status(0).Executed > givenUp+5 })
	for _, liar := range []wire.Seat{5, 6} {
		l.Nodes[liar].Kill()
		l.RunFor(100 * time.Millisecond)
		l.reportOnceIn(math.MaxUint64, liar, &wire.Report{Steady: math.MaxInt64, Executed: l.status(0).Executed, Root: make([]byte, proof.Size)})
	}
}

// lateFeeds is a network on which what sources say can be held back.
type lateFeeds struct {
	transport.Network
	late bool
}

func (n *lateFeeds) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(conn transport.Conn) transport.Handler {
		h := open(conn)
		receive := h.Receive
		h.Receive = func(f transport.Frame) (func(), error) {
			if n.late && ch.Name == delivery.Channel.Name {
				return nil, nil
			}
			return receive(f)
		}
		return h
	}, failed)
}

// The worker hears that its session has ended before any source tells it of the recovery.
func TestAWorkerWhoseGroupWasGivenUpLearnsThatItsEventsWereLost(t *testing.T) {
	t.Parallel()
	for _, leaves := range []bool{false, true} {
		t.Run(fmt.Sprint("leaves=", leaves), func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 4, keepAll())
			l.RunFor(time.Second)
			l.Nodes[3].Kill()
			next := control.Unchanged(l.Keys.Cluster)
			group := proto.CloneOf(identitytest.New(4, 1).Cluster.Config.Groups[0])
			group.Name = "later"
			next.Groups = append(next.Groups, group)
			l.Carry(next, 0, 1, 2)

			core, process := l.Client(0, identity.Worker)
			network := &lateFeeds{Network: core.Network}
			core.Network = network
			handled, err := 0, error(nil)
			observer := worker.Observer{Stopped: func(e error) { err = e }}
			runner := worker.Run(worker.Config{Client: core, Group: group.Name, Observer: observer}, 100, func(call worker.Call, done func(error)) func(wire.Cause) {
				handled += len(call.Events)
				done(nil)
				return nil
			})
			l.appendMany(2, 100)
			l.Await("the worker has events", 10*time.Second, func() bool { return handled >= 2 })
			l.RunFor(time.Second)
			process.Freeze()
			network.late = true

			l.Restart(3)
			l.wipe(0, 1, 2)
			l.apply(l.plan(3))
			l.Await("every broker votes", 20*time.Second, l.AllVoting)
			l.Reopen()
			if process.Thaw(); leaves {
				runner.Leave()
			}
			if l.RunFor(20 * time.Second); !errors.Is(err, client.ErrHistoryLost) {
				t.Errorf("events that it handled are gone, and it stopped with %v", err)
			}
		})
	}
}

// lostResults loses the replies that have results while lost is set.
type lostResults struct {
	transport.Network
	lost bool
}

func (n *lostResults) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(conn transport.Conn) transport.Handler {
		h := open(conn)
		receive := h.Receive
		h.Receive = func(f transport.Frame) (func(), error) {
			var reply wire.FrontReply
			if n.lost && ch.Name == channel.Request.Name && wire.Decode(f.Head, &reply) == nil && reply.Result != nil {
				return nil, nil
			}
			return receive(f)
		}
		return h
	}, failed)
}

// Its first check of the history has passed by then.
func TestAWorkerThatAwaitsItsLastResultLearnsThatItsEventsWereLost(t *testing.T) {
	t.Parallel()
	for _, timeIsUp := range []bool{false, true} {
		t.Run(fmt.Sprint("time is up=", timeIsUp), func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Groups = keepAll(), identitytest.New(4, 1).Cluster.Config.Groups })
			core, _ := l.Client(0, identity.Worker)
			network := &lostResults{Network: core.Network}
			core.Network = network
			held, handled, stopped, err := 0, 0, false, error(nil)
			runner := worker.Run(worker.Config{Client: core, Group: identitytest.Group, Observer: worker.Observer{
				Granted:   func(*worker.Lane) { held++ },
				Lost:      func(*worker.Lane, wire.Cause) { held-- },
				Committed: func(*worker.Lane, uint64, uint64) {},
				Stopped:   func(e error) { stopped, err = true, e },
			}}, 100, func(call worker.Call, done func(error)) func(wire.Cause) {
				handled += len(call.Events)
				done(nil)
				return nil
			})
			l.RunFor(time.Second)
			l.Nodes[3].Kill()
			network.lost = true
			l.appendMany(2, 100)
			l.Await("the worker has events", 10*time.Second, func() bool { return handled >= 2 })
			runner.Leave()
			l.Await("its lanes are handed over", 5*time.Second, func() bool { return held == 0 })
			l.RunFor(100 * time.Millisecond)

			l.Restart(3)
			l.wipe(0, 1, 2)
			l.apply(l.plan(3))
			l.Await("it hears of the recovery", 20*time.Second, func() bool { return core.Era().Serial > 0 })
			if stopped {
				t.Fatalf("it did not wait for its result, and stopped with %v", err)
			}
			if timeIsUp {
				runner.StopWaiting(client.ErrUnknown)
			}
			if l.RunFor(10 * time.Second); !errors.Is(err, client.ErrHistoryLost) {
				t.Errorf("events that it handled are gone, and it stopped with %v", err)
			}
		})
	}
}

// relayOneBatchAs has a member's relay open a stream, and put one batch in it.
func (l *loaded) relayOneBatchAs(member wire.Seat, b *batch.Batch) {
	l.t.Helper()
	relay, _ := l.Client(wire.MemberID(member), identity.Relay)
	open := &wire.OpenStream{Address: "relay:7400", Key: relay.Credential.Peer.Key[:]}
	stream := l.request(relay, &wire.Request{Op: &wire.Request_OpenStream{OpenStream: open}}, 5*time.Second).GetStream().GetId()
	bundle := batchtest.Bundle(relay.Trust.Cluster(), relay.Credential, wire.StreamID(stream), 0, b)
	for id := range wire.Seat(len(l.Nodes)) {
		link := relay.Keep(channel.Stream, id, func(c transport.Conn) transport.Handler {
			transport.Send(c, &wire.ToIntake{Stream: stream})
			return transport.Handler{Receive: transport.Decoding(func(m *wire.ToRelay, _ []byte) (func(), error) {
				if m.Status != nil && m.Status.Resend != nil {
					c.Send(nil, bundle.Bytes)
				}
				return nil, nil
			})}
		})
		defer link.Close()
	}
	l.RunFor(3 * time.Second)
}

func (l *loaded) endOfSecondLane(core *client.Client) uint64 {
	describe := &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}
	return l.request(core, describe, 10*time.Second).GetTopic().GetEnds()[1]
}

// A payment is acknowledged, and its producer closes. A recovery gives up both. The bank compares its
// records with the log, as recovery.md says, and sends the payment again if it is missing. One hostile
// member, whose broker had the signed batch as all did, then puts that in a bundle.
func TestAClosedProducersLostBatchCannotBeAppendedAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, lossy := range map[string]bool{"the recovery loses nothing": false, "the recovery loses the batch and the close": true} {
		t.Run(name, func(t *testing.T) {
			l := startLoaded(t, 7, keepAll())
			l.appendMany(30, 2000)
			bank, _ := l.Client(5, identity.Producer|identity.Reader)
			pay := func(before func()) *batch.Batch {
				opened := l.request(bank, &wire.Request{Op: &wire.Request_OpenProducer{OpenProducer: &wire.OpenProducer{}}}, 10*time.Second)
				session := opened.GetProducer().GetSession()
				before()
				payment := lane.Fields{Lane: lane.ID{Topic: 1, Number: 1}, Value: []byte("pay 10")}
				b := batchtest.Batch(bank.Trust.Cluster(), bank.Credential, batch.Terms{Session: wire.SessionID(session)}, payment)
				l.relayOneBatchAs(0, b)
				closing := &wire.Request{Op: &wire.Request_CloseProducer{CloseProducer: &wire.CloseProducer{Session: session}}}
				if l.request(bank, closing, 10*time.Second) == nil || l.endOfSecondLane(bank) != 1 {
					t.Fatal("the payment was not appended, or its producer did not close")
				}
				return b
			}
			kept := pay(func() {
				if l.RunFor(time.Second); lossy {
					l.Nodes[5].Kill()
					l.Nodes[6].Kill()
				}
			})
			l.RunFor(time.Second)
			if lossy {
				l.Restart(5)
				l.Restart(6)
			}
			l.wipe(0, 1, 2, 3, 4)
			l.apply(l.plan(5))
			l.Await("every broker votes", 30*time.Second, l.AllVoting)
			l.Reopen()
			l.RunFor(5 * time.Second)
			if l.endOfSecondLane(bank) == 0 {
				pay(func() {})
			}

			l.relayOneBatchAs(4, kept)

			if end := l.endOfSecondLane(bank); end != 1 {
				t.Errorf("the payment is in the log %d times", end)
			}
		})
	}
}

// The lock has one producer's batch. The block that it replaces has another's too, so one order of the two moves the first.
func TestAProducerIsToldIfARecoveryKeptItsBatchAtAnotherOffset(t *testing.T) {
	moved := 0
	for first := range 2 {
		l := startLoaded(t, 4, keepAll())
		var producers [2]*producer.Producer
		for i := range producers {
			core, _ := l.Client(wire.MemberID(i+1), identity.Producer)
			producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { producers[i] = p })
			l.Await("the producer opens", 5*time.Second, func() bool { return producers[i] != nil })
		}
		send := func(p *producer.Producer) producer.Ticket {
			ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1, Number: 1}}})
			if err != nil {
				t.Fatal(err)
			}
			l.RunFor(50 * time.Millisecond)
			return ticket
		}
		p := producers[first]
		var ticket producer.Ticket
		height, goOn, _ := l.decideLock(t, true, func() {
			ticket = send(p)
			send(producers[1-first])
		})
		goOn()
		l.Await("every broker votes", time.Minute, l.AllVoting)
		l.RunFor(20 * time.Second)

		var kept *wire.EventFacts
		core, _ := l.Client(1, identity.Reader|identity.Admin) // the cluster is still closed
		asked := &wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: 1, Lane: 1}}}
		query.NewClient(core).Ask(asked, time.Second, func(a *wire.Attested, _ error) { kept = a.GetAnswer().GetEvent() })
		l.RunFor(2 * time.Second)
		_, offsets, err := ticket.Outcome()
		if err != nil || kept.GetHeight() != height || kept.GetSession() != uint64(p.Session()) {
			t.Fatalf("the send ended with %v, and the lock %d did not keep it at offset 0: %v", err, height, kept)
		}
		if offsets[0] != 0 {
			moved++
		}
		if lost := errors.Is(p.GivenUp(), client.ErrHistoryLost); lost != (offsets[0] != 0) {
			t.Errorf("the producer was told offset %d, the log has its event at 0, and it has the error %v", offsets[0], p.GivenUp())
		}
	}
	if moved != 1 {
		t.Errorf("%d of the two orders moved the event", moved)
	}
}

// claimRootOnce has the thief of a broker's key report a root to the first four brokers.
func (l *loaded) claimRootOnce(id wire.Seat, height uint64) {
	l.reportOnce(id, &wire.Report{Executed: height, Root: make([]byte, proof.Size)})
}

func (l *loaded) reportOnce(id wire.Seat, body *wire.Report) { l.reportOnceIn(0, id, body) }

// reportOnceIn first says that the broker's last block is of a term.
func (l *loaded) reportOnceIn(term uint64, id wire.Seat, body *wire.Report) {
	report := control.SignReport(l.Keys.Cluster, l.Keys.Notary(id), body)
	thief := l.Nodes[id].Machine.Start(identity.NewTrust(l.Keys.Cluster), l.Keys.Credential(wire.MemberID(id), identity.Broker))
	for to := range wire.Seat(4) {
		thief.Network.Dial(thief.Loop, order.Channel, transport.BrokerOf(l.Keys.Cluster, wire.MemberID(to)), func(conn transport.Conn) transport.Handler {
			transport.Send(conn, &wire.OrderFrame{Content: &wire.OrderFrame_Ping{Ping: &wire.OrderPing{Term: term}}})
			transport.Send(conn, &wire.OrderFrame{Report: report.Signed})
			return transport.Handler{}
		}, func(err error) { l.t.Error(err) })
	}
	l.RunFor(200 * time.Millisecond)
	thief.Kill()
}

// Only one member is hostile at a time, and each has its key replaced and its broker started afresh before the next
// turns. Each has named a false root for one height to come. A broker that stops fails the test.
func TestRootsUnderReplacedKeysStopNoBroker(t *testing.T) {
	t.Parallel()
	for name, thieves := range map[string]int{"two": 2, "three": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 7, keepAll())
			const height = 200
			known := l.Keys.Cluster
			for id := wire.Seat(6); int(id) > 6-thieves; id-- {
				l.Nodes[id].Kill()
				l.RunFor(time.Second)
				l.claimRootOnce(id, height)

				key, next := l.Keys.Key(fmt.Sprint("replacement-", id)), control.Unchanged(known)
				next.Members[id].BrokerKey = key.Public().(ed25519.PublicKey)
				l.Carry(next, 0, 1, 2, 3, wire.MemberID((id+2)%3+4))
				l.RunFor(time.Second)
				var err error
				if known, err = known.Next(next); err != nil {
					t.Fatal(err)
				}
				l.Nodes[id].Machine.Disk.Wipe()
				node, trust, credential := l.Nodes[id], identity.NewTrust(known), l.Keys.BrokerCredential(wire.MemberID(id), key)
				node.Process = node.Machine.Start(trust, credential)
				if node.Broker, err = broker.Start(broker.Config{
					Loop: node.Loop, Network: node.Network, Disk: node.Disk, Log: node.Log, Genesis: l.Keys.Cluster, Trust: trust,
					Credential: credential, Notary: identity.NewNotary(known, wire.MemberID(id), key), Fatal: func(err error) { t.Errorf("broker %d stopped: %v", id, err) },
				}); err != nil {
					t.Fatal(err)
				}
				l.Await("all vote", 20*time.Second, l.AllVoting)
			}
			if l.status(0).Height >= height {
				t.Fatal("the height has passed already")
			}
			l.Await("the cluster passes that height", 5*time.Minute, func() bool { return t.Failed() || l.status(0).Executed > height+2 })
			l.RunFor(time.Second)
		})
	}
}

// fewResults lets a producer hear of so many results.
type fewResults struct {
	transport.Network
	left *int
}

func (n fewResults) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, func(c transport.Conn) transport.Handler {
		h := open(c)
		if receive := h.Receive; receive != nil && ch.Name == channel.Produce.Name {
			h.Receive = transport.Decoding(func(m *wire.ToProducer, _ []byte) (func(), error) {
				if m.Result != nil {
					if *n.left == 0 {
						return nil, nil
					}
					*n.left--
				}
				return receive(transport.Frame{Head: wire.Encode(m)})
			})
		}
		return h
	}, failed)
}

// The producer has heard that one batch was turned back, and waits for the one behind it. A recovery
// gives up both, so the cluster waits for a sequence that the producer will never send again.
func TestAProducerEndsIfARecoveryGivesUpTheTurningBackOfItsBatch(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	for i, readers := range [][]uint32{{0, 1}, {0, 1, 2, 3}} {
		next := control.Unchanged(l.Keys.Cluster)
		next.Version += uint64(i)
		next.Topics[0].Readers, next.Topics[0].Private = readers, false
		l.Carry(next, 0, 1, 2)
		l.RunFor(time.Second)
	}
	core, _ := l.Client(0, identity.Producer)
	left := 1
	core.Network = fewResults{core.Network, &left}
	var p *producer.Producer
	var resolved int
	producer.Open(producer.Config{Client: core, Resolved: func(*producer.Batch) { resolved++ }}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
	l.Await("the producer opens", 5*time.Second, func() bool { return p != nil })
	l.RunFor(time.Second)
	l.Nodes[3].Kill()
	var tickets []producer.Ticket
	for range 2 {
		ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: []byte("pay 10")}})
		if tickets = append(tickets, ticket); err != nil {
			t.Fatal(err)
		}
		l.RunFor(time.Millisecond)
	}
	l.Await("the first is turned back", 10*time.Second, func() bool { return left == 0 })

	l.wipe(0, 1, 2)
	l.Restart(3)
	l.RunFor(time.Second) // it gives no account while it replays its log
	l.apply(l.plan(3))
	left = -1
	l.Await("both sends have an outcome", time.Minute, func() bool { return resolved == 2 })
	for _, ticket := range tickets {
		if _, _, err := ticket.Outcome(); !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrHistoryLost) {
			t.Errorf("got %v", err)
		}
	}
}

// losingVotes is a network that loses some of the votes that its broker sends.
type losingVotes struct {
	transport.Network
	lose func(to wire.Seat, claim agree.Claim) bool
}

func (n losingVotes) opener(ch transport.Channel, open transport.Opener) transport.Opener {
	if ch.Name != order.Channel.Name {
		return open
	}
	return func(c transport.Conn) transport.Handler { return open(&losingVotesConn{c, n}) }
}

func (n losingVotes) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, n.opener(ch, open))
}

func (n losingVotes) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, n.opener(ch, open), failed)
}

type losingVotesConn struct {
	transport.Conn
	network losingVotes
}

func (c *losingVotesConn) Send(head []byte, body ...[]byte) {
	var frame wire.OrderFrame
	if wire.Decode(head, &frame) == nil {
		if claim, err := agree.Peek(frame.GetAgreement()); err == nil && c.network.lose(wire.Seat(c.Peer().Member), claim) {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
			head, body = wire.Encode(&frame), nil
		}
	}
	c.Conn.Send(head, body...)
}

// decideLock has one broker alone lock a block of what fill sends, and the others decide another in its place. A recovery from
// its disk carries the lock, and the cluster stalls just after the opening. After that, goOn ends the stall, and undo
// has a second recovery go on from the others' disks, which end at that other block unless they went further.
func (l *loaded) decideLock(t *testing.T, further bool, fill func()) (height uint64, goOn, undo func()) {
	t.Helper()
	lose := func(_, _ wire.Seat, _ agree.Claim) bool { return false }
	start := func(ids ...wire.Seat) {
		for _, id := range ids {
			l.Restart(id, func(c *broker.Config) {
				c.Network = losingVotes{c.Network, func(to wire.Seat, claim agree.Claim) bool { return lose(id, to, claim) }}
			})
		}
		l.RunFor(2 * time.Second)
	}
	for _, n := range l.Nodes {
		n.Kill()
	}
	start(0, 1, 2, 3)
	l.append(1, 20*time.Second)

	old := l.status(0)
	height, leader, lone := old.Height+1, wire.Seat(old.Leader), wire.Seat(old.Leader+3)%4
	others := []wire.Seat{leader, (leader + 1) % 4, (leader + 2) % 4}
	lose = func(from, to wire.Seat, claim agree.Claim) bool {
		return claim.Height == height && claim.Term == old.Term && claim.NamesBlock() && from != leader && to != lone ||
			claim.Height > height && !further
	}
	fill()
	l.Nodes[lone].Kill()
	l.RunFor(3 * time.Second)
	newer := map[wire.Seat]simhost.Snapshot{}
	for _, id := range others {
		newer[id] = l.Nodes[id].Machine.Disk.Snapshot()
	}

	for _, id := range others {
		l.Nodes[id].Machine.Disk.Wipe()
	}
	lose = func(_, _ wire.Seat, claim agree.Claim) bool { return claim.Height > height+1 }
	start(0, 1, 2, 3)
	l.apply(l.plan(3))
	l.Await("the lock is carried", 10*time.Second, func() bool { return l.status(int(lone)).Height == height+1 })

	goOn = func() { lose = func(_, _ wire.Seat, _ agree.Claim) bool { return false } }
	return height, goOn, func() {
		l.Nodes[lone].Machine.Disk.Wipe()
		for _, id := range others {
			disk := l.Nodes[id].Machine.Disk
			disk.Restore(newer[id])
			if folder, err := datadir.Open(disk.Mount(), l.Keys.Cluster.ID, wire.MemberID(id)); err != nil || folder.Votes.SetMustRejoin(true) != nil {
				t.Fatal("cannot mark the folder: ", err)
			}
		}
		goOn()
		start(0, 1, 2, 3)
		l.apply(l.plan(3))
	}
}

// undoLock runs meanwhile between decideLock and its undoing. It returns the lock's height, and a client that knows of the second recovery.
func (l *loaded) undoLock(t *testing.T, further bool, fill func(), meanwhile func(height uint64)) (uint64, *client.Client) {
	t.Helper()
	height, _, undo := l.decideLock(t, further, fill)
	meanwhile(height)
	undo()
	return height, l.recoveredClient()
}

func (l *loaded) recoveredClient() *client.Client {
	l.Await("every broker votes", 20*time.Second, l.AllVoting)
	var info *wire.ClusterInfo
	core, _ := l.Client(1, identity.Reader)
	core.Describe(10*time.Second, func(described *wire.ClusterInfo, _ error) { info = described })
	l.Await("the cluster answers", 10*time.Second, func() bool { return info != nil })
	return core
}

func TestAProofOfALockThatAnUndoneRecoveryDecidedFalls(t *testing.T) {
	t.Run("the newer disks go further", func(t *testing.T) { proveUndoneLock(t, true) })
	t.Run("they end at its height", func(t *testing.T) { proveUndoneLock(t, false) })
}

// The lock's date is that of the kept blocks.
func TestAProofOfALockThatAnUndoneRecoveryDecidedUnderTheThirdRulesFalls(t *testing.T) {
	l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(identity.ThirdRules) })
	height, goOn, undo := l.decideLock(t, true, func() { l.append(2, 50*time.Millisecond) })
	goOn()
	l.Await("every broker votes", time.Minute, l.AllVoting)
	undone := l.proveSecondEvent(height)
	undo()
	l.wantOnlyTheKeptEventProved(undone, height, l.recoveredClient())
}

func proveUndoneLock(t *testing.T, further bool) {
	l := startLoaded(t, 4, keepAll())
	var undone *wire.EventProof
	height, core := l.undoLock(t, further, func() { l.append(2, 50*time.Millisecond) }, func(height uint64) { undone = l.proveSecondEvent(height) })
	l.wantOnlyTheKeptEventProved(undone, height, core)
}

func (l *loaded) proveSecondEvent(height uint64) *wire.EventProof {
	core, _ := l.Client(1, identity.Reader|identity.Admin) // the cluster may be closed
	p, asked := &wire.EventProof{}, &wire.Query{Height: height, Attest: true, Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: 1, Offset: 1}}}
	query.NewClient(core).Ask(asked, 2*time.Second, func(a *wire.Attested, _ error) { p.Event, p.Opening = a, core.Era().Opening })
	l.RunFor(3 * time.Second)
	return p
}

func (l *loaded) wantOnlyTheKeptEventProved(undone *wire.EventProof, height uint64, core *client.Client) {
	t, known := l.t, core.Trust.Cluster()
	again := l.proveSecondEvent(height)
	if _, err := dispute.VerifyEvent(known, again); err != nil || dispute.Stands(again, known, nil) != nil {
		t.Fatalf("the event that was kept cannot be proved: %v", err)
	}
	kept := again.Event.Answer.Event
	if e, err := dispute.VerifyEvent(known, undone); err == nil && dispute.Stands(undone, known, nil) == nil && !proto.Equal(e.Facts, kept) {
		t.Errorf("after the recovery, a proof stands that dates the event %d, in block %d, though the log says %d, in block %d",
			e.Facts.Time, e.Facts.Height, kept.GetTime(), kept.GetHeight())
	}
}

// No broker lies here. A client's ping is in both blocks, and it asks for the result in both histories.
func TestNoHonestBrokerIsCalledALiarForALockThatAnUndoneRecoveryDecided(t *testing.T) {
	l := startLoaded(t, 4, keepAll())
	hostile, _ := l.Client(3, identity.Reader)
	h := newHoarder(hostile)
	height, _ := l.undoLock(t, true, func() {
		ping := h.newPing()
		h.submit(ping)
		loop.Every(hostile.Loop, 200*time.Millisecond, func() { h.submit(ping) })
		l.RunFor(50 * time.Millisecond)
	}, func(uint64) { l.RunFor(3 * time.Second) })
	roots := h.roots[height]
	if !couldFrame(l.Keys.Cluster, roots) {
		t.Fatalf("the ping brought %d roots of block %d, and not those of both histories", len(roots), height)
	}

	if accusations := accuse(hostile, roots); accusations > 0 {
		t.Errorf("%d pieces of evidence say that honest brokers signed false roots for block %d", accusations, height)
	}
	l.RunFor(5 * time.Second)
	if liars := l.status(0).GetLiars(); len(liars) > 0 {
		t.Errorf("status marks the honest brokers %v as LIED", liars)
	}
}

func TestNoHonestBrokerIsCalledALiarWhileARecoveryStallsAfterALock(t *testing.T) {
	l := startLoaded(t, 4, keepAll())
	hostile, _ := l.Client(3, identity.Reader)
	h := newHoarder(hostile)
	height, _, _ := l.decideLock(t, true, func() {
		ping := h.newPing()
		h.submit(ping)
		loop.Every(hostile.Loop, 200*time.Millisecond, func() { h.submit(ping) })
		l.RunFor(50 * time.Millisecond)
	})
	l.RunFor(3 * time.Second)
	if accuse(hostile, h.roots[height]); !couldFrame(l.Keys.Cluster, h.roots[height]) {
		t.Fatal("the ping did not bring the roots of both histories")
	}
	l.RunFor(5 * time.Second)
	if liars := l.status(0).GetLiars(); len(liars) > 0 {
		t.Errorf("status marks the honest brokers %v as LIED", liars)
	}
}

// The second recovery goes on from well above all that it saw.
func TestAReaderThatTookAnEventFromALockThatAnUndoneRecoveryDecidedIsTold(t *testing.T) {
	l := startLoaded(t, 4, keepAll())
	var taken []fetch.Event
	var failure error
	l.undoLock(t, true, func() { l.append(2, 50*time.Millisecond) }, func(uint64) {
		core, _ := l.Client(1, identity.Reader|identity.Admin) // the cluster is closed
		reader := fetch.NewReader(core, 1, []fetch.Span{{From: 1, To: math.MaxUint64}})
		var next func([]fetch.Batch, error)
		next = func(batches []fetch.Batch, err error) {
			for _, b := range batches {
				taken = append(taken, b.Events...)
			}
			if failure = err; err == nil {
				reader.Next(next)
			}
		}
		reader.Next(next)
		l.Await("the lock's event is read", 3*time.Second, func() bool { return len(taken) == 1 })
	})
	if l.RunFor(10 * time.Second); !errors.Is(failure, client.ErrHistoryLost) {
		t.Errorf("the reader has %d events, and the error %v", len(taken), failure)
	}
}

// untoldLoss is a cluster whose last ten events were acknowledged and handled, and are on no disk that is left.
type untoldLoss struct {
	*loaded
	runner  *worker.Runner
	handled int
	stopped bool
	err     error
}

func startUntoldLoss(t *testing.T) *untoldLoss {
	keys := identitytest.New(7, 1, func(c *wire.Cluster) { c.Settings = keepAll() }, identitytest.Stores(1))
	u := &untoldLoss{loaded: &loaded{Cluster: brokertest.Start(t, keys.Cheap(), 1), t: t}}
	u.Relay(5)
	core, _ := u.Client(5, identity.Producer)
	producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { u.producer = p })
	u.Await("the producer opens", 5*time.Second, func() bool { return u.producer != nil })
	core, _ = u.Client(5, identity.Worker)
	observer := worker.Observer{Stopped: func(err error) { u.stopped, u.err = true, err }}
	u.runner = worker.Run(worker.Config{Client: core, Group: identitytest.Group, Observer: observer}, 100,
		func(call worker.Call, done func(error)) func(wire.Cause) {
			u.handled += len(call.Events)
			core.Loop.Post(func() { done(nil) })
			return func(wire.Cause) {}
		})
	u.appendMany(10, 100)
	u.RunFor(time.Second)
	u.Nodes[5].Kill()
	u.Nodes[6].Kill()
	u.appendMany(10, 100)
	u.Await("the worker has them all", 5*time.Second, func() bool { return u.handled == 20 })
	u.RunFor(time.Second)
	for _, n := range u.Nodes[:5] {
		n.Machine.Disk.Wipe()
		n.Stores[0].Machine.Disk.Wipe()
	}
	return u
}

func (u *untoldLoss) recoverFromLaggards() {
	for id := range wire.Seat(7) {
		if u.Restart(id); id < 5 {
			u.RestartStore(id, 0)
		}
	}
	u.RunFor(2 * time.Second)
	u.apply(u.plan(5))
	u.Await("every broker votes", 20*time.Second, u.AllVoting)
	u.Reopen()
	u.RunFor(30 * time.Second)
}

// guarantees.md: "A client whose history was lost stops with ErrHistoryLost."
func TestAProducerThatSendsNoMoreLearnsThatItsEventsWereLost(t *testing.T) {
	t.Parallel()
	for name, sendsAgain := range map[string]bool{"control, it sends again": true, "it only closes": false} {
		t.Run(name, func(t *testing.T) {
			u := startUntoldLoss(t)
			u.recoverFromLaggards()
			if sendsAgain {
				u.append(100, 10*time.Second)
			}
			closed, err := false, error(nil)
			u.producer.Drain(func(e error) { closed, err = true, e })
			u.Await("the producer closes", 10*time.Second, func() bool { return closed })
			if !errors.Is(err, client.ErrHistoryLost) {
				t.Errorf("ten of its acknowledged events are gone, and it ended with %v", err)
			}
		})
	}
}

func TestAWorkerThatIsLeavingLearnsThatItsEventsWereLost(t *testing.T) {
	t.Parallel()
	for name, leaves := range map[string]bool{"control, it stays": false, "it is leaving": true} {
		t.Run(name, func(t *testing.T) {
			u := startUntoldLoss(t)
			if leaves {
				u.runner.Leave()
			}
			u.recoverFromLaggards()
			if !u.stopped || !errors.Is(u.err, client.ErrHistoryLost) {
				t.Errorf("ten events that it handled are gone: stopped %v, with %v", u.stopped, u.err)
			}
		})
	}
}
