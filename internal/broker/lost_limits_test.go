package broker_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// withOneChapter has three events of the second topic in one chapter, each in a bundle of its own.
func withOneChapter(t *testing.T) (*loaded, []string) {
	t.Parallel()
	l, values := startTwoTopics(t, func(c *wire.Cluster) { c.Groups = nil }), numbered(3)
	l.appendOthers(values)
	l.appendMany(30, 100_000)
	return l, values
}

func TestEventsOutliveEveryCopyOfTheirChaptersIndex(t *testing.T) {
	known.Bug(t)
	l, want := withOneChapter(t)
	for _, n := range l.Nodes {
		n.Kill()
		names, _ := n.Machine.Disk.Mount().List()
		n.Machine.Disk.FlipBit(names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "chapter-") })], 20)
	}
	for id := range l.Nodes {
		l.Restart(wire.Seat(id))
	}
	l.RunFor(time.Minute)
	l.expectOther(want)
}

func TestABundleOutlivesAnotherFlippedBitInEachCopy(t *testing.T) {
	known.Bug(t)
	l, want := withOneChapter(t)
	for id, n := range l.Nodes {
		n.Kill()
		name := n.Machine.Disk.Find([]byte(want[1]))
		data, _ := disk.ReadFile(n.Machine.Disk.Mount(), name)
		n.Machine.Disk.FlipBit(name, int64(bytes.Index(data, []byte(want[1]))+id))
	}
	for id := range l.Nodes {
		l.Restart(wire.Seat(id))
	}
	l.RunFor(time.Minute)
	l.expectOther(want)
}

func TestAnEarlierRulesExtractWithLostEventsSpreadsFromTheOnlyBackup(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	l, want := startTwoTopics(t, func(c *wire.Cluster) { c.Groups, c.Rules = nil, uint32(identity.FourthRules) }), numbered(3)
	l.appendOthers(want)
	l.appendMany(40, 100_000)
	l.Carry(control.Upgraded(l.Keys.Cluster, identity.FifthRules), 0, 1, 2)
	l.damage(l.Nodes, "bundles-", want[1])
	l.voteLost(1)
	l.appendMany(150, 100_000)
	l.awaitNoGaps()
	backup := l.Machine("backup")
	l.Backup(backup)
	l.restoreFrom(backup)
}

// The second event is in no chapter yet, so no scrub has come to it.
func TestOneVoteCoversAllDamage(t *testing.T) {
	known.Bug(t)
	l, want := withOneChapter(t)
	l.appendOthers([]string{"the newest event"})
	l.damage(l.Nodes, "bundles-", want[1])
	for _, n := range l.Nodes {
		l.RunFor(time.Second)
		name := n.Machine.Disk.Find([]byte("the newest event"))
		data, _ := disk.ReadFile(n.Machine.Disk.Mount(), name)
		n.Machine.Disk.FlipBit(name, int64(bytes.Index(data, []byte("the newest event"))))
	}
	l.voteLost(1)
	l.appendMany(30, 100_000)
	l.damage(l.Nodes, "") // a restart, which empties their caches
	l.expectOther([]string{want[0], "lost", want[2], "lost"})
}
