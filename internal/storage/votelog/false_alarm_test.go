package votelog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// More than f marks stop the cluster, so what strikes every broker at once must mark none.

func newAnchored(t *testing.T, seed uint64) *anchoredLog {
	a := &anchoredLog{t: t, data: simhost.NewDisk(2 * seed), state: simhost.NewDisk(2*seed + 1)}
	create(t, a.data)
	return a
}

func (a *anchoredLog) tend() {
	for range syncEvery {
		must(a.t, a.log.Tend())
	}
}

// live starts a log and votes, until a disk fails. It reports whether none did.
func (a *anchoredLog) live(data, state disk.FS) bool {
	names, err := data.List()
	must(a.t, err)
	l, err := Open(data, names)
	if err == nil {
		_, err = l.Anchor(a.anchor(data, state))
	}
	for i := 0; err == nil && i < 2*syncEvery; i++ {
		if err = l.Append(vote(1, 20)); err == nil {
			err = l.Tend()
		}
	}
	return err == nil
}

func TestNoPowerLossMarksAnAnchoredLog(t *testing.T) {
	for _, failing := range []string{"data", "state"} {
		for n, finished := 1, false; !finished; n++ {
			for seed := range uint64(4) {
				a := newAnchored(t, 4*uint64(n)+seed)
				map[string]*simhost.Disk{"data": a.data, "state": a.state}[failing].PowerLossAt(n)
				finished = a.live(a.data.Mount(), a.state.Mount())
				a.data.PowerLossAt(0)
				a.state.PowerLossAt(0)
				if seed%2 == 0 { // else the other disk keeps all that was written
					a.data.PowerLoss()
					a.state.PowerLoss()
				}
				if first := a.start(); first || a.start() {
					t.Fatalf("marked after the %s disk failed at change %d", failing, n)
				}
			}
		}
	}
}

func TestAKillWhileTheOuterFileIsMadeKeepsNoBrokerFromStarting(t *testing.T) {
	a := newAnchored(t, 1)
	must(t, disk.WriteFile(a.state.Mount(), "voted"+disk.TempSuffix))
	if a.start() {
		t.Error("marked")
	}
}

func TestAnOuterFileThatIsRemovedUnderARunningLogIsMadeAgain(t *testing.T) {
	a := newAnchored(t, 1)
	a.start()
	backup := a.data.Snapshot()
	must(t, a.state.Mount().Remove("voted"))
	a.vote(1)
	a.tend()
	if a.start() {
		t.Error("a sound log is marked")
	}
	if a.data.Restore(backup); !a.start() {
		t.Error("an old one is not")
	}
}

func TestALogIsAnchoredOnceItsStateFolderHasRoomAgain(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		a := newAnchored(t, 1)
		if wiped {
			a.start()
			a.vote(20)
			a.data.Wipe()
		}
		a.state.SetCapacity(1)
		if a.start() != wiped {
			t.Fatal("a full state folder decides the mark")
		}
		must(t, a.log.SetMustRejoin(false))
		backup := a.data.Snapshot()
		a.vote(1)
		a.tend()
		a.state.SetCapacity(1 << 30)
		a.tend()
		sound, outer := a.data.Snapshot(), a.state.Snapshot()
		if a.data.Restore(backup); !a.start() {
			t.Errorf("wiped %v: an old log is not marked", wiped)
		}
		a.data.Restore(sound)
		if a.state.Restore(outer); a.start() {
			t.Errorf("wiped %v: a sound log is marked", wiped)
		}
	}
}

// A new kernel or sandbox may tell another kind of birth, but so may the file system that a backup was copied to.
func TestABirthOfAnotherKindMarksTheLogOnce(t *testing.T) {
	const time, inode = 1_800_000_000e9, disk.BirthByInode | 12
	for _, births := range [][2]uint64{{time, inode}, {inode, time}, {time, disk.BirthUnknown}, {disk.BirthUnknown, inode}} {
		a := newAnchored(t, 1)
		a.birth = births[0]
		a.start()
		if a.birth = births[1]; !a.start() {
			t.Errorf("%x: not marked", births)
		}
		if must(t, a.log.SetMustRejoin(false)); a.start() {
			t.Errorf("%x: marked again after its rejoin", births)
		}
		if a.birth++; births[1] != disk.BirthUnknown && !a.start() {
			t.Errorf("%x: a later copy is not marked", births)
		}
	}
}
