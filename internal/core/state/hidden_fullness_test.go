package state_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// reportsOf has the first three brokers say that their reserves are gone, if they are full.
func reportsOf(l *statetest.Log, full bool, brokers ...wire.MemberID) (reports []*control.Report) {
	for _, broker := range brokers {
		body := proto.CloneOf(l.Report(wire.Seat(broker)).Body)
		if full && broker < 3 {
			body.Room, body.BundleBytes = wire.Room_ROOM_RESERVE, 1
		}
		reports = append(reports, control.SignReport(l.Keys.Cluster, l.Keys.Notary(wire.Seat(broker)), body))
	}
	return reports
}

func TestALeaderCannotSpendTheReserveByItsChoiceOfReports(t *testing.T) {
	l := newLog()
	joins := func(reports []*control.Report) bool {
		join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}}
		block := l.Block(reports, l.Sign(l.Keys.Credential(6, identity.Worker), &wire.Request{Op: &wire.Request_Group{Group: join}}))
		if err := l.State.Check(block); err != nil {
			t.Fatal(err)
		}
		var result wire.Result
		if err := wire.Decode(l.Machine.Execute(l.State.Apply(block).Block, nil).Answers[0].Leaf, &result); err != nil {
			t.Fatal(err)
		}
		l.Advance(time.Second)
		return result.GetRefusal() == nil
	}
	idle(l, 2*time.Second)
	old := reportsOf(l, false, 0, 1, 2, 3, 4)
	idle(l, time.Second)
	if joins(reportsOf(l, true, 0, 1, 2, 3, 4)) {
		t.Fatal("three reserves are gone, and a join is let in")
	}
	restored, err := state.Restore(l.Keys.Cluster, l.Machine.Snapshot().Encode())
	if l.Machine = restored; err != nil {
		t.Fatal(err)
	}
	if joins(reportsOf(l, true, 2, 3, 4, 5, 6)) {
		t.Error("a join is let in once two of the three reports are left out")
	}
	if joins(old) {
		t.Error("a join is let in beside reports from before the disks filled")
	}
	if !joins(reportsOf(l, false, 0, 3, 4, 5, 6)) {
		t.Error("only two disks are full now, and a join is refused")
	}
}
