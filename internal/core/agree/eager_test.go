package agree

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// fourLacking returns a world under the fifth rules, whose brokers lack these of every block's eager bundles.
func fourLacking(t *testing.T, lacks ...Bits) *world {
	w := four(t)
	for i, n := range w.nodes {
		n.lacks = lacks[i]
	}
	return w.underFifthRules()
}

func TestALockNeedsAQuorumForEachEagerBundle(t *testing.T) {
	for name, c := range map[string]struct {
		lacks  []Bits
		locked bool
	}{
		"one lacks all":         {[]Bits{0, 0, 0, 0b111}, true},
		"each lacks another":    {[]Bits{0, 0b001, 0b010, 0b100}, true},
		"two lack the same":     {[]Bits{0, 0, 0b011, 0b110}, false},
		"two lack the last bit": {[]Bits{0, 0, 1 << 63, 1 << 63}, false},
	} {
		w := fourLacking(t, c.lacks...)
		w.propose(w.nodes[0], "A")
		w.flow(ofKind(Write))
		var writes []*Vote
		for voter, lacks := range c.lacks {
			writes = append(writes, signLacking(w.keys.Notary(wire.Seat(voter)), w.nodes[0].core.proposal.Vote.Claim, lacks))
		}
		// A CHANGE, a later proposal and a recovery's seal all show their locks in this form.
		_, err := Open(w.keys.Cluster, &wire.Agreement{Certificate: signatures(writes)}, nil)
		if locked := w.nodes[1].core.Stage().Locked; locked != c.locked || (err == nil) != c.locked {
			t.Errorf("%s: locked is %v, and the certificate gives %v", name, locked, err)
		}
	}
}

func TestAWriteIsRepeatedAsBundlesAreSynced(t *testing.T) {
	w := fourLacking(t, 0, 0, 0b11, 0b11)
	w.propose(w.nodes[0], "A")
	for _, step := range []struct{ held, short Bits }{{0, 0b11}, {0b01, 0b10}, {0b10, 0}} {
		w.nodes[2].core.Held(after(w.below(1), "A"), step.held)
		w.nodes[3].core.Held(newBlock(1, 0, "B"), step.held)
		w.collect(w.nodes[2])
		w.collect(w.nodes[3])
		w.flow(func(packet) bool { return true })
		var short Bits
		for _, bundles := range w.nodes[0].core.HeldUp() {
			short |= bundles
		}
		if short != step.short || (len(w.decided) == 1) != (short == 0) {
			t.Fatalf("after %b, %b are short and %d blocks decided", step.held, short, len(w.decided))
		}
	}
}
