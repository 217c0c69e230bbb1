package broker_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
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

func TestABundleOutlivesTheSameFlippedBitInEveryCopy(t *testing.T) { flipAlike(t, 0b100) }

func TestABundleOutlivesTheSameTwoFlippedBitsInEveryCopy(t *testing.T) {
	known.Bug(t)
	flipAlike(t, 0b101)
}

func flipAlike(t *testing.T, bits byte) {
	l, want := withNewestFrame(t)
	for id, n := range l.Nodes {
		n.Kill()
		for _, value := range []string{want[1], want[3]} { // in a chapter, and in none yet
			name := n.Machine.Disk.Find([]byte(value))
			data, _ := disk.ReadFile(n.Machine.Disk.Mount(), name)
			data[bytes.Index(data, []byte(value))] ^= bits
			if err := disk.WriteFile(n.Machine.Disk.Mount(), name, data); err != nil {
				t.Fatal(err)
			}
		}
		l.Restart(wire.Seat(id))
	}
	l.RunFor(time.Minute)
	l.expectOther(want)
}

// spoilTwoBits does more damage than a checksum can locate.
func spoilTwoBits(d *simhost.Disk, name string, at int) {
	d.FlipBit(name, int64(at))
	d.FlipBit(name, int64(at+1))
}

func (l *loaded) flipAnotherBitInEach(value string) {
	l.flipNear(value, func(_ string, before []byte) int { return len(before) }, 0, len(l.Nodes)) // no checksum locates two
}

// flipInFrame damages the frame around a value, from some byte of that on.
func (l *loaded) flipInFrame(value string, from int) {
	l.flipNear(value, func(name string, before []byte) int { return frameStart(name, before) + from }, 0)
}

// frameStart finds the last frame that begins in some first bytes of a file.
func frameStart(name string, before []byte) int {
	tag, _ := strconv.ParseUint(name[strings.LastIndex(name, "-")+1:], 16, 64)
	return bytes.LastIndex(before, binary.LittleEndian.AppendUint64(nil, tag))
}

// flipNear damages other bytes at each broker, some way past a first, and restarts all. first is given the file with the value, up to that.
func (l *loaded) flipNear(value string, first func(name string, before []byte) int, past ...int) {
	for id, n := range l.Nodes {
		n.Kill()
		name := n.Machine.Disk.Find([]byte(value))
		data, _ := disk.ReadFile(n.Machine.Disk.Mount(), name)
		before, _, _ := bytes.Cut(data, []byte(value))
		for _, by := range past {
			n.Machine.Disk.FlipBit(name, int64(first(name, before)+id+by))
		}
	}
	for id := range l.Nodes {
		l.Restart(wire.Seat(id))
	}
	l.RunFor(time.Minute)
}

func TestABundleOutlivesAnotherFlippedBitInEachCopy(t *testing.T) {
	l, want := withOneChapter(t)
	l.flipAnotherBitInEach(want[1])
	l.expectOther(want)
}

// Each copy has two bytes wrong, in places of its own. They are found while no peer is up, so every broker starts twice.
func TestCopiesThatAreEachDamagedElsewhereAreSpliced(t *testing.T) {
	t.Parallel()
	want := numbered(3)
	inSummary, atEnd := func([]byte) int { return 20 }, func(file []byte) int { return len(file) - 40 }
	inEvent := func(file []byte) int { return bytes.Index(file, []byte(want[1])) }
	for name, c := range map[string]struct {
		kind          string
		at            func(file []byte) int
		stores, large int
	}{
		"a bundle": {"bundles-", inEvent, 0, 30}, "a bundle in stores": {"bundles-", inEvent, 1, 30},
		"chapters' summaries": {"chapter-", inSummary, 0, 30}, "chapters' rows": {"chapter-", atEnd, 0, 30},
		"an extract's summary": {"extract-", inSummary, 0, 150}, "an extract's event": {"extract-", inEvent, 0, 150},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startTwoTopics(t, func(config *wire.Cluster) {
				config.Groups = nil
				identitytest.Stores(c.stores)(config)
			})
			l.appendOthers(want)
			l.appendMany(c.large, 100_000)
			stop := func(id int) {
				l.Nodes[id].Kill()
				for _, store := range l.Nodes[id].Stores {
					store.Kill()
				}
			}
			start := func(id int) {
				l.Restart(wire.Seat(id))
				for k := range c.stores {
					l.RestartStore(wire.Seat(id), k)
				}
			}
			for id, n := range l.Nodes {
				stop(id)
				d, spoiled := append([]*simhost.Process{n.Process}, n.Stores...)[c.stores].Machine.Disk, false
				names, _ := d.Mount().List()
				for _, name := range names {
					if file, _ := disk.ReadFile(d.Mount(), name); strings.HasPrefix(name, c.kind) && c.at(file) >= 0 {
						d.FlipBit(name, int64(c.at(file)+id))
						d.FlipBit(name, int64(c.at(file)+id+8))
						spoiled = true
					}
				}
				if !spoiled {
					t.Fatal("there is nothing to damage in ", names)
				}
			}
			for id := range l.Nodes {
				start(id)
				l.RunFor(20 * time.Second)
				stop(id)
			}
			for id := range l.Nodes {
				start(id)
			}
			l.RunFor(30 * time.Second)
			l.awaitNoGaps()
			l.expectOther(want)
		})
	}
}

