package group

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Six members run 300 workers, and replace them one by one, as in a deploy. The seventh opens 600 sessions
// under one certificate, keeps them, and commits on time.
func TestOneMemberCannotTakeEveryLaneByOpeningManySessions(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c := newCrowd(newFixture(t, 512), 300, 6)
	old := slices.Clone(c.actors)
	for range 600 {
		c.add(6, honest)
	}
	for _, a := range old {
		c.add(a.peer.Member, honest)
		a.leaving = true
		c.run(400 * time.Millisecond)
	}
	if held := quorum.Count(c.lanes(), func(l *wire.GroupLaneState) bool { return l.Member == 6 }); held > 512/2 {
		t.Errorf("after one deploy, one member of seven holds %d of 512 lanes, beside 300 workers of the others", held)
	}
}
