package votelog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// anchoredLog is a data disk, and another for the outer file.
type anchoredLog struct {
	t           *testing.T
	data, state *simhost.Disk
	birth       uint64
	log         *Log
}

func (a *anchoredLog) anchor(data, state disk.FS) Anchor {
	return Anchor{Folder: state, Name: "voted", OuterBirth: func(string) (uint64, error) { return 1, nil }, Birth: func(name string) (uint64, error) {
		_, err := data.Open(name, 0)
		return a.birth, err
	}}
}

func (a *anchoredLog) start() (marked bool) {
	folder := a.data.Mount()
	a.log = open(a.t, folder)
	_, err := a.log.Anchor(a.anchor(folder, a.state.Mount()))
	must(a.t, err)
	return a.log.MustRejoin()
}

func (a *anchoredLog) vote(count int) {
	for range count {
		must(a.t, a.log.Append(vote(1, 20)))
	}
}

func TestAnAnchoredLogMarksItselfOnlyIfItMayBeOld(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(a *anchoredLog, backup, unanchored simhost.Snapshot)
		marked bool
	}{
		"a restart": {func(*anchoredLog, simhost.Snapshot, simhost.Snapshot) {}, false},
		"a power loss": {func(a *anchoredLog, _, _ simhost.Snapshot) {
			a.data.PowerLoss()
			a.state.PowerLoss()
		}, false},
		"a snapshot that is one vote old": {func(a *anchoredLog, backup, _ simhost.Snapshot) { a.data.Restore(backup) }, true},
		"that, after a power loss": {func(a *anchoredLog, backup, _ simhost.Snapshot) {
			for range syncEvery {
				must(a.t, a.log.Tend())
			}
			a.state.PowerLoss()
			a.data.Restore(backup)
		}, true},
		"a snapshot by an earlier release": {func(a *anchoredLog, _, old simhost.Snapshot) { a.data.Restore(old) }, true},
		"a copy of the files":              {func(a *anchoredLog, _, _ simhost.Snapshot) { a.birth++ }, true},
		"another machine":                  {func(a *anchoredLog, _, _ simhost.Snapshot) { a.state.Wipe() }, true},
		"a second founding": {func(a *anchoredLog, _, _ simhost.Snapshot) {
			a.data.Wipe()
			create(a.t, a.data)
		}, true},
		"a later backup, after a rejoin from an earlier": {func(a *anchoredLog, backup, _ simhost.Snapshot) {
			a.vote(10)
			later := a.data.Snapshot()
			a.data.Restore(backup)
			a.start()
			must(a.t, a.log.SetMustRejoin(false))
			a.data.Restore(later)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			a := &anchoredLog{t: t, data: simhost.NewDisk(1), state: simhost.NewDisk(2)}
			create(t, a.data)
			unanchored := a.data.Snapshot()
			if a.start() {
				t.Fatal("a log that was never anchored is marked")
			}
			a.vote(3)
			backup := a.data.Snapshot()
			a.vote(1)
			c.happen(a, backup, unanchored)
			if marked := a.start(); marked != c.marked {
				t.Errorf("marked: %v", marked)
			}
			if must(t, a.log.SetMustRejoin(false)); a.start() {
				t.Error("it is marked again after its rejoin")
			}
		})
	}
}
