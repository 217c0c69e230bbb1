package group

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

const reserveAtFirst, chapterBytes = 1 << 20, 16 << 10

// fullBlock ends a block on full disks, and a chapter with it, as large requests can have it.
func (f *fixture) fullBlock() {
	records, r := f.block(), f.env.Reserve
	cost := uint64(min(len(records), 1)) * r.Chapter
	for _, record := range records {
		cost += uint64(proto.Size(record))
	}
	r.Left -= min(r.Left, cost)
}

func newFullFixture(t *testing.T) *fixture {
	f := newFixture(t, 8)
	f.env.Room, f.env.Reserve = wire.Room_ROOM_RESERVE, &Reserve{Left: reserveAtFirst, Chapter: chapterBytes}
	return f
}

func TestOneMemberTakesNoMoreThanAThirdOfTheReserve(t *testing.T) {
	f := newFullFixture(t)
	for c, refusal := f.tryJoin(f.peer(0)); refusal == nil; c, refusal = f.tryJoin(f.peer(0)) {
		f.fullBlock()
		f.expire(c)
		f.fullBlock()
	}
	if left := f.env.Reserve.Left; left < reserveAtFirst*2/3 {
		t.Errorf("joins that committed nothing left %d bytes of %d", left, reserveAtFirst)
	}
}

func TestHostileMembersLeaveTheOthersPartOfTheReserveToDrainWith(t *testing.T) {
	f := newFullFixture(t)
	for range 1000 {
		for member := range wire.MemberID(2) {
			c, refusal := f.tryJoin(f.peer(member))
			if f.fullBlock(); refusal == nil {
				f.expire(c)
				f.fullBlock()
			}
		}
	}
	if _, refusal := f.tryJoin(f.peer(0)); refusal.GetCode() != wire.Refusal_LIMIT || f.env.Reserve.Left < reserveAtFirst/4 {
		t.Fatalf("%d bytes are left, and the next join gets %v", f.env.Reserve.Left, refusal)
	}
	c := f.join(2)
	f.fullBlock()
	f.ends[0] = 10
	result, refusal := f.commit(c, f.vouched(c, &wire.LaneCommit{Epoch: f.lanes()[0].Epoch, Offset: 10}))
	if refusal != nil || result.Lanes[0].To != 10 {
		t.Errorf("an honest member's commit gets %v, %v", result, refusal)
	}

	f.env.Room, f.env.Reserve = wire.Room_ROOM_AMPLE, nil
	f.block()
	f.env.Room, f.env.Reserve = wire.Room_ROOM_RESERVE, &Reserve{Left: reserveAtFirst / 4, Chapter: chapterBytes}
	f.join(0)
}

// Stalls need no request, so refusals cannot stop them.
func TestLanesThatGoOnStallingLeaveTheLastOfTheReserveForAVote(t *testing.T) {
	f := newFullFixture(t)
	var workers []*client
	for member := range wire.MemberID(4) {
		workers = append(workers, f.join(member))
	}
	f.fullBlock()
	f.env.Reserve.Left = (lastChapters + 3) * chapterBytes
	f.ends[0] = 10
	for range 30 * time.Minute / blockPeriod {
		f.fullBlock()
	}
	if left := f.env.Reserve.Left; left < chapterBytes {
		t.Errorf("%d bytes are left", left)
	}
	for _, c := range workers {
		if cause := f.view.Ended(wire.WorkerID(c.id)).GetEnded(); cause != wire.Cause_CAUSE_FULL {
			t.Errorf("the session of worker %d ended with %v", c.id, cause)
		}
	}
	if _, refusal := f.tryJoin(f.peer(5)); refusal.GetCode() != wire.Refusal_LIMIT {
		t.Errorf("a join gets %v", refusal)
	}
}

// Disks that are only low have their whole reserve again, so what a member once took of it is no longer missing.
func TestAMembersPartStartsAfreshOnceTheReserveIsWhole(t *testing.T) {
	f := newFullFixture(t)
	for range 1000 {
		c, refusal := f.tryJoin(f.peer(0))
		if f.fullBlock(); refusal == nil {
			f.expire(c)
			f.fullBlock()
		}
	}
	f.env.Room, f.env.Reserve = wire.Room_ROOM_LOW, nil
	f.block()
	f.env.Room, f.env.Reserve = wire.Room_ROOM_RESERVE, &Reserve{Left: reserveAtFirst / 4, Chapter: chapterBytes}
	f.join(0)
}
