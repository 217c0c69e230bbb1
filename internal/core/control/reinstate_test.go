package control_test

import (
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
	c = controltest.New(beforeEras(4))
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

func TestTheChangesThatAnEarlierReleaseReinstatedAreReplayed(t *testing.T) {
	c, lost := lostChanges(newCA(2), func(c *wire.Cluster) { c.Settings.CheckpointBytes = 1 << 20 }, newCA(3))
	changes := lost.MembersChanges()
	first := openingWith(t, c, changes...)
	if c.State.Check(first) == nil {
		t.Fatal("a broker would vote for a new block of that kind")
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

// withChange adds a change to a block that is valid without it.
func withChange(t *testing.T, c *controltest.Chain, body *wire.Block, changes ...*wire.MembersChange) *control.Block {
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
	for _, change := range changes {
		body.Reinstated = append(body.Reinstated, wire.Encode(change))
	}
	return open()
}

// openingWith returns the first block of a recovery by an earlier release.
func openingWith(t *testing.T, c *controltest.Chain, changes ...*wire.MembersChange) *control.Block {
	return withChange(t, c, &wire.Block{Height: c.State.Height() + 1, Term: agree.TermAt(time.Unix(0, c.Now)), ClusterVersion: 1}, changes...)
}
