package state_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestTheWordsOfRefusalsLeaveRootsAndSnapshotsAtTheUpgrade(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Rules = 0 })
	fenced := l.OpenProducer(1, "outbox")
	l.OpenProducer(1, "outbox")
	const words = "opened again"
	for _, want := range []int{3, 0} {
		renew := &wire.Request{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: uint64(fenced.Session)}}}
		out := l.Execute(l.Bundles([]*batch.Batch{fenced.Next()}), l.Sign(fenced.Credential, renew))
		hashed := slices.Concat(out.Results[0].Leaves[0], out.Answers[0].Leaf, l.Machine.Snapshot().Encode())
		if got := bytes.Count(hashed, []byte(words)); got != want || !bytes.Contains([]byte(out.Answers[0].Reason), []byte(words)) {
			t.Errorf("under rules %d the words are hashed %d times, and the answer has %q", out.Cluster.Rules(), got, out.Answers[0].Reason)
		}
		wantRefusal(t, results(t, out)[0].Refusal, wire.Refusal_FENCED)
		l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Rules = uint32(identity.NewestRules) })...)
	}
}

func TestASnapshotWithAnUnknownFieldAsksForAnUpgrade(t *testing.T) {
	l := newLog()
	l.Execute(nil)
	if _, err := state.Restore(l.Keys.Cluster, append(l.Machine.Snapshot().Encode(), 0xf8, 0x7f, 1)); !errors.Is(err, identity.ErrOutdated) {
		t.Errorf("got %v", err)
	}
}
