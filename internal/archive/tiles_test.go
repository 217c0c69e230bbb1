package archive

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The archive fills a tile of the second level, and a recovery then cuts it back below that.
func TestTilesOfEveryLevelLeadToEachSealBeforeAndAfterARecovery(t *testing.T) {
	t.Parallel()
	const skipped, total = 65_000, 66_000
	k := &keeper{folder: folder{newMemory(), topic}}
	k.draft = k.empty()
	var notes []*wire.ArchiveNote
	for open := (&wire.ExtractSeal{Topic: 1, Number: 1}); open.Number <= total; {
		seal := open
		seal.Disk, seal.Height = 1, seal.Number
		if open = extract.Close(seal); seal.Number > skipped {
			notes = append(notes, &wire.ArchiveNote{Seal: seal, Index: &wire.ArchiveIndex{}})
		}
	}
	must(t, k.advance(t.Context(), notes))
	for _, last := range []uint64{total, 1<<16 + 1, 1 << 16, 1<<16 - 1, 65_280, 65_010} {
		a := k.draft
		must(t, a.cutTree(t.Context(), last-skipped, notes[last-skipped-1].Seal))
		for n := range a.head.End {
			id, err := a.id(t.Context(), n)
			sound := n%97 > 0 || proof.Audit(id.hash, id.number-1, last, a.tree(t.Context(), &err).AuditPath(id.number-1, last), extract.Root(a.head.Last).OrNil())
			if err != nil || id != idOf(notes[n].Seal) || !sound || n == 0 && !a.fringeFits(t.Context()) {
				t.Fatalf("with %d seals, step %d is %v: %v", last, n, id, err)
			}
		}
	}
}

func TestARecoveryCutsAHeadBackAmongStepsWithoutNumbers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, identity.FourthRules)
	c.grow(3)
	cut := c.open(c.archive(newMemory()))
	opening := c.Keys.Cluster.Era().Child(1, c.seal(1).Height, c.seal(1).Height)
	opening.Plan = []byte("a plan")
	var err error
	cut.Cluster, err = cut.Cluster.Opened(wire.Encode(opening))
	must(t, err)
	if usable, err := cut.rollBack(t.Context()); !usable || err != nil || cut.head.End != 2 || !cut.fringeFits(t.Context()) {
		t.Fatalf("it has %d steps, and is usable: %v, %v", cut.head.End, usable, err)
	}
	for n := range 2 {
		if s, err := cut.Step(t.Context(), uint64(n)); err != nil || s.Height != c.seal(n).Height {
			t.Errorf("step %d: %v", n, err)
		}
	}
}
