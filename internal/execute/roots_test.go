package execute

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/identity/identitytest"
	"github.com/tallyway/tallylog/internal/wire"
)

func TestOnlyMoreThanFDifferingRootsStopABroker(t *testing.T) {
	rs := newRoots(identitytest.New(7, 1).Cluster, 0)
	ours, theirs := []byte("ours"), []byte("theirs")
	for _, err := range []error{
		rs.own(&wire.Root{Height: 1, Tree: ours}),
		rs.peer(1, 1, theirs), rs.peer(1, 1, theirs), rs.peer(2, 1, theirs), rs.peer(3, 1, ours),
		rs.peer(4, 2, theirs), rs.peer(4, 3, theirs),
	} {
		if err != nil {
			t.Fatalf("two liars stopped the broker: %v", err)
		}
	}
	if err := rs.own(&wire.Root{Height: 2, Tree: ours}); !errors.Is(err, ErrDiverged) {
		t.Errorf("a third differing root, reported ahead of time, gave %v", err)
	}
}
