package group

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// history follows the records, and checks the promises that they must keep.
type history struct{ owner, epoch, committed [6]uint64 }

func (h *history) check(t *rapid.T, r *wire.GroupRecord) {
	switch {
	case r.Kind == wire.GroupRecord_REQUEST:
		return // it is of no lane
	case r.From != h.committed[r.Lane]:
		t.Fatalf("%v does not start at the committed offset, %d", r, h.committed[r.Lane])
	case r.Kind == wire.GroupRecord_COMMIT && (r.Worker != h.owner[r.Lane] || r.Epoch != h.epoch[r.Lane] || r.To <= r.From):
		t.Fatalf("%v is not a step forward by the owner", r)
	case r.Kind == wire.GroupRecord_MOVE && (r.Previous != h.owner[r.Lane] || r.Worker != 0 && r.Epoch != h.epoch[r.Lane]+1):
		t.Fatalf("%v does not begin the next epoch", r)
	}
	h.owner[r.Lane], h.epoch[r.Lane], h.committed[r.Lane] = r.Worker, r.Epoch, r.To
}

// A twin that restarts from its snapshot before every block must stay the same, byte for byte.
func TestRandomHistoriesKeepThePromisesAndSurviveRestarts(t *testing.T) {
	quick := func(c *wire.Cluster) {
		c.Groups[0].StallAge, c.Groups[0].HandoffDeadline = int64(time.Second), int64(time.Second)
	}
	rapid.Check(t, func(rt *rapid.T) {
		plain, restarted := newCrowd(newFixture(t, 6, quick), 0, 1), newCrowd(newFixture(t, 6, quick), 0, 1)
		var h history
		for range rapid.IntRange(1, 40).Draw(rt, "steps") {
			action, n := rapid.IntRange(0, 5).Draw(rt, "action"), rapid.IntRange(0, 20).Draw(rt, "n")
			for _, c := range []*crowd{plain, restarted} {
				c.disturb(action, n)
				for _, a := range c.actors {
					c.act(a, true)
				}
			}
			restarted.block()
			for _, r := range plain.block() {
				h.check(rt, r)
			}
			wantSameAfterRestart(rt, plain.fixture, restarted.fixture)
		}
	})
}

func (c *crowd) disturb(action, n int) {
	c.ends[n%len(c.ends)] += uint64(n)
	switch {
	case action <= 1 || len(c.actors) == 0:
		c.add(wire.MemberID(n%7), []habit{honest, idle, drips, stuck(2)}[n%4])
	case action == 2:
		c.actors[n%len(c.actors)].leaving = true
	case action == 3 && n%2 == 0:
		c.callUnheard(5, c.actors[n/2%len(c.actors)].client)
	case action == 3:
		c.expire(c.actors[n%len(c.actors)].client)
	default:
		c.env.Elapsed += int64(n) * int64(blockPeriod)
	}
}

func wantSameAfterRestart(t *rapid.T, plain, restarted *fixture) {
	var snapshot wire.GroupsSnapshot
	encoded := wire.Encode(restarted.groups.Snapshot())
	if !bytes.Equal(encoded, wire.Encode(plain.groups.Snapshot())) || wire.Decode(encoded, &snapshot) != nil {
		t.Fatal("the snapshots differ")
	}
	groups, err := Restore(&snapshot)
	if err != nil {
		t.Fatal(err)
	}
	restarted.groups = groups
	held := 0
	for w := range plain.view.All() {
		held += len(w.Assignment.Grants)
		if twin, _ := groups.view.Get(w.ID); twin == nil || !bytes.Equal(wire.Encode(twin.Assignment), wire.Encode(w.Assignment)) {
			t.Fatalf("worker %d would be told %v by one broker, and %v by another", w.ID, w, twin)
		}
	}
	if owned := quorum.Count(plain.lanes(), func(l *wire.GroupLaneState) bool { return l.Owner != 0 }); held != owned {
		t.Fatalf("workers are told of %d lanes, and own %d", held, owned)
	}
}

func TestABlockThatChangesNoAssignmentKeepsTheView(t *testing.T) {
	c := newCrowd(newFixture(t, 16), 3, 3)
	before := c.view
	if c.run(2 * time.Second); !c.view.Same(before) {
		t.Error("commits alone made a new view")
	}
}

func FuzzExecute(f *testing.F) {
	for _, seed := range []*wire.GroupRequest{
		{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: "settlement"}}},
		{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: "settlement"}}},
		{Op: &wire.GroupRequest_Silence{Silence: &wire.Silence{Workers: []uint64{2}}}},
		{Op: &wire.GroupRequest_Commit{Commit: &wire.Commit{
			Worker: 2, Lanes: []*wire.LaneCommit{{Epoch: 2, Offset: 50, Release: true}}, Vouchers: []*wire.Signed{{Broker: 1}},
		}}},
	} {
		f.Add(wire.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var request wire.GroupRequest
		if wire.Decode(encoded, &request) != nil {
			return
		}
		fixture, owner, _ := ownedLane(t)
		fixture.execute(owner.peer, &request)
		fixture.execute(fixture.broker(0), &request)
		fixture.block()
		if committed := fixture.lanes()[0].Committed; committed != 10 {
			t.Errorf("a request with no good voucher committed %d", committed)
		}
	})
}
