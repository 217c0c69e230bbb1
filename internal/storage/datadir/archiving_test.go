package datadir

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
)

func TestFreshBundlesAreBoundedGivenOnceAndLetGo(t *testing.T) {
	s, half := &Store{}, make([]byte, maxFresh/2)
	add := func(numbers ...uint64) {
		for _, n := range numbers {
			s.fresh.add([]*batch.Bundle{{Ref: batch.Ref{Number: n}, Bytes: half}})
		}
	}
	has := func(n uint64) bool { return s.fresh.take(batch.Ref{Number: n}) != nil }
	add(0)
	s.KeepFresh(true)
	add(1, 2, 3)
	s.KeepFresh(false)
	if unwanted, first, again, excess := has(0), has(1), has(1), has(3); unwanted || !first || again || excess {
		t.Errorf("it gives an unwanted one %t, a wanted one %t, that again %t, and one past the bound %t", unwanted, first, again, excess)
	}
	if s.KeepFresh(false); has(2) {
		t.Error("one has stayed for three periods")
	}
}
