package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func wantSilentRelays(t *testing.T, l *statetest.Log, when string, want ...string) {
	t.Helper()
	var got []string
	described := l.Do(l.Keys.Credential(0, identity.Reader), &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}})
	for _, r := range described.GetCluster().GetSilentRelays() {
		got = append(got, r.Address)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%s, the silent relays are %v, and not %v", when, got, want)
	}
}

func retireRelay(l *statetest.Log, member wire.MemberID, role identity.Roles, address string) *wire.Refusal {
	return l.Do(l.Keys.Credential(member, role), &wire.Request{Op: &wire.Request_RetireRelay{RetireRelay: []byte(address)}}).Refusal
}

func TestASilentRelayIsRememberedUntilItIsBackOrItsOwnMemberRetiresIt(t *testing.T) {
	l := newLog()
	relay := l.Keys.Credential(1, identity.Relay)
	l.Execute(nil, l.OpenStream(relay, "a:1"))
	l.Execute(nil, l.OpenStream(relay, "b:1"))
	wantSilentRelays(t, l, "at first")
	idle(l, 2*control.StreamIdle)
	restart(t, l)
	wantRefusal(t, retireRelay(l, 2, identity.Admin, "a:1"), wire.Refusal_NOT_FOUND)
	wantRefusal(t, retireRelay(l, 1, identity.Producer, "a:1"), wire.Refusal_DENIED)
	wantSilentRelays(t, l, "with both idle", "a:1", "b:1")
	l.Execute(nil, l.OpenStream(relay, "a:1"))
	wantSilentRelays(t, l, "with one back", "b:1")
	if refusal := retireRelay(l, 1, identity.Admin, "b:1"); refusal != nil {
		t.Fatal(refusal)
	}
	recoverLog(l)
	wantSilentRelays(t, l, "after a recovery", "a:1")
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Members[1].Banned = true })...)
	wantSilentRelays(t, l, "after a ban")
}

func TestAMemberHasNoMoreSilentRelaysThanItMayHaveStreams(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Settings.MaxStreams = 2 })
	for i, member := range []wire.MemberID{2, 1, 1, 1} {
		l.Execute(nil, l.OpenStream(l.Keys.Credential(member, identity.Relay), fmt.Sprintf("r%d:1", i)))
		idle(l, 2*control.StreamIdle)
	}
	wantSilentRelays(t, l, "at the end", "r0:1", "r2:1", "r3:1")
}
