package group

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestJoinsAndLeavesCannotFillTheReserveWithMoves(t *testing.T) {
	f := newFixture(t, 512)
	f.env.Room = wire.Room_ROOM_RESERVE
	for range time.Minute / blockPeriod / 2 {
		c, refusal := f.tryJoin(f.peer(0))
		if f.block(); refusal == nil {
			leave := &wire.Commit{Worker: c.id, Leaving: true}
			for lane, l := range f.lanes() {
				leave.Lanes = append(leave.Lanes, &wire.LaneCommit{Lane: uint32(lane), Epoch: l.Epoch, Release: true})
			}
			f.commit(c, leave)
		}
		f.block()
	}
	kept := 0
	for _, r := range f.records {
		kept += proto.Size(r)
	}
	if kept == 0 || kept > 2<<20 {
		t.Errorf("a minute of joins and leaves left %d bytes", kept)
	}
	for range 100 {
		f.join(1)
	}
}
