package state_test

import (
	"bytes"
	"testing"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Snapshots share the parts that have not changed, and brokers take them at different heights.
func TestASnapshotIsTheSameWhateverWasTakenBeforeIt(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Settings.MaxProducers = 2 })
	var replay []func(*state.Machine)
	var taken []*state.Snapshot
	l.Executed = func(d *control.Decided, o *state.Outcome) {
		replay, taken = append(replay, func(m *state.Machine) { m.Execute(d.Block, o.Bundles) }), append(taken, l.Machine.Snapshot())
	}
	author := l.Keys.Credential(0, identity.Producer)
	for i, name := range []string{"a", "b", "a", "", "b", "c"} {
		p := l.OpenProducerAs(author, name)
		p.Cursor = []byte{byte(i)}
		l.Send(p.Next(statetest.Event(0, "x")))
		for _, forget := range []bool{false, name == "b"} {
			op := &wire.CloseProducer{Session: uint64(p.Session), ForgetName: forget}
			if refusal := l.Do(author, &wire.Request{Op: &wire.Request_CloseProducer{CloseProducer: op}}).GetRefusal(); refusal != nil {
				t.Fatal(refusal)
			}
		}
	}
	for height, snapshot := range taken {
		fresh := state.New(l.Keys.Cluster)
		for _, execute := range replay[:height+1] {
			execute(fresh)
		}
		encoded, message := snapshot.Encode(), new(wire.StateSnapshot)
		if !bytes.Equal(encoded, fresh.Snapshot().Encode()) {
			t.Errorf("the snapshot after block %d differs from a machine's first", height+1)
		}
		if err := wire.Decode(encoded, message); err != nil || !bytes.Equal(encoded, wire.Encode(message)) {
			t.Errorf("the snapshot after block %d is not in the one encoding: %v", height+1, err)
		}
	}
}