// Each broker finds the damage while it is alone, and then has whole segments with nothing sound in them.
func TestCompactionSparesDamagedBundlesUntilTheyAreSpliced(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 4, keepAll())
	l.appendMany(12, 700_000)
	l.RunFor(2 * time.Minute)
	for id, n := range l.Nodes {
		n.Kill()
		names, _ := n.Machine.Disk.Mount().List()
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "bundles-") })
		for _, name := range names[:len(names)-2] {
			spoilTwoBits(n.Machine.Disk, name, 300_000+2*id)
		}
	}
	for id := range l.Nodes {
		l.Restart(wire.Seat(id))
		l.RunFor(15 * time.Second)
		l.Nodes[id].Kill()
	}
	for id := range l.Nodes {
		l.Restart(wire.Seat(id))
	}
	l.RunFor(30 * time.Second)
	l.awaitNoGaps()
}

func TestABundleThatIsInNoChapterYetIsSplicedToo(t *testing.T) {
	l, want := withOneChapter(t)
	want = append(want, "the newest event")
	l.appendOthers(want[3:])
	l.RunFor(100 * time.Millisecond)
	l.flipAnotherBitInEach(want[3])
	l.expectOther(want)
}

func TestSuchABundleOutlivesDamageToEachCopysLabel(t *testing.T) { damageNewestFrame(t, 20) }

func TestSuchABundleOutlivesDamageToEachCopysTag(t *testing.T) { damageNewestFrame(t, 0) }

func TestSuchABundleOutlivesDamageToEachCopysLength(t *testing.T) { damageNewestFrame(t, 8) }

func TestSuchABundleOutlivesTheLossOfEachCopysWholeTag(t *testing.T) {
	l, want := withNewestFrame(t)
	for id, n := range l.Nodes {
		n.Kill()
		name := n.Machine.Disk.Find([]byte(want[3]))
		data, _ := disk.ReadFile(n.Machine.Disk.Mount(), name)
		before, _, _ := bytes.Cut(data, []byte(want[3]))
		for i := range 8 {
			n.Machine.Disk.FlipBit(name, int64(frameStart(name, before)+i))
		}
		l.Restart(wire.Seat(id))
	}
	l.RunFor(time.Minute)
	l.expectOther(want)
}

func withNewestFrame(t *testing.T) (*loaded, []string) {
	l, want := withOneChapter(t)
	want = append(want, "the newest event")
	l.appendOthers(want[3:])
	l.RunFor(100 * time.Millisecond)
	return l, want
}

func damageNewestFrame(t *testing.T, from int) {
	l, want := withNewestFrame(t)
	l.flipInFrame(want[3], from)
	l.expectOther(want)
}

// The events' own bytes are sound at every broker.
func TestEventsOutliveTheSameDamageInEveryCopyOfTheirChaptersIndex(t *testing.T) {
	known.Bug(t)
	l, want := withOneChapter(t)
	for _, n := range l.Nodes {
		n.Kill()
		names, _ := n.Machine.Disk.Mount().List()
		for at := range int64(8) {
			n.Machine.Disk.FlipBit(names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "chapter-") })], 20+at)
		}
	}
	for id := range l.Nodes {
		l.Restart(wire.Seat(id))
	}
	l.RunFor(time.Minute)
	l.expectOther(want)
}

func TestSuchABundleIsSplicedFromStoresThatHaveEachStartedAlone(t *testing.T) {
	t.Parallel()
	l, want := startTwoTopics(t, func(config *wire.Cluster) {
		config.Groups = nil
		identitytest.Stores(1)(config)
	}), numbered(3)
	l.appendOthers(want)
	l.RunFor(100 * time.Millisecond)
	stop := func(id int) {
		l.Nodes[id].Kill()
		l.Nodes[id].Stores[0].Kill()
	}
	start := func(id int) {
		l.Restart(wire.Seat(id))
		l.RestartStore(wire.Seat(id), 0)
	}
	for id, n := range l.Nodes {
		stop(id)
		for _, value := range want[1:] {
			d := n.Stores[0].Machine.Disk
			name := d.Find([]byte(value))
			data, _ := disk.ReadFile(d.Mount(), name)
			spoilTwoBits(d, name, bytes.Index(data, []byte(value))+2*id)
		}
	}
	for id := range l.Nodes {
		start(id)
		l.RunFor(20 * time.Second)
		stop(id)
	}
	for id := range l.Nodes {
		start(id)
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
		spoilTwoBits(n.Machine.Disk, name, bytes.Index(data, []byte("the newest event")))
	}
	l.voteLost(1)
	l.appendMany(30, 100_000)
	l.damage(l.Nodes, "") // a restart, which empties their caches
	l.expectOther([]string{want[0], "lost", want[2], "lost"})
}
