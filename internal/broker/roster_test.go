package broker_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

func (l *loaded) changeVoters(edit func(*wire.Cluster) error, admins ...wire.MemberID) *identity.Chain {
	l.t.Helper()
	next := l.exportFile().Cluster().Unchanged()
	if err := edit(next); err != nil {
		l.t.Fatal(err)
	}
	l.Carry(next, admins...)
	l.RunFor(200 * time.Millisecond)
	return l.exportFile()
}

func (l *loaded) swap(leaver wire.MemberID, stores int) *identity.Chain {
	l.t.Helper()
	newcomer := l.Keys.Member(4)
	for k := range stores {
		newcomer.Stores = append(newcomer.Stores, []byte(identitytest.StoreAddress(4, k)))
	}
	return l.changeVoters(func(c *wire.Cluster) error { return identity.Swap(c, newcomer, leaver) }, 0, 1, 2)
}

// mayLeave restarts a broker so that it may stop for having left, and returns where that is noted.
func (l *loaded) mayLeave(id wire.Seat) *bool {
	left := new(bool)
	l.Nodes[id].Kill()
	l.Restart(id, func(c *broker.Config) {
		failed := c.Fatal
		c.Fatal = func(err error) {
			if *left = errors.Is(err, identity.ErrLeft); !*left {
				failed(err)
			}
		}
	})
	l.Await("all vote", 10*time.Second, l.AllVoting)
	return left
}

// muffled drops the frames that a process would send on one channel, if a test says so.
type muffled struct {
	transport.Network
	channel string
	drops   func(head []byte) bool
}

type muffledConn struct {
	transport.Conn
	drops func(head []byte) bool
}

func (c *muffledConn) Send(head []byte, body ...[]byte) {
	if !c.drops(head) {
		c.Conn.Send(head, body...)
	}
}

func (m muffled) wrap(ch transport.Channel, open transport.Opener) transport.Opener {
	if ch.Name != m.channel {
		return open
	}
	return func(c transport.Conn) transport.Handler { return open(&muffledConn{c, m.drops}) }
}

func (m muffled) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	m.Network.Serve(l, ch, m.wrap(ch, open))
}

func (m muffled) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	m.Network.Dial(l, ch, to, m.wrap(ch, open), failed)
}

func TestANewcomerVotesOnlyOnceItHasTheHistory(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		l := startLoadedWith(t, 4, func(c *wire.Cluster) {
			c.Settings = keepAll()
			identitytest.Stores(2 * stores)(c)
		})
		left, starved := l.mayLeave(3), true
		l.appendMany(40, 2000)
		seat := l.Join(l.swap(3, 2*stores), func(c *broker.Config) {
			c.Network = muffled{c.Network, pull.Channel.Name, func([]byte) bool { return l.Nodes[4].Broker.Status().Checkpoint == 0 }} // so that it jumps
			c.Network = muffled{c.Network, repair.Channel.Name, func(head []byte) bool {
				var ask wire.RepairAsk
				return starved && wire.Decode(head, &ask) == nil && ask.Kind == wire.RepairAsk_PIECE
			}}
		})
		for _, store := range l.Nodes[seat].Stores {
			store.Kill()
		}
		if l.RunFor(10 * time.Second); stores == 0 && l.status(int(seat)).MissingBlocks == 0 || l.exportFile().Cluster().Votes(4) || *left {
			t.Fatalf("without its history, the candidate is %v", l.status(int(seat)))
		}
		for k := range l.Nodes[seat].Stores {
			l.RestartStore(seat, k)
		}
		for starved = false; !*left; l.RunFor(50 * time.Millisecond) {
			if l.acked++; !l.append(2000, time.Second) || l.Elapsed() > 2*time.Minute {
				t.Fatalf("an append waited for a second, or the swap did not end: %v", l.status(int(seat)))
			}
		}
		l.Nodes[3].Kill()
		l.appendMany(40, 2000)
		if stores == 0 {
			l.expectWhole(int(seat))
		}

		// No checkpoint has the certificates, and the founders have only their first file.
		for _, id := range []wire.Seat{0, 1, 2, seat} {
			l.Nodes[id].Machine.PowerLoss()
		}
		for id := range wire.Seat(3) {
			l.Restart(id)
		}
		if l.RunFor(3 * time.Second); l.exportFile().Cluster().Roster().Number() != 4 || !l.append(100, 20*time.Second) {
			t.Error("the change did not outlast a power loss")
		}
	}
}

func TestAnExpelledBrokerGetsNoNewEvent(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.Nodes[3].Kill()
	l.Restart(3, func(c *broker.Config) { c.Loop, c.Fatal = unstoppable{c.Loop}, func(error) {} })
	l.appendMany(5, 100)
	l.changeVoters(func(c *wire.Cluster) error { return identity.Expel(c, 3) }, 0, 1, 2)
	before := l.status(3)
	l.appendMany(20, 2000)
	if l.RunFor(3 * time.Second); l.status(3).Height > before.Height || l.status(3).StoredBytes > before.StoredBytes {
		t.Errorf("it went from %v to %v", before, l.status(3))
	}
	if l.Nodes[2].Kill(); l.append(100, 3*time.Second) {
		t.Error("the quorum fell, or the expelled broker made it up")
	}
}

