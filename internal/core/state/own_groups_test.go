package state_test

import (
	"fmt"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestAnOwnGroupThatOneBlockDeletesAndMakesAgainIsAnother(t *testing.T) {
	l := statetest.New(identitytest.New(4, 1).Cheap())
	name, worker := fmt.Sprint(l.Keys.Cluster.Member(1).Name, "/g"), l.Keys.Credential(1, identity.Worker)
	ask := func(op *wire.GroupRequest) *wire.Result {
		return l.Do(worker, &wire.Request{Op: &wire.Request_Group{Group: op}})
	}
	l.Execute(nil, l.MakeOwn(1, "g"))
	joined := ask(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: name}}}).GetGroup()
	describe := &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: name}}}

	l.Execute(nil, l.MakeOwn(1, "other"))
	if info := ask(describe).GetGroup().GetInfo(); len(info.GetWorkers()) != 1 {
		t.Fatalf("beside a new group, it is %v", info)
	}
	l.Execute(nil, l.DeleteOwn(1, "g"), l.MakeOwn(1, "g"))
	if info := ask(describe).GetGroup().GetInfo(); len(info.GetWorkers()) != 0 || info.GetIdentity().GetId() <= joined.GroupId {
		t.Errorf("after group %d, it is %v", joined.GroupId, info)
	}
}
