package group

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const refunds wire.TopicID = 2

// twoEnds stands in for two topics.
type twoEnds [2]ends

func (twoEnds) Start(lane.ID) uint64    { return 0 }
func (e twoEnds) End(id lane.ID) uint64 { return e[id.Topic-1][id.Number] }

// ownerOfTwoTopics has both of their two lanes in epoch 1. Each strand ends at 100, and the group may have an end of its own in each.
func ownerOfTwoTopics(t *testing.T, until ...uint64) (f *fixture, e twoEnds, owner *client) {
	f = newFixture(t, 2, func(c *wire.Cluster) {
		c.Topics = append(c.Topics, &wire.Topic{Id: uint32(refunds), Name: "refunds", Lanes: 2, Writers: c.Topics[0].Writers, Readers: c.Topics[0].Readers})
		c.Groups[0].Topic, c.Groups[0].MoreTopics = lane.Topics{identitytest.TopicID, refunds}.Wire()
		c.Groups[0].Bounds = wire.Encode(&wire.GroupBounds{Until: until})
	})
	e = twoEnds{{100, 100}, {100, 100}}
	f.env.Lanes = e
	owner, _ = joinNaming(f, 5, refunds)
	f.block()
	return f, e, owner
}

func joinNaming(f *fixture, member wire.MemberID, more ...wire.TopicID) (*client, *wire.Refusal) {
	join := &wire.Join{Group: identitytest.Group}
	join.Topic, join.MoreTopics = append(lane.Topics{identitytest.TopicID}, more...).Wire()
	result, refusal := f.execute(f.peer(member), &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: join}})
	return &client{result.GetWorker(), f.peer(member)}, refusal
}

func strandTo(place int, number uint32, offset uint64) *wire.LaneCommit {
	return &wire.LaneCommit{Lane: uint32(lane.Strand(place, number)), Epoch: 1, Offset: offset}
}

func committedIn(f *fixture) (offsets []uint64) {
	for _, l := range f.describe().Lanes {
		offsets = append(offsets, l.Committed)
	}
	return offsets
}

func TestAWorkerThatKnowsOfOneTopicCannotJoinAGroupOfTwo(t *testing.T) {
	f, _, _ := ownerOfTwoTopics(t)
	for _, more := range []lane.Topics{nil, {3}, {2, 3}} {
		if _, refusal := joinNaming(f, 6, more...); refusal == nil {
			t.Errorf("it joined with %v", more)
		}
	}
}

func TestALanesStrandsAreCommittedTogetherOrNotAtAll(t *testing.T) {
	f, _, owner := ownerOfTwoTopics(t)
	f.commit(owner, f.vouched(owner, strandTo(0, 0, 10), strandTo(0, 1, 20), strandTo(1, 0, 101), strandTo(1, 1, 30)))
	if got := committedIn(f); !slices.Equal(got, []uint64{0, 20, 0, 30}) {
		t.Errorf("the offsets are %v", got)
	}
	for _, name := range []wire.Strand{lane.Strand(2, 0), lane.Strand(1, 2)} {
		if result, _ := f.commit(owner, f.vouched(owner, &wire.LaneCommit{Lane: uint32(name), Epoch: 1})); result.Lanes[0].Code != wire.LaneVerdict_INVALID {
			t.Errorf("strand %x got %v", name, result)
		}
	}
}

func TestAVoucherForOneTopicDoesNotCoverAnother(t *testing.T) {
	f, _, owner := ownerOfTwoTopics(t)
	commit := f.vouched(owner, strandTo(0, 0, 10))
	commit.Lanes = []*wire.LaneCommit{strandTo(1, 0, 10)}
	if result, _ := f.commit(owner, commit); result.Lanes[0].Code != wire.LaneVerdict_UNVOUCHED {
		t.Errorf("it got %v", result)
	}
}

func TestALaneIsReleasedOnlyAfterAllItsStrandsAreCommitted(t *testing.T) {
	f, _, owner := ownerOfTwoTopics(t)
	heir, _ := joinNaming(f, 6, refunds)
	f.block()
	number := uint32(slices.IndexFunc(f.lanes(), func(l *wire.GroupLaneState) bool { return l.Moving != wire.Cause_CAUSE_NONE }))
	first, second := strandTo(0, number, 10), strandTo(1, number, 20)
	first.Release, second.Release = true, true
	f.commit(owner, f.vouched(owner, first, second))
	for _, r := range f.block() {
		if r.Kind == wire.GroupRecord_MOVE && r.To != 10*uint64(r.Topic) {
			t.Errorf("the move is recorded as %v", r)
		}
	}
	if got := f.grants(heir); len(got) != 2 || got[0].Epoch != 2 || got[1].Epoch != 2 || got[0].From != 10 || got[1].From != 20 {
		t.Errorf("the heir has %v", got)
	}
}

