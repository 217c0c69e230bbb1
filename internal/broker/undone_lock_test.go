package broker_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// losingVotes is a network that loses some of the votes that its broker sends.
type losingVotes struct {
	transport.Network
	lose func(to wire.MemberID, claim agree.Claim) bool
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
		if claim, err := agree.Peek(frame.GetAgreement()); err == nil && c.network.lose(c.Peer().Member, claim) {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
			head, body = wire.Encode(&frame), nil
		}
	}
	c.Conn.Send(head, body...)
}

// decideLock has one broker alone lock a block of what fill sends, and the others decide another in its place. A recovery from
// its disk decides the lock, and stalls before the next block names that recovery. After that, goOn ends the stall, and undo
// has a second recovery go on from the others' disks, which end at that other block unless they went further.
func (l *loaded) decideLock(t *testing.T, further bool, fill func()) (height uint64, goOn, undo func()) {
	t.Helper()
	lose := func(_, _ wire.MemberID, _ agree.Claim) bool { return false }
	start := func(ids ...wire.MemberID) {
		for _, id := range ids {
			l.Restart(id, func(c *broker.Config) {
				c.Network = losingVotes{c.Network, func(to wire.MemberID, claim agree.Claim) bool { return lose(id, to, claim) }}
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
	height, leader, lone := old.Height+1, wire.MemberID(old.Leader), wire.MemberID(old.Leader+3)%4
	others := []wire.MemberID{leader, (leader + 1) % 4, (leader + 2) % 4}
	lose = func(from, to wire.MemberID, claim agree.Claim) bool {
		return claim.Height == height && claim.Term == old.Term && claim.NamesBlock() && from != leader && to != lone ||
			claim.Height > height && !further
	}
	fill()
	l.Nodes[lone].Kill()
	l.RunFor(3 * time.Second)
	newer := map[wire.MemberID]simhost.Snapshot{}
	for _, id := range others {
		newer[id] = l.Nodes[id].Machine.Disk.Snapshot()
	}

	for _, id := range others {
		l.Nodes[id].Machine.Disk.Wipe()
	}
	lose = func(_, _ wire.MemberID, claim agree.Claim) bool { return claim.Height > height }
	start(0, 1, 2, 3)
	l.apply(l.plan(3))
	l.Await("the lock is decided", 10*time.Second, func() bool { return l.status(int(lone)).Height == height })

	goOn = func() { lose = func(_, _ wire.MemberID, _ agree.Claim) bool { return false } }
	return height, goOn, func() {
		l.Nodes[lone].Machine.Disk.Wipe()
		for _, id := range others {
			disk := l.Nodes[id].Machine.Disk
			disk.Restore(newer[id])
			if folder, err := datadir.Open(disk.Mount(), l.Keys.Cluster.ID, id); err != nil || folder.Votes.SetMustRejoin(true) != nil {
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

// Answers name no recovery under those rules, so no wait helps, and the lock's date is that of the kept blocks.
func TestAProofOfALockThatAnUndoneRecoveryDecidedUnderTheThirdRulesFalls(t *testing.T) {
	known.Bug(t)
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
	var undone *wire.Attested
	height, core := l.undoLock(t, further, func() { l.append(2, 50*time.Millisecond) }, func(height uint64) { undone = l.proveSecondEvent(height) })
	l.wantOnlyTheKeptEventProved(undone, height, core)
}

func (l *loaded) proveSecondEvent(height uint64) (event *wire.Attested) {
	core, _ := l.Client(1, identity.Reader)
	asked := &wire.Query{Height: height, Attest: true, Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: 1, Offset: 1}}}
	query.NewClient(core).Ask(asked, 2*time.Second, func(a *wire.Attested, _ error) { event = a })
	l.RunFor(3 * time.Second)
	return event
}

func (l *loaded) wantOnlyTheKeptEventProved(undone *wire.Attested, height uint64, core *client.Client) {
	t := l.t
	again := &wire.EventProof{Event: l.proveSecondEvent(height)}
	if _, err := dispute.VerifyEvent(l.Keys.Cluster, again); err != nil || dispute.Stands(again, core.KnownRecoveries()) != nil {
		t.Fatalf("the event that was kept cannot be proved: %v", err)
	}
	p, kept := &wire.EventProof{Event: undone}, again.Event.Answer.Event
	e, err := dispute.VerifyEvent(l.Keys.Cluster, p)
	if err == nil && dispute.Stands(p, core.KnownRecoveries()) == nil && !proto.Equal(e.Facts, kept) {
		t.Errorf("after the recovery %v, a proof stands that dates the event %d, in block %d, though the log says %d, in block %d",
			core.KnownRecoveries(), e.Facts.Time, e.Facts.Height, kept.GetTime(), kept.GetHeight())
	}
}

// No broker lies here. A client's ping is in both blocks, and it asks for the result in both histories.
func TestNoHonestBrokerIsCalledALiarForALockThatAnUndoneRecoveryDecided(t *testing.T) {
	l := startLoaded(t, 4, keepAll())
	hostile, _ := l.Client(3, identity.Reader)
	h := newHoarder(hostile)
	height, core := l.undoLock(t, true, func() {
		ping := h.newPing()
		h.submit(ping)
		loop.Every(hostile.Loop, 200*time.Millisecond, func() { h.submit(ping) })
		l.RunFor(50 * time.Millisecond)
	}, func(uint64) { l.RunFor(3 * time.Second) })
	if core.KnownRecoveries().MayHaveReplaced(0, height) {
		t.Fatalf("block %d is so near the recovery %v that its roots are doubted anyway", height, core.KnownRecoveries())
	}
	roots := h.roots[height]
	if len(roots) < l.Keys.Cluster.Witnesses() {
		t.Fatalf("the ping brought %d roots of block %d", len(roots), height)
	}

	// FalseRoots believes the first history that it meets, so this accuses the signers of the lock.
	for _, e := range evidence.FalseRoots(l.Keys.Cluster, roots) {
		if evidence.Stands(e, core.KnownRecoveries()) == nil {
			t.Errorf("evidence stands that the honest broker %d signed a false root for block %d", e.Broker, height)
		}
		hostile.Accuse(wire.MemberID(e.Broker), e)
	}
	l.RunFor(5 * time.Second)
	if liars := l.status(0).GetLiars(); len(liars) > 0 {
		t.Errorf("status marks the honest brokers %v as LIED", liars)
	}
}

// Nothing lists the recovery until its first block.
func TestNoHonestBrokerIsCalledALiarWhileARecoveryStallsAfterALock(t *testing.T) {
	known.Bug(t)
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
	for _, e := range evidence.FalseRoots(l.Keys.Cluster, h.roots[height]) {
		hostile.Accuse(wire.MemberID(e.Broker), e)
	}
	l.RunFor(5 * time.Second)
	if liars := l.status(0).GetLiars(); len(liars) > 0 {
		t.Errorf("status marks the honest brokers %v as LIED", liars)
	}
}

// The reader never hears of the first recovery, and the second goes on from well above all that it saw.
func TestAReaderThatTookAnEventFromALockThatAnUndoneRecoveryDecidedIsTold(t *testing.T) {
	l := startLoaded(t, 4, keepAll())
	var taken []fetch.Event
	var failure error
	l.undoLock(t, true, func() { l.append(2, 50*time.Millisecond) }, func(uint64) {
		core, _ := l.Client(1, identity.Reader)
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
