package state_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// history runs a fixed script that touches every part of the state.
func history(edits ...func(*wire.Cluster)) (*statetest.Log, *statetest.Producer) {
	l := newLog(append(edits, retain(time.Hour, 1<<30, 2000))...)
	l.OpenProducer(1, "outbox")
	p := l.OpenProducer(1, "outbox")
	for i := range uint32(20) {
		l.Advance(30 * time.Millisecond)
		p.Cursor, p.Acked = fmt.Append(nil, i), uint64(i/2)
		l.Send(p.Next(event(i%16, kilobyte), event(3, "b")))
	}
	l.Execute(nil, l.Change(addTopic)...)
	l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Members[6].Address = "moved:1" })...)
	l.Execute(nil)
	l.Execute(nil, l.Change(addTopic)[:2]...)
	l.Execute(nil, join(l, l.Keys.Credential(2, identity.Worker)), l.Revoke(l.Keys.Credential(3, identity.Reader)))
	return l, p
}

// Brokers that disagree on this root would stop each other. The first rules are released,
// so it can never change.
func TestAFixedHistoryHasAFixedRoot(t *testing.T) {
	const want = "174c095b7f54ffdc21dec0e07bcd6a47b4abd318962b95be00cb2bf2e118b2d6"
	for _, restarted := range []bool{false, true} {
		l, p := history(func(c *wire.Cluster) { c.Rules = 0 })
		if restarted {
			restart(t, l)
		}
		if got := fmt.Sprintf("%x", l.Send(p.Next(event(0, "last"))).Root.Tree); got != want {
			t.Errorf("root is %s (restarted: %v), want %s", got, restarted, want)
		}
	}
}

func TestASnapshotCanBeEncodedWhileLaterBlocksExecute(t *testing.T) {
	l, p := history()
	snapshot, want := l.Machine.Snapshot(), l.Machine.Snapshot().Encode()
	during := make(chan []byte)
	go func() { during <- snapshot.Encode() }()
	for range 100 {
		p.Cursor, p.Acked = append(p.Cursor, '+'), p.Sequence
		l.Send(p.Next(event(3, kilobyte)))
		l.Execute(nil, l.Ping(p.Credential))
	}
	l.OpenProducer(1, "outbox")
	l.Execute(nil, l.Change(addTopic)...)
	idle(l, 2*time.Minute)
	if !bytes.Equal(<-during, want) || !bytes.Equal(snapshot.Encode(), want) {
		t.Error("later blocks changed the snapshot")
	}
}

func TestControlOfASnapshotIsAsOfItsHeight(t *testing.T) {
	l, _ := history()
	got, err := state.ControlOf(l.Keys.Cluster, l.Machine.Snapshot().Encode())
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(wire.Encode(got.Snapshot()), wire.Encode(l.State.Snapshot())) {
		t.Errorf("got %v", got.Snapshot())
	}
}

func TestASnapshotOfNewerRulesIsRefused(t *testing.T) {
	_, err := state.Restore(newLog().Keys.Cluster, wire.Encode(&wire.StateSnapshot{Rules: uint32(identity.NewestRules) + 1}))
	if err == nil || !strings.Contains(err.Error(), "version") {
		t.Errorf("got %v", err)
	}
}

func FuzzRestore(f *testing.F) {
	l, _ := history()
	f.Add(l.Machine.Snapshot().Encode())
	f.Add(newLog().Machine.Snapshot().Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := state.Restore(l.Keys.Cluster, encoded)
		if err != nil {
			return
		}
		if _, err := state.Restore(l.Keys.Cluster, m.Snapshot().Encode()); err != nil {
			t.Errorf("restored state does not restore again: %v", err)
		}
	})
}

// FuzzRequest covers any body that a member's client may sign.
func FuzzRequest(f *testing.F) {
	seed, p := history()
	f.Add(seed.Ping(p.Credential).Signed.Body)
	f.Add(join(seed, p.Credential).Signed.Body)
	f.Add(wire.Encode(&wire.Request{Op: &wire.Request_CloseProducer{CloseProducer: &wire.CloseProducer{Session: 2, ForgetName: true}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		body := new(wire.Request)
		if wire.Decode(encoded, body) != nil {
			return
		}
		l, p := history()
		body.Expires = 0
		l.Do(l.Keys.Credential(6, identity.Clients), body)
		restart(t, l)
		wantStatuses(t, l.Send(p.Next(event(0, "another member's"))), appended)
	})
}