// Two liars alone get the boundary's ACCEPTs. They show the others its proof, and fall silent.
func TestAProofOfABoundaryThatOnlyLiarsDecidedCutsOffNoBroker(t *testing.T) {
	t.Parallel()
	proveBoundaryEarly(t, func(next *wire.Cluster) { _ = identity.Expel(next, 6) })
	proveBoundaryEarly(t, func(next *wire.Cluster) {
		fresh := identitytest.New(7, 2).Cluster.Member(6)
		next.Members[6].Ca, next.Members[6].BrokerKey = fresh.Ca, fresh.BrokerKey
	})
}

func proveBoundaryEarly(t *testing.T, edit func(*wire.Cluster)) {
	l := startLoaded(t, 7, keepAll())
	var boundary wire.Block
	var trusts []*identity.Trust
	change, withheld := &wire.MembersChange{Version: 2}, true
	for id := range wire.Seat(7) {
		l.Nodes[id].Kill()
		l.Restart(id, func(c *broker.Config) {
			trusts, c.Fatal = append(trusts, c.Trust), func(error) {}
			c.Network = muffled{c.Network, order.Channel.Name, func(head []byte) bool {
				var frame wire.OrderFrame
				var block wire.Block
				_ = wire.Decode(head, &frame)
				claim, _ := agree.Peek(frame.GetAgreement())
				if _ = wire.Decode(frame.GetAgreement().GetBlock(), &block); len(block.NextRoster) > 0 && !bytes.Equal(block.NextRoster, claim.Roster[:]) {
					_ = wire.Decode(frame.GetAgreement().GetBlock(), &boundary)
				}
				lost, vote := withheld && claim.Kind == agree.Accept && claim.Height == boundary.Height, frame.GetAgreement().GetVote()
				if lost && !slices.ContainsFunc(change.Confirmations, func(s *wire.Signed) bool { return s.Broker == vote.Broker }) {
					change.Confirmations = append(change.Confirmations, vote)
				}
				return lost
			}}
		})
		l.Await("all vote", 10*time.Second, l.AllVoting)
	}
	next := l.Keys.Cluster.Unchanged()
	edit(next)
	proposal := l.signAndSubmit(0, &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next}}})
	for member := wire.Seat(1); member < 5; member++ {
		l.RunFor(200 * time.Millisecond)
		change.Approvals = append(change.Approvals, l.signAndSubmit(member, &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: proposal.ID[:]}}}).Signed)
	}
	l.Await("a quorum accept the boundary", 5*time.Second, func() bool { return len(change.Confirmations) >= 5 })
	body := proof.Sum(proof.KindBlock, wire.Encode(&wire.Block{Reports: boundary.Reports, Requests: boundary.Requests}))
	change.Proposal, change.Header = proposal.Signed, wire.Encode(&wire.BlockHeader{
		Height: boundary.Height, Term: boundary.Term, ClusterVersion: 1, Ahead: boundary.Ahead, Parent: boundary.Parent, NextRoster: boundary.NextRoster, Body: body[:],
	})
	for _, trust := range trusts {
		if err := trust.Follow(identity.Links(change)...); err != nil {
			t.Fatal(err)
		}
	}
	l.Nodes[0].Kill()
	l.Nodes[1].Kill()
	l.RunFor(3 * time.Second)
	withheld = false
	l.Await("the five honest brokers decide it", time.Minute, func() bool { return l.status(2).Height >= boundary.Height })
}

func TestARecoveryFromOldBackupsBringsNoLeaverBack(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	left := l.mayLeave(3)
	l.appendMany(10, 2000)
	l.RunFor(time.Second)
	var backups []simhost.Snapshot
	for _, n := range l.Nodes[:3] {
		backups = append(backups, n.Machine.Disk.Snapshot())
	}
	seat := l.Join(l.swap(3, 0))
	l.Await("the leaver stops", time.Minute, func() bool { return *left })
	file := l.exportFile()
	for _, n := range l.Nodes {
		n.Kill()
		n.File = file
	}
	for id, backup := range backups {
		l.Nodes[id].Machine.Disk.Restore(backup)
		l.Restart(wire.Seat(id))
	}
	l.wipe(seat)
	if err := errors.Join(l.apply(l.plan(3))[:3]...); err != nil {
		t.Fatal(err)
	}
	l.Await("every broker votes", 20*time.Second, l.AllVoting)
	core, _ := l.Client(0, identity.Reader)
	var config *wire.Cluster
	core.Describe(20*time.Second, func(info *wire.ClusterInfo, _ error) { config = info.GetCluster() })
	l.Await("a client with the first file is answered", 20*time.Second, func() bool { return config != nil })
	if now := core.Trust.Cluster(); !now.Gone(3) || !now.Votes(4) || now.Private(1) || l.lanesOf(core).Ends[0] != 10 {
		t.Errorf("the recovery left %v", config)
	}
}
