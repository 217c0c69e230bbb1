package agree

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

// A lock binds every later leader, so to refuse its block would stop the cluster for good.
func TestALockedBlockIsDecidedByBuildsThatWouldHaveRefusedIt(t *testing.T) {
	w := newWorld(t, identitytest.New(4, 1).Cheap())
	w.propose(w.nodes[0], "padded")
	w.flow(func(p packet) bool { return p.message.Claim().Kind == Write && (p.from == 0 || p.to.id == 1) })
	w.flying = nil
	for _, n := range w.nodes {
		w.restart(n)
		n.core.cfg.Valid = func(b *Block) bool { return b.Content != "padded" }
		n.waiting = nil
		w.complain(n)
	}
	w.flow(func(packet) bool { return true })
	if len(w.decided) != 1 || w.decided[0].Block.Content != "padded" {
		t.Fatalf("%d blocks were decided", len(w.decided))
	}
}
