package execute

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

var ours, theirs = []byte("ours"), []byte("theirs")

func TestOnlyMoreThanFDifferingRootsStopABroker(t *testing.T) {
	c := newComparison("root", identitytest.New(7, 1).Cluster, 0)
	if err := errors.Join(
		c.own(1, ours),
		c.peer(1, 1, theirs), c.peer(1, 1, theirs), c.peer(2, 1, theirs), c.peer(3, 1, ours),
		c.peer(4, 2, theirs), c.peer(4, 3, theirs),
	); err != nil {
		t.Fatalf("two liars stopped the broker: %v", err)
	}
	if err := c.own(2, ours); !errors.Is(err, ErrDiverged) || !strings.Contains(err.Error(), "Keep its data folder") {
		t.Errorf("a third differing root, reported ahead of time, gave %v", err)
	}
}

func TestACheckpointIsStableOnlyWithAQuorumOfEqualHashes(t *testing.T) {
	c := newComparison("checkpoint", identitytest.New(7, 1).Cluster, 0)
	err := errors.Join(c.own(10, ours), c.peer(1, 10, ours), c.peer(1, 10, ours), c.peer(2, 10, ours), c.peer(3, 10, ours),
		c.peer(4, 10, theirs), c.peer(5, 20, ours))
	if err != nil || c.stable() != 0 {
		t.Fatalf("with four equal hashes, height %d is stable: %v", c.stable(), err)
	}
	if err := c.own(20, ours); err != nil || c.stable() != 10 {
		t.Errorf("with a fifth broker past it, height %d is stable: %v", c.stable(), err)
	}
}

func TestAfterARecoveryOnlyPeersThatHavePassedItShowADivergence(t *testing.T) {
	c, theirs := newComparison("root", identitytest.New(7, 1).Cluster, 0), []byte("theirs")
	for _, id := range []wire.Seat{0, 1, 2, 4} {
		c.place(id, agree.RecoveryGap)
	}
	err := errors.Join(c.own(1, []byte("ours")), c.peer(1, 1, theirs), c.peer(2, 1, theirs), c.peer(3, 1, theirs))
	c.place(3, agree.RecoveryGap) // on a new folder
	if err = errors.Join(err, c.verdict()); err != nil {
		t.Fatal(err)
	}
	if err := c.peer(4, 1, theirs); !errors.Is(err, ErrDiverged) {
		t.Errorf("got %v", err)
	}
}
