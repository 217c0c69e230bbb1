package state_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// world drives a log with hostile relays, which send any batch ever signed in any
// order. It judges the results against what the lanes really hold, and keeps a twin
// that is restored from snapshots.
type world struct {
	*statetest.Log
	t         *rapid.T
	twin      *state.Machine
	producers []*statetest.Producer
	signed    []*batch.Batch

	stored  map[proof.Hash]uint64 // offset of each event, by digest
	last    map[wire.SessionID]*batch.Batch
	verdict map[proof.Hash]wire.BatchResult_Status
	cursors map[string][]byte // by member and name
	names   map[wire.SessionID]string
}

func (w *world) executed(d *control.Decided, o *state.Outcome) {
	if twin := w.twin.Execute(d.Block, o.Bundles); !bytes.Equal(twin.Root.Tree, o.Root.Tree) || twin.Checkpoint != o.Checkpoint || twin.Floor != o.Floor {
		w.t.Fatalf("the twin differs at height %d", o.Height)
	}
	for _, run := range o.Runs() {
		for i, entry := range run.Entries {
			if _, twice := w.stored[entry.Digest]; twice {
				w.t.Fatalf("an event was stored twice")
			}
			w.stored[entry.Digest] = run.Before.End + uint64(i)
		}
	}
	if len(o.Bundles) > 0 {
		for i, result := range results(w.t, o) {
			w.judge(&o.Bundles[0].Batches[i], result)
		}
	}
}

func (w *world) judge(b *batch.Batch, result *wire.BatchResult) {
	if result.Status != appended && result.Status != refused {
		return
	}
	earlier, known := w.verdict[b.Hash]
	if known && earlier != result.Status {
		w.t.Fatalf("a batch was %v and then %v", earlier, result.Status)
	}
	w.verdict[b.Hash] = result.Status
	for i, item := range b.Events {
		offset, stored := w.stored[item.Digest]
		if stored != (result.Status == appended) || stored && offset != result.Offsets[i] {
			w.t.Fatalf("result %v, for an event at %d (stored: %v)", result, offset, stored)
		}
	}
	if result.Status == appended && !known {
		if last := w.last[b.Session]; last == nil && b.Sequence != 0 || last != nil && b.Sequence != last.Sequence+1 {
			w.t.Fatalf("sequence %d was appended out of turn", b.Sequence)
		}
		w.last[b.Session], w.cursors[w.names[b.Session]] = b, b.Cursor
	}
}

func (w *world) open(t *rapid.T) {
	member, name := wire.MemberID(rapid.IntRange(0, 1).Draw(t, "member")), rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")
	p, key := w.OpenProducer(member, name), fmt.Sprint(member, name)
	if !bytes.Equal(p.Cursor, w.cursors[key]) {
		t.Fatalf("reopened at cursor %q, and the last appended was %q", p.Cursor, w.cursors[key])
	}
	w.producers, w.names[p.Session] = append(w.producers, p), key
}

func (w *world) sign(t *rapid.T) {
	p := rapid.SampledFrom(w.producers[max(len(w.producers)-3, 0):]).Draw(t, "producer")
	p.Cursor, p.Acked = fmt.Append(nil, len(w.signed)), rapid.Uint64Range(0, p.Sequence).Draw(t, "acked")
	if p.Sequence > 0 && rapid.IntRange(0, 9).Draw(t, "reuses a sequence") == 9 {
		p.Sequence--
	}
	var events []lane.Fields
	for i, number := range rapid.SliceOfN(rapid.SampledFrom([]uint32{0, 0, 0, 0, 0, 1, 1, 1, 15, 15, 15, 16}), 0, 3).Draw(t, "lanes") {
		events = append(events, event(number, fmt.Sprint(len(w.signed), "/", i)))
	}
	w.signed = append(w.signed, p.Next(events...))
	if rapid.Bool().Draw(t, "sent at once") {
		w.Send(w.signed[len(w.signed)-1])
	}
}

func (w *world) actions() map[string]func(*rapid.T) {
	return map[string]func(*rapid.T){
		"open": w.open, "sign": w.sign, "sign again": w.sign,
		"send any": func(t *rapid.T) {
			w.Send(rapid.SliceOfN(rapid.SampledFrom(w.signed), 1, 6).Draw(t, "batches")...)
		},
		"resend in order": func(*rapid.T) { w.Send(w.signed[max(len(w.signed)-20, 0):]...) },
		"close or revoke": func(t *rapid.T) {
			if p := rapid.SampledFrom(w.producers).Draw(t, "producer"); rapid.Bool().Draw(t, "revoke") {
				w.Execute(nil, w.Revoke(p.Credential))
			} else if w.State.Cluster().Admits(p.Credential.Peer, w.Now) == nil { // or no block can hold its request
				closeProducer(w.Log, p, false)
			}
		},
		"join": func(*rapid.T) { w.Execute(nil, join(w.Log, w.Keys.Credential(2, identity.Worker))) },
		"vote": func(t *rapid.T) {
			edit := rapid.SampledFrom([]func(*wire.Cluster){addTopic, noGroups}).Draw(t, "change")
			for _, requests := range slices.Collect(slices.Chunk(w.Change(edit), 3)) {
				w.Execute(nil, requests...)
				w.restore(t)
			}
		},
		"wait":    func(t *rapid.T) { idle(w.Log, time.Duration(rapid.IntRange(1, 40).Draw(t, "seconds"))*time.Second) },
		"restore": w.restore,
	}
}

func (w *world) restore(t *rapid.T) {
	encoded := w.twin.Snapshot().Encode()
	if !bytes.Equal(encoded, w.Machine.Snapshot().Encode()) {
		t.Fatal("the twin's snapshot differs")
	}
	var err error
	if w.twin, err = state.Restore(w.Keys.Cluster, encoded); err != nil {
		t.Fatal(err)
	}
}

func TestEventsAreStoredOnceAndInOrderAndRestoredStateAgrees(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := newLog(maxProducers(2), retain(8*time.Second, 4000, 1000))
		w := &world{
			Log: l, t: t, twin: state.New(l.Keys.Cluster),
			stored: map[proof.Hash]uint64{}, last: map[wire.SessionID]*batch.Batch{}, verdict: map[proof.Hash]wire.BatchResult_Status{},
			cursors: map[string][]byte{}, names: map[wire.SessionID]string{},
		}
		l.Executed = w.executed
		w.open(t)
		w.sign(t)
		t.Repeat(w.actions())
		w.restore(t)
	})
}
