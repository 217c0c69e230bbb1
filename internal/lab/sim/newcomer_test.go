package sim

import (
	"errors"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

func TestTheAdminsExcuseOnlyASurvivorThatIsNotEnrolledAndHasNotVoted(t *testing.T) {
	for name, since := range map[string]func(*run, *datadir.Dir) error{
		"was enrolled": func(_ *run, folder *datadir.Dir) error { return folder.Votes.EndEnrolment() },
		"has voted":    func(r *run, _ *datadir.Dir) error { r.witness.voters = 1; return nil },
	} {
		r := &run{keys: identitytest.New(4, 1), witness: &witness{}}
		b := &brokerNode{server: &server{node: &node{run: r, Machine: &simhost.Machine{Disk: simhost.NewDisk(0)}}}}
		created := datadir.Create(b.Disk.Mount(), r.keys.Cluster.ID, wire.MemberID(b.id))
		folder, err := b.open(b.Disk.Mount())
		if err := errors.Join(created, err); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(folder.Votes.BeginEnrolment([]byte("roll")), folder.Votes.SetMustRejoin(true)); err != nil {
			t.Fatal(err)
		}
		admins, marked := &rescuer{run: r, survivors: []*brokerNode{b}}, &recovery.Plan{Accounts: []*wire.RecoveryAccount{{}}}
		if admins.hasSurvivors(&recovery.Plan{Accounts: []*wire.RecoveryAccount{nil}}) {
			t.Error("they do without a newcomer's account")
		}
		if !admins.hasSurvivors(marked) {
			t.Error("they wait for a newcomer to be whole")
		}
		if err := since(r, folder); err != nil {
			t.Fatal(err)
		}
		if admins.hasSurvivors(marked) {
			t.Errorf("they excuse a marked survivor that %s", name)
		}
	}
}
