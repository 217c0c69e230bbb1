package apitest

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

// ledgerAfter stores the position first, as a program that is restarted has.
func ledgerAfter(t *testing.T, c *tallylog.Client, position tallylog.HistoryPosition) ([]tallylog.LedgerEntry, error) {
	filter := tallylog.HistoryFilter{Group: tallytest.Group}
	must(t, filter.After.UnmarshalText([]byte(position.String())))
	return Collect(c.Ledger(t.Context(), filter))
}

// settleOne has the group commit one more event, and returns that entry.
func settleOne(t *testing.T, cluster *tallytest.Cluster, backup *recoverytest.Backup, end uint64) tallylog.LedgerEntry {
	if backup != nil {
		backup.Send(tallytest.Topic, "payment")
	}
	drain(t, cluster.Client(1), tallytest.Group, end)
	all, err := ledgerAfter(t, cluster.Client(0), tallylog.HistoryPosition{})
	must(t, err)
	return all[len(all)-1]
}

func TestAPollOfTheLedgerPassesNoEntryAtAHeightThatARecoveryUsedAgain(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "kept")
		running, kept := cluster.Client(0), settleOne(t, cluster, nil, 1)
		backup := recoverytest.BackUp(t, cluster)
		time.Sleep(time.Minute)
		lost := settleOne(t, cluster, backup, 2)
		must(t, errorOf(ledgerAfter(t, running, lost.Position)))
		backup.Recover()
		first := settleOne(t, cluster, backup, 2)
		if entries, err := ledgerAfter(t, cluster.Client(0), lost.Position); !errors.Is(err, tallylog.ErrHistoryLost) {
			t.Errorf("from a height that is yet to come again, it gets %v and %v", entries, err)
		}
		time.Sleep(2 * time.Minute)
		last := settleOne(t, cluster, backup, 3)
		if first.Height >= lost.Height || last.Height <= lost.Height {
			t.Fatalf("the lost height %d is not between %d and %d", lost.Height, first.Height, last.Height)
		}

		for _, c := range []*tallylog.Client{running, cluster.Client(0)} {
			for after, want := range map[tallylog.HistoryPosition][]tallylog.LedgerEntry{
				{}: {kept, first, last}, kept.Position: {first, last}, first.Position: {last}, last.Position: nil,
			} {
				if entries, err := ledgerAfter(t, c, after); err != nil || !reflect.DeepEqual(entries, want) {
					t.Errorf("after %v it gets %v and %v", after, entries, err)
				}
				// Whatever else its client has read.
				if entries, err := ledgerAfter(t, c, lost.Position); !errors.Is(err, tallylog.ErrHistoryLost) {
					t.Errorf("after the lost entry it gets %v and %v", entries, err)
				}
			}
			for _, since := range []time.Time{{}, lost.Time} {
				bare := tallylog.HistoryFilter{Group: tallytest.Group, FromHeight: lost.Height + 1, Since: since}
				if entries, err := Collect(c.Ledger(t.Context(), bare)); !errors.Is(err, tallylog.ErrInvalid) || errors.Is(err, tallylog.ErrHistoryLost) {
					t.Errorf("from a bare height it gets %v and %v", entries, err)
				}
			}
		}
	})
}

func TestAPositionOutlastsEachRecoveryThatKeepsItsEntry(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "first")
		all := []tallylog.LedgerEntry{settleOne(t, cluster, nil, 1)}
		if text := all[0].Position.String(); !strings.HasSuffix(text, "-3d6f20a42f26c13b") {
			t.Errorf("the first entry is at %s, so positions that programs have stored would be refused", text)
		}
		for end := uint64(2); end <= 3; end++ {
			backup := recoverytest.BackUp(t, cluster)
			backup.Recover()
			all = append(all, settleOne(t, cluster, backup, end))
		}
		for i, entry := range all {
			if rest, err := ledgerAfter(t, cluster.Client(0), entry.Position); err != nil || len(rest) != len(all)-1-i {
				t.Errorf("after entry %d it gets %v and %v", i, rest, err)
			}
		}
	})
}

// resumesAnywhere requires a search to go on exactly from each of its entries, of which some share a block.
func resumesAnywhere[T any](t *testing.T, search func(context.Context, tallylog.HistoryFilter) iter.Seq2[T, error], head func(T) tallylog.HistoryEntry) {
	t.Helper()
	all, err := Collect(search(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
	must(t, err)
	start, shared := 0, false
	for i, entry := range all {
		e := head(entry)
		if e.Height != head(all[start]).Height {
			start = i
		}
		shared = shared || start < i
		for after, want := range map[tallylog.HistoryPosition][]T{e.Position: all[i+1:], e.Position.BlockStart(): all[start:]} {
			got, err := Collect(search(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, After: after}))
			if err != nil || len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
				t.Errorf("after %v it gets %d of %d entries, and %v", after, len(got), len(want), err)
			}
		}
		if other := head(all[start]).Lane; other != e.Lane {
			if got, err := Collect(search(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Lane: &other, After: e.Position})); !errors.Is(err, tallylog.ErrInvalid) || len(got) > 0 {
				t.Errorf("after another lane's entry of the same block, it gets %v and %v", got, err)
			}
		}
	}
	if !shared {
		t.Errorf("no two of %v share a block", all)
	}
}

func TestASearchGoesOnFromTheMiddleOfABlock(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := madeup.Cluster(t, tallytest.Config{Lanes: 4}).Client(0)
		AppendPayments(t, c, 4, 0, 3)
		leave, result := RunWorker(t, c, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
			return tallylog.Reject(b.Offset, "no such account")
		})
		must(t, c.AwaitCommitted(t.Context(), tallytest.Group, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{3, 3, 3, 3}}))
		leave()
		must(t, result())
		resumesAnywhere(t, c.Ledger, func(e tallylog.LedgerEntry) tallylog.HistoryEntry { return e.HistoryEntry })
		resumesAnywhere(t, c.Rejected, func(e tallylog.RejectedEvent) tallylog.HistoryEntry { return e.HistoryEntry })
		resumesAnywhere(t, c.Moves, func(e tallylog.LaneMove) tallylog.HistoryEntry { return e.HistoryEntry })
	})
}

func FuzzHistoryPosition(f *testing.F) {
	f.Add("12-00000000000000ab-00000000000000cd")
	f.Add("12")
	f.Fuzz(func(t *testing.T, text string) {
		var p, again tallylog.HistoryPosition
		if err := p.UnmarshalText([]byte(text)); err != nil {
			if !errors.Is(err, tallylog.ErrInvalid) || p != again {
				t.Errorf("%q gives %v and %v", text, p, err)
			}
			return
		}
		stored, err := json.Marshal(p)
		if err = errors.Join(err, json.Unmarshal(stored, &again)); err != nil || again != p || p.String() != text {
			t.Errorf("%q comes back as %v: %v", text, again, err)
		}
	})
}
