package state

import (
	"bytes"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// table drives writers without blocks, which would take long to pass a day.
type table struct {
	writers
	env     group.Env
	offsets [batch.MaxRuns]uint64
}

var tableCluster = identitytest.New(4, 1).Cluster

func newTable() table { return table{env: group.Env{Cluster: tableCluster}} }

func (tb *table) pass(d time.Duration) {
	tb.env.Elapsed += int64(d)
	tb.sweep(tb.env)
}

// send returns nil if a run of one event was kept in each of so many lanes.
func (tb *table) send(member wire.MemberID, id batch.WriterID, first uint32, lanes int) *wire.BatchResult {
	t := &batch.Trailer{Writer: id}
	for number := range uint32(lanes) {
		t.Runs = append(t.Runs, batch.Run{Lane: lane.ID{Topic: 1, Number: number}, First: first, Events: 1, Replaces: batch.NoEntry})
		tb.offsets[number] = 1e6 + 300*uint64(first)
	}
	return tb.offer(member, t)
}

// offer returns nil if a batch was kept whose runs have one event each.
func (tb *table) offer(member wire.MemberID, t *batch.Trailer) *wire.BatchResult {
	b := &batch.Batch{Terms: batch.Terms{Trailer: t}, Events: make([]batch.Item, len(t.Runs))}
	own, result := tb.admit(tb.env, member, b)
	if result == nil {
		tb.keep(tb.env, member, own, b, tb.offsets[:])
	}
	return result
}

func (tb *table) knows(id batch.WriterID) bool {
	_, known := tb.of(0).places[id]
	return known
}

func encoded(s writersSnapshot) []byte { return wire.Encode(&wire.StateSnapshot{Writers: s.encode()}) }

func TestAWriterIsKeptForADayAfterItsLastBatch(t *testing.T) {
	tb := newTable()
	tb.pass(59 * time.Second)
	tb.send(0, 1, 0, 1)
	tb.send(0, 2, 0, 1)
	if tb.pass(WriterLife); !tb.knows(1) || tb.send(0, 2, 0, 1) == nil {
		t.Fatal("a writer was forgotten within its life")
	}
	if tb.pass(time.Minute); tb.knows(1) || !tb.knows(2) {
		t.Error("only a writer that has sent a retry should be left")
	}
}

func TestAFullMemberDropsOnlyTheWritersThatHaveBeenIdleLongest(t *testing.T) {
	tb := newTable()
	const fill = MaxEntries / batch.MaxRuns
	for id := range batch.WriterID(fill) {
		if tb.send(0, id, 0, batch.MaxRuns) != nil {
			t.Fatalf("writer %d has no room", id)
		}
		if id < 2 {
			tb.pass(time.Minute)
		}
	}
	if tb.pass(WriterGrace - 2*time.Minute); !tb.send(0, fill, 0, 1).GetNoRoom() {
		t.Fatal("a new writer took the room of one that may yet retry")
	}
	if tb.send(0, 5, 1, batch.MaxRuns) != nil || tb.send(1, fill, 0, 1) != nil {
		t.Fatal("a known writer or another member was turned back")
	}
	if tb.pass(time.Hour); tb.send(0, fill, 0, 1) != nil || tb.knows(0) || !tb.knows(1) {
		t.Error("the oldest writer, and only that, should have made room")
	}
	if size := len(encoded(tb.snapshot())); size > MemberWindowBytes {
		t.Errorf("the snapshot has %d bytes", size)
	}
}

// Its results may take MemberWindowBytes, and all that it keeps in a snapshot should stay within twice that.
func TestAMembersWritersAndResultsTogetherKeepASnapshotSmall(t *testing.T) {
	known.Bug(t)
	tb := newTable()
	for id := range batch.WriterID(MaxEntries) {
		for first := range uint32(batch.KeptRuns) {
			tb.send(0, 1<<60+id, first, 1)
		}
	}
	if size := len(encoded(tb.snapshot())); size > MemberWindowBytes {
		t.Errorf("its writers alone take %d MiB", size>>20)
	}
}

func TestASnapshotOfWritersNeverChangesAndRestoresTheirFuture(t *testing.T) {
	cluster := identitytest.New(4, 1).Cluster
	rapid.Check(t, func(t *rapid.T) {
		kept, restored := newTable(), newTable()
		var snapshot writersSnapshot
		var want []byte
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				member, id := wire.MemberID(rapid.IntRange(0, 1).Draw(t, "member")), batch.WriterID(rapid.IntRange(0, 4).Draw(t, "writer"))
				first, lanes := rapid.Uint32Max(2).Draw(t, "first"), rapid.IntRange(1, 3).Draw(t, "lanes")
				if a, b := kept.send(member, id, first, lanes), restored.send(member, id, first, lanes); !bytes.Equal(wire.Encode(a), wire.Encode(b)) {
					t.Fatalf("%v, and %v once restored", a, b)
				}
			},
			"pass": func(t *rapid.T) {
				d := time.Duration(rapid.IntRange(1, 20).Draw(t, "hours")) * time.Hour
				kept.pass(d)
				restored.pass(d)
			},
			"snapshot": func(t *rapid.T) {
				snapshot = kept.snapshot()
				if want = encoded(snapshot); !bytes.Equal(encoded(restored.snapshot()), want) {
					t.Fatal("the restored table has gone another way")
				}
				restored.writers = writers{}
				if err := restored.restore(cluster, snapshot.encode()); err != nil {
					t.Fatal(err)
				}
			},
			"": func(t *rapid.T) {
				if !bytes.Equal(encoded(snapshot), want) {
					t.Fatal("a snapshot has changed")
				}
			},
		})
	})
}

