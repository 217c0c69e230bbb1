package votelog

import "testing"

// The outer file is there already, so to keep it true takes no room.
func TestAFullStateFolderLetsNoOldLogPassAfterARejoin(t *testing.T) {
	a := newAnchored(t, 1)
	a.start()
	early := a.data.Snapshot()
	a.vote(3)
	late := a.data.Snapshot()
	a.state.SetCapacity(1)
	if a.data.Restore(early); !a.start() {
		t.Fatal("the early backup is not marked")
	}
	must(t, a.log.SetMustRejoin(false))
	a.vote(1)
	a.tend()
	sound, outer := a.data.Snapshot(), a.state.Snapshot()
	if a.data.Restore(late); !a.start() {
		t.Error("the late backup, which lacks a vote, is not marked")
	}
	a.data.Restore(sound)
	if a.state.Restore(outer); a.start() {
		t.Error("the log that has rejoined is marked again")
	}
}