// It commits every event of the busy topic at once.
func TestAnOwnerThatStarvesOneTopicLosesTheLane(t *testing.T) {
	f, e, owner := ownerOfTwoTopics(t)
	f.commit(owner, f.vouched(owner, strandTo(0, 0, 100), strandTo(0, 1, 100), strandTo(1, 0, 100), strandTo(1, 1, 100)))
	heir, _ := joinNaming(f, 6, refunds)
	f.wait(time.Minute)
	kept := slices.IndexFunc(f.lanes(), func(l *wire.GroupLaneState) bool { return l.Owner == owner.id })
	e[1][kept]++
	for range time.Minute / blockPeriod {
		e[0][kept] += 100
		f.commit(owner, f.vouched(owner, strandTo(0, uint32(kept), e[0][kept])))
		if f.block(); f.lanes()[kept].Owner == heir.id {
			return
		}
	}
	t.Errorf("it still has %v", f.lanes()[kept])
}

// release lets go of a lane, with its strands where they are.
func release(f *fixture, owner *client, number uint32) {
	l := f.lanes()[number]
	first, second := strandTo(0, number, l.Committed), strandTo(1, number, l.More[0].Committed)
	first.Epoch, second.Epoch, first.Release, second.Release = l.Epoch, l.Epoch, true, true
	f.commit(owner, f.vouched(owner, first, second))
	f.block()
}

func TestALaneThatBeginsPastItsEndInOneTopicCanBeHandedOver(t *testing.T) {
	f, _, owner := ownerOfTwoTopics(t, 100, 100, 3, 100)
	f.lanes()[0].More[0].Committed = 10 // as a group's start would have it
	for epoch := uint64(2); epoch <= 3; epoch++ {
		if release(f, owner, 0); f.lanes()[0].Epoch != epoch {
			t.Fatalf("the lane is %v", f.lanes()[0])
		}
	}
	further := strandTo(1, 0, 11)
	further.Epoch = 3
	if result, _ := f.commit(owner, f.vouched(owner, further)); result.Lanes[0].Code != wire.LaneVerdict_PAST_END {
		t.Errorf("a commit further past the end got %v", result)
	}
}

// Retention may remove such a strand's next event, which no source can then send.
func TestADebtOfAStrandWithNothingToCommitExcusesNoLane(t *testing.T) {
	for name, until := range map[string]uint64{"it is finished": 100, "it has caught up": 200} {
		f, e, owner := ownerOfTwoTopics(t, 100, 100, until, until)
		f.commit(owner, f.vouched(owner, strandTo(1, 0, 100)))
		if until == 100 {
			e[1][0] += 50
		}
		debt := &wire.Debt{Worker: owner.id, Lanes: []uint32{uint32(lane.Strand(1, 0))}, Offsets: []uint64{100}}
		c := &crowd{fixture: f}
		if c.state([]wire.MemberID{0, 1, 2}, wire.Encode(&wire.Debts{Workers: []*wire.Debt{debt}})); f.lanes()[0].Owner != owner.id || f.lanes()[0].OwedUntil != nil {
			t.Errorf("%s, and the lane is %v", name, f.lanes()[0])
		}
	}
}

func TestRetentionWaitsForEachTopicsOwnOffset(t *testing.T) {
	f, _, owner := ownerOfTwoTopics(t)
	f.commit(owner, f.vouched(owner, strandTo(0, 0, 100), strandTo(0, 1, 100), strandTo(1, 0, 100), strandTo(1, 1, 40)))
	if held := f.groups.HeldLane(f.env, identitytest.TopicID, []uint64{100, 100}); held != nil {
		t.Errorf("lane %d of the first topic is held", *held)
	}
	if held := f.groups.HeldLane(f.env, refunds, []uint64{100, 41}); held == nil || *held != 1 {
		t.Errorf("of the second topic, lane %v is held", held)
	}
}

func TestASnapshotKeepsEveryStrand(t *testing.T) {
	f, _, owner := ownerOfTwoTopics(t)
	f.commit(owner, f.vouched(owner, strandTo(0, 0, 10), strandTo(1, 1, 40)))
	f.wait(time.Second)
	snapshot, before := f.groups.Snapshot(), f.describe()
	var err error
	if f.groups, err = Restore(snapshot); err != nil || !proto.Equal(f.describe(), before) {
		t.Fatalf("%v became %v, with %v", before, f.describe(), err)
	}
	snapshot.Groups[0].Lanes[1].More = nil
	if _, err := Restore(snapshot); err == nil {
		t.Error("a lane with too few strands was restored")
	}
}
