package broker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// These readers make no check of their own.
func TestBrokersAndStoresOfAClosedClusterFeedOnlyAdmins(t *testing.T) {
	t.Parallel()
	for stores := range 2 {
		t.Run(fmt.Sprint(stores, " stores"), func(t *testing.T) {
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				c.Settings = keepAll()
				identitytest.Stores(stores)(c)
			})
			l.appendMany(3, 100)
			l.RunFor(time.Second)
			l.wipe(0, 1, 2)
			l.apply(l.plan(3))
			l.Await("every broker votes", 20*time.Second, l.AllVoting)
			read := func(roles identity.Roles) (got func() bool) {
				core, _ := l.Client(1, roles)
				events := false
				fetch.NewReader(core, 1, []fetch.Span{{To: 1}}).Next(func(batches []fetch.Batch, _ error) { events = len(batches) > 0 })
				return func() bool { return events }
			}
			reader, admin := read(identity.Reader), read(identity.Reader|identity.Admin)
			if l.RunFor(30 * time.Second); reader() || !admin() {
				t.Fatalf("a reader has an event: %v, and an admin: %v", reader(), admin())
			}
			l.Reopen()
			l.Await("the reader goes on", 5*time.Second, reader)
		})
	}
}

// With every disk whole, not even a liar could hide a block.
func TestARecoveryThatLosesNothingNeitherClosesNorReopens(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	recoverAndWant := func(closed bool) {
		t.Helper()
		plan := l.plan(3)
		l.apply(plan)
		l.Await("every broker votes in the new era", 20*time.Second, func() bool { return l.AllVoting() && l.status(0).Era == plan.Statement.GetSerial() })
		if l.RunFor(time.Second); l.status(0).AwaitsReopening != closed {
			t.Fatalf("closed: %v, after a plan that keeps all: %v", !closed, plan.Statement.GetKeepsAll())
		}
	}
	l.appendMany(3, 100)
	recoverAndWant(false)
	l.appendMany(3, 100)

	l.RunFor(time.Second)
	l.wipe(0, 1, 2)
	recoverAndWant(true)
	l.RunFor(10 * time.Second)
	if !l.plan(3).Statement.GetKeepsAll() {
		t.Fatal("the brokers are whole again, and a plan may lose blocks")
	}
	recoverAndWant(true)
	l.Reopen()
	recoverAndWant(false)
	l.appendMany(3, 100)
}

func TestARecoveryUnderTheSeventhRulesPausesOnlyRetention(t *testing.T) {
	t.Parallel()
	l := startLoadedWith(t, 4, func(c *wire.Cluster) { c.Settings, c.Rules = keepAll(), uint32(identity.SeventhRules) })
	l.appendMany(3, 100)
	l.RunFor(time.Second)
	l.wipe(0, 1, 2)
	l.apply(l.plan(3))
	l.Await("every broker votes", 20*time.Second, l.AllVoting)
	l.appendMany(3, 100)
	if status := l.status(0); !status.RetentionPaused || status.AwaitsReopening {
		t.Fatalf("paused: %v, and closed: %v", status.RetentionPaused, status.AwaitsReopening)
	}
	l.Reopen()
	l.Await("retention is resumed", 5*time.Second, func() bool { return !l.status(0).RetentionPaused })
}
