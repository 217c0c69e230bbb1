package control_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// lostChanges returns a chain that is back on a backup, an hour later, and the proofs of changes that it has lost.
func lostChanges(edits ...func(*wire.Cluster)) (c *controltest.Chain, lost *control.State) {
	c = controltest.New(identitytest.New(4, 1))
	c.Decide(nil)
	backup := c.State.Clone()
	for _, edit := range edits {
		c.Decide(nil, c.Change(edit)...)
		c.Decide(nil)
	}
	return &controltest.Chain{Keys: c.Keys, State: backup, Now: c.Now + int64(time.Hour)}, c.State
}

func newCA(id wire.MemberID) func(*wire.Cluster) {
	return func(c *wire.Cluster) {
		c.Members[id].Ca, c.Members[id].FormerCa = identitytest.New(4, 2).Authority(id).Certificate, c.Members[id].Ca
	}
}

// openingWith returns a recovery's first block, and the pool of a broker whose plan has those changes.
func openingWith(c *controltest.Chain, changes ...*wire.MembersChange) (*control.Block, *control.Pool) {
	pool := control.NewPool(c.State.Cluster())
	for _, r := range c.Reports() {
		pool.AddReport(r)
	}
	pool.Reinstate(changes)
	return pool.Build(c.State, agree.TermAt(time.Unix(0, c.Now))), pool
}

func TestARecoverysFirstBlockReinstatesLostChangesOfCA(t *testing.T) {
	c, lost := lostChanges(newCA(2), func(c *wire.Cluster) { c.Settings.CheckpointBytes = 1 << 20 }, newCA(3))
	changes := lost.MembersChanges()
	first, pool := openingWith(c, changes...)
	for _, other := range [][]*wire.MembersChange{nil, changes[:1]} {
		if b, unplanned := openingWith(c, other...); pool.AsPlanned(c.State, b) || unplanned.AsPlanned(c.State, first) {
			t.Errorf("a block with %d changes passes for one with both, or the reverse", len(other))
		}
	}
	if err := c.State.Check(first); err != nil || !pool.AsPlanned(c.State, first) {
		t.Fatalf("the block is refused: %v", err)
	}
	c.State.Apply(first)
	state, known := c.State.Clone(), c.Keys.Cluster
	for _, change := range state.MembersChanges() {
		var err error
		if known, err = state.Recoveries().Follow(known, change); err != nil {
			t.Fatal(err)
		}
	}
	if !proto.Equal(state.Cluster().Config, lost.Cluster().Config) || known.Version() != lost.Cluster().Version() {
		t.Errorf("version %d is in force and a client finds %d, but %d was lost", state.Cluster().Version(), known.Version(), lost.Cluster().Version())
	}
}

func TestNoBlockReinstatesAChangeThatItMayNot(t *testing.T) {
	for name, spoil := range map[string]func() (*controltest.Chain, *control.Block){
		"one that too few approved": func() (*controltest.Chain, *control.Block) {
			c, lost := lostChanges(newCA(2))
			lost.MembersChanges()[0].Approvals = nil
			b, _ := openingWith(c, lost.MembersChanges()...)
			return c, b
		},
		"a new broker key": func() (*controltest.Chain, *control.Block) {
			c, lost := lostChanges(func(c *wire.Cluster) {
				c.Members[3].BrokerKey = identitytest.New(4, 2).Key("new").Public().(ed25519.PublicKey)
			})
			b, _ := openingWith(c, lost.MembersChanges()...)
			return c, b
		},
		"one that an earlier recovery gave up": func() (*controltest.Chain, *control.Block) {
			c, lost := lostChanges(newCA(2))
			c = recoveredFrom(t, c, c.State)
			c.Now += int64(time.Hour)
			body := &wire.Block{Height: c.State.Height() + 1, Term: agree.TermAt(time.Unix(0, c.Now)), ClusterVersion: 1}
			return c, withChange(t, c, body, lost.MembersChanges()[0])
		},
		"outside a recovery": func() (*controltest.Chain, *control.Block) {
			c, lost := lostChanges(newCA(2))
			return c, withChange(t, c, &wire.Block{Height: c.State.Height() + 1, ClusterVersion: 1}, lost.MembersChanges()[0])
		},
	} {
		if c, b := spoil(); c.State.Check(b) == nil {
			t.Errorf("%s is reinstated", name)
		}
	}
}

// withChange adds a change to a block that is valid without it.
func withChange(t *testing.T, c *controltest.Chain, body *wire.Block, change *wire.MembersChange) *control.Block {
	body.Parent, body.NextRoster = c.State.Instance().Parent.OrNil(), c.State.Instance().Roster.OrNil()
	for _, r := range c.Reports() {
		body.Reports = append(body.Reports, r.Signed)
	}
	open := func() *control.Block {
		b, err := control.OpenBlock(c.State.Cluster(), wire.Encode(body), nil)
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	if err := c.State.Check(open()); err != nil {
		t.Fatal(err)
	}
	body.Parent, body.NextRoster = c.State.Instance().Parent.OrNil(), c.State.Instance().Roster.OrNil()
	body.Reinstated = [][]byte{wire.Encode(change)}
	return open()
}
