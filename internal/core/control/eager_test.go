package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// edited returns a block with other fields, or nil if that does not parse.
func edited(s *control.State, b *control.Block, edit func(*wire.Block)) *control.Block {
	var body wire.Block
	_ = wire.Decode(b.Bytes, &body)
	edit(&body)
	b, _ = control.OpenBlock(s.Cluster(), wire.Encode(&body), nil)
	return b
}

func TestWhichEagerBundlesABlockMayHave(t *testing.T) {
	run := func(stream, first uint64, count int) []*wire.Holding {
		return []*wire.Holding{{Stream: stream, First: first, Hashes: make([]byte, count*proof.Size)}}
	}
	for name, test := range map[string]struct {
		rules   identity.Rules
		term    uint64
		eager   []*wire.Holding
		ordered int
	}{
		"those after the proven one": {identity.FifthRules, 0, run(1, 1, 64), 65},
		"too many":                   {identity.FifthRules, 0, run(1, 1, 65), 0},
		"the proven one's number":    {identity.FifthRules, 0, run(1, 0, 2), 0},
		"after a gap":                {identity.FifthRules, 0, run(1, 2, 1), 0},
		"of no open stream":          {identity.FifthRules, 0, run(9, 0, 1), 0},
		"in two runs":                {identity.FifthRules, 0, slices.Concat(run(1, 1, 1), run(1, 2, 1)), 0},
		"in a term's first block":    {identity.FifthRules, 1, run(1, 1, 1), 0},
		"under the fourth rules":     {identity.FourthRules, 0, run(1, 1, 1), 0},
	} {
		c := newChain(func(c *wire.Cluster) { c.Rules = uint32(test.rules) })
		block := edited(c.State, c.Block(c.Reports(batch.Ref{Stream: 1})), func(b *wire.Block) { b.Term, b.Eager = b.Term+test.term, test.eager })
		ordered := 0
		if block != nil && c.State.Check(block) == nil {
			ordered = len(c.State.Apply(block).Bundles)
		}
		if ordered != test.ordered {
			t.Errorf("%s: %d bundles were ordered", name, ordered)
		}
	}
}

// Only the leader's report is later than such a bundle.
func TestAnEagerBundleIsNotDatedBeforeItReachedTheLeader(t *testing.T) {
	c := newChain()
	others := c.Reports()[1:]
	c.Advance(50 * time.Millisecond)
	block := edited(c.State, c.Block(append(others, c.Report(0))), func(b *wire.Block) {
		b.Eager = []*wire.Holding{{Stream: 1, Hashes: make([]byte, proof.Size)}}
	})
	if got := c.State.Apply(block); got.Time < c.Now {
		t.Errorf("it is dated %v early", time.Duration(c.Now-got.Time))
	}
}

func TestALyingLeaderCannotDateAnEagerBundleEarly(t *testing.T) {
	known.Bug(t)
	c := newChain()
	old := c.Reports()
	c.Advance(500 * time.Millisecond)
	block := edited(c.State, c.Block(old), func(b *wire.Block) { b.Eager = []*wire.Holding{{Stream: 1, Hashes: make([]byte, proof.Size)}} })
	if c.State.Check(block) == nil && c.State.Apply(block).Time < c.Now {
		t.Error("it is dated before it was sent")
	}
}