// BenchmarkWriters has a full member, whose writers each write 512 lanes.
func BenchmarkWriters(b *testing.B) {
	const lanes, fill = 512, MaxEntries / 512
	tb := newTable()
	sent := 0
	send := func() {
		tb.send(0, batch.WriterID(sent%fill), uint32(sent/fill), lanes)
		sent++
	}
	for range fill * batch.KeptRuns {
		send()
	}
	b.Run("batch", func(b *testing.B) {
		for b.Loop() {
			send()
		}
	})
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			tb.snapshot()
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(encoded(tb.snapshot())))/MaxEntries, "bytes/entry")
		}
	})
}

// Two tries of a first run are alike, and the second is under way until the first is forgotten.
func TestAFirstRunThatOutlastsItsWriterBeginsNoEntry(t *testing.T) {
	made := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for name, replaces := range map[string]batch.Stamp{
		"dated":         batch.NoEntrySince(made.UnixMilli()),
		"with no date":  batch.NoEntryYet,
		"after a split": batch.NoEntryYet.Beside(batch.Entry{}.RivalStamp()),
	} {
		for _, rules := range []identity.Rules{identity.SixthRules, identity.SeventhRules} {
			tb := splitTable(rules)
			tb.env.Time = made.Add(time.Hour).UnixNano()
			tb.describe(tb.env, identity.Peer{Roles: identity.Producer}, wire.Encode(&wire.WriterRequest{Id: 1, Enrol: true}))
			if tb.begins(replaces) != (rules == identity.SeventhRules) || tb.begins(replaces) {
				t.Errorf("%s: an enrolled writer's run must be kept once under the seventh rules, and never before, but these are version %d", name, rules)
			}
			if tb.pass(WriterLife + time.Hour); tb.knows(1) || tb.begins(replaces) {
				t.Errorf("%s: the writer is still known, or its run was kept again", name)
			}
		}
	}
}

func TestAForgottenWriterBeginsAnEntryOnlyWithARunThatWasMadeLately(t *testing.T) {
	tb, now := splitTable(identity.SeventhRules), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	tb.env.Time = now.UnixNano()
	oldest := now.Add(-Lately).UnixMilli() + 1
	if tb.begins(batch.NoEntrySince(-1)) || tb.begins(batch.NoEntrySince(oldest-1)) || !tb.begins(batch.NoEntrySince(oldest)) {
		t.Errorf("the bound is not %v", Lately)
	}
}

// splitTable has a topic whose one lane has become two.
func splitTable(rules identity.Rules) table {
	whole := identitytest.New(4, 1, func(c *wire.Cluster) { c.Rules, c.Topics[0].Lanes = uint32(rules), 1 }).Cluster
	split := identitytest.Changed(whole, func(c *wire.Cluster) { c.Topics[0].FirstLanes, c.Topics[0].Lanes = 1, 2 })
	return table{env: group.Env{Cluster: split}}
}

// begins reports whether writer 1's first run in lane 1 was kept.
func (tb *table) begins(replaces batch.Stamp) bool {
	return tb.offer(0, &batch.Trailer{Writer: 1, Runs: []batch.Run{{Lane: lane.ID{Topic: 1, Number: 1}, Events: 1, Replaces: replaces}}}) == nil
}

func TestAWriterIsEnrolledOnlyUntilItIsForgotten(t *testing.T) {
	tb := newTable()
	enrolled := func(enrol bool) bool {
		info, _ := tb.describe(tb.env, identity.Peer{Roles: identity.Producer}, wire.Encode(&wire.WriterRequest{Id: 1, Enrol: enrol}))
		return info.GetEnrolled()
	}
	if enrolled(false) || tb.knows(1) || !enrolled(true) {
		t.Fatal("only enrolling should make a writer")
	}
	saved := tb.snapshot().encode()
	if tb = newTable(); tb.restore(tableCluster, saved) != nil || tb.send(0, 1, 0, 2) != nil || !enrolled(false) || tb.of(0).entries != 2 {
		t.Fatal("the writer did not outlast a checkpoint and a batch")
	}
	tb.pass(2 * WriterLife)
	if tb.of(0).entries != 0 || tb.send(0, 1, 0, 1) != nil || enrolled(true) {
		t.Error("a forgotten writer still takes room, or has come back as enrolled")
	}
}
