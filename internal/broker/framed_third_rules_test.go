package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// Before the fourth rules, roots name no history, so the evidence holds and the brokers must decline it.
func TestNoBrokerKeepsEvidenceFromBothSidesOfARecoveryUnderTheThirdRules(t *testing.T) {
	t.Parallel()
	l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(identity.ThirdRules) })
	hostile, _ := l.Client(3, identity.Reader)
	roots := hoardSignedRoots(hostile)
	l.RunFor(time.Second)
	var backups []simhost.Snapshot
	for _, n := range l.Nodes {
		backups = append(backups, n.Machine.Disk.Snapshot())
	}
	l.RunFor(2 * time.Second)
	for id, n := range l.Nodes {
		n.Machine.Disk.Restore(backups[id])
		folder, err := datadir.Open(n.Machine.Disk.Mount(), l.Keys.Cluster.ID, wire.MemberID(id))
		if err != nil || folder.Votes.SetMustRejoin(true) != nil {
			t.Fatal("cannot mark the folder: ", err)
		}
		l.Restart(wire.MemberID(id))
	}
	l.RunFor(2 * time.Second)
	l.apply(l.plan(3))
	l.Await("every broker votes", 20*time.Second, l.AllVoting)
	l.RunFor(5 * time.Second)

	accusations := 0
	for _, ofHeight := range roots {
		for _, e := range evidence.FalseRoots(l.Keys.Cluster, ofHeight) {
			hostile.Accuse(wire.MemberID(e.Broker), e)
			accusations++
		}
	}
	l.RunFor(5 * time.Second)
	if liars := l.status(0).GetLiars(); accusations == 0 || len(liars) > 0 {
		t.Errorf("after %d accusations, status marks %v as LIED", accusations, liars)
	}
}
