package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

func TestAVoterServesOnlyWhileItsMemberListsNoStores(t *testing.T) {
	r := newRig(t, Config{})
	list := func(edit func(*wire.Cluster)) {
		r.log.Execute(nil, r.log.Change(edit)...)
		r.feed.cfg.Trust.Set(r.log.Execute(nil).Cluster)
	}
	p := r.reader(1)
	p.subscribe(plenty, 0)
	list(func(c *wire.Cluster) { c.Members[0].Stores = [][]byte{[]byte("store:7400")} })
	r.append(10, 0)
	r.RunFor(statusPeriod)
	if later := r.reader(1); !p.closed || !later.closed || p.lastPart() != nil {
		t.Fatalf("a voter with stores %v closed its consumer: %v, and a new one: %v", r.feed.cfg.Trust.Cluster().Stores(0), p.closed, later.closed)
	}
	list(func(c *wire.Cluster) { c.Members[0].Stores = nil })
	r.append(10, 0)
	r.RunFor(statusPeriod)
	p = r.reader(1)
	p.subscribe(plenty, 0)
	if p.lastPart().GetEnd() != 2 {
		t.Errorf("without stores, it sent %v", p.lastPart())
	}
}

func TestEventsThatABlockLacksAreFreeOnlyIfTheyAreOwed(t *testing.T) {
	for _, owed := range []bool{true, false} {
		r := newRig(t, Config{})
		p := r.worker()
		p.subscribe(plenty, 0)
		r.log.Executed = func(_ *control.Decided, o *state.Outcome) {
			b := BlockOf(r.log.Signed(0, o))
			for i, run := range b.Runs {
				r.truth[payments(0)], b.Unread = append(r.truth[payments(0)], run.Entries...), append(b.Unread, GrowthOf(&run))
				if !owed {
					b.Unread[i].Cost = 0
				}
			}
			b.Runs = nil
			r.feed.Publish(b)
		}
		r.append(10, 0)
		r.RunFor(5 * ms)
		if paid := r.feed.accountOf(1).spent > 0; p.lastPart().GetEnd() != 1 || paid == owed {
			t.Errorf("owed: %v; it sent %v, and charged: %v", owed, p.lastPart(), paid)
		}
	}
}

// Each change goes to the voter with all of the worker's lanes, from each of up to 16 homes.
func TestAWorkerPaysForWhatItsHomeTellsTheVoter(t *testing.T) {
	const lanes = 512
	wants := 0
	r := newRig(t, Config{Want: func(*wire.HomeWant) { wants++ }}, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes })
	p := r.worker()
	p.subscribe(plenty, firstLanes(lanes)...)
	for i := range uint64(20_000) {
		transport.Send(p.conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: i % 2, Epoch: 1}}})
		r.RunFor(50 * time.Microsecond)
	}
	if wants < 100 || wants > 3000 {
		t.Errorf("the voter was told of %d lanes %d times in a second", lanes, wants)
	}
}

func TestIdleConnectionsInAWorkersNameDoNotMultiplyTheReviewOfItsLanes(t *testing.T) {
	const lanes, idle = 512, 200
	r := newRig(t, Config{Want: func(*wire.HomeWant) {}}, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes })
	p := r.worker()
	p.subscribe(plenty, firstLanes(lanes)...)
	review := func() {
		for _, c := range r.feed.consumers {
			c.reviewWant()
		}
		r.feed.tellWants()
	}
	alone := testing.AllocsPerRun(5, review)
	for range idle {
		r.dial(r.keys.Credential(2, identity.Worker), p.hello)
	}
	// Each listing of the lanes allocates.
	if crowded := testing.AllocsPerRun(5, review); crowded > alone+idle/2 {
		t.Errorf("a review made %v allocations, and %v beside %d idle connections", alone, crowded, idle)
	}
}

func firstLanes(count uint32) (lanes []uint32) {
	for number := range count {
		lanes = append(lanes, number)
	}
	return lanes
}

func TestAHomeSkipsTurnsOnlyForWantOfTime(t *testing.T) {
	for gap, every := range map[time.Duration]uint64{24 * ms: 1, 10 * ms: 2} {
		if got := (audience{300, gap, true}).turnsFor(0); got.every != every || got.spread != 0 {
			t.Errorf("blocks %v apart give %+v", gap, got)
		}
	}
}

func TestEventsThatMissedTheirTurnDoNotWaitForTheNext(t *testing.T) {
	r := newRig(t, Config{})
	p := r.worker()
	p.subscribe(plenty, 0)
	r.append(10, 0)
	r.RunFor(5 * ms)
	var late []lane.Run
	r.log.Executed = func(_ *control.Decided, o *state.Outcome) {
		b := BlockOf(r.log.Signed(0, o))
		late, b.Coming, b.Runs = append(late, b.Runs...), []Growth{GrowthOf(&b.Runs[0])}, nil
		r.feed.Publish(b)
		r.RunFor(ms)
	}
	r.feed.pace.turns = turns{every: 4, tick: time.Second}
	for len(late) < 4 || !r.feed.pace.falls(p.hello.Worker, r.feed.block.Height-1) {
		r.append(10, 0)
	}
	for i := range 2 { // but that gives it only one more turn
		r.feed.Supply([]Growth{GrowthOf(&late[i])}, late[i:i+1], 0)
		if r.RunFor(ms); p.lastPart().GetEnd() != 2 {
			t.Fatalf("after %d runs came, it had sent %v", i+1, p.lastPart())
		}
	}
}
