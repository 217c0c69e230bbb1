package group

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// keptFrom is a topic whose lanes have all lost their events below an offset.
type keptFrom struct {
	ends
	start uint64
}

func (k keptFrom) Start(lane.ID) uint64 { return k.start }

// An approver may be unable to see the lanes, and retention may move after it has looked.
func TestAGroupBeginsAtItsStartOrNotAtAll(t *testing.T) {
	for start, begins := range map[uint64]bool{2: false, 3: true, 5: true, 6: false} {
		f := newFixture(t, 2)
		f.ends[0], f.ends[1], f.env.Lanes = 5, 5, keptFrom{f.ends, 3}
		config := f.config()
		f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) { c.Groups = nil })
		f.block()
		f.env.Cluster = identitytest.Changed(f.env.Cluster, func(c *wire.Cluster) {
			c.Groups = []*wire.Group{{Name: config.Name, Topic: config.Topic, Members: config.Members, Start: []uint64{4, start}}}
		})
		f.wait(time.Second)
		restored, err := Restore(f.groups.Snapshot())
		if err != nil {
			t.Fatal(err)
		}
		f.groups = restored

		_, refusal := f.tryJoin(f.peer(0))
		_, holds := f.heldFrom(0)
		if begins && (refusal != nil || f.lanes()[1].Committed != start) {
			t.Errorf("from offset %d, it has the lanes %v, and a join gives %v", start, f.lanes(), refusal)
		}
		if !begins && (holds || !strings.Contains(refusal.GetReason(), "never began")) {
			t.Errorf("from offset %d, which is not kept, a join gives %v, and that it holds retention is %v", start, refusal, holds)
		}
	}
}
