package presence_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The worker is heard all through an outage. Then it gets the lanes of one that did not last, and the backlog keeps it from a processor.
func TestTheBacklogOfAnOutageEndsNoSessionThatOutlastedIt(t *testing.T) {
	for _, slow := range []bool{false, true} {
		b, killed, credential := working(t)
		starved := b.call(credential, b.join(credential))
		starved.slow = slow
		b.decide(time.Second)
		killed.Kill()
		b.world.RunFor(15 * time.Second)
		starved.Freeze()
		b.decide(blockPeriod)
		silence := &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: &wire.Silence{Time: b.log.Steady(), Workers: []uint64{1}}}}
		for id := range wire.MemberID(3) {
			b.log.Do(b.keys.Credential(id, identity.Broker), &wire.Request{Op: &wire.Request_Group{Group: silence}})
		}
		b.decide(3 * timeout)
		b.wantAccused("three sessions into the backlog")
		if b.decide(timeout + 2*blockPeriod); !slices.Contains(b.accused, 2) {
			t.Error("a frozen worker is never called silent")
		}
	}
}

func TestSilenceCountsAsBeforeOnceTheBacklogIsOver(t *testing.T) {
	b, c, _ := working(t)
	b.world.RunFor(2 * time.Second)
	b.decide(3 * time.Second)
	c.Freeze()
	b.decide(timeout + blockPeriod)
	b.wantAccused("a session into a freeze", 1)
}
