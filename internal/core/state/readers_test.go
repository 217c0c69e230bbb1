package state_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func makePrivate(c *wire.Cluster) {
	c.Topics[0].Readers, c.Groups[0].Members = c.Topics[0].Readers[:2], c.Groups[0].Members[:2]
}

func TestABatchForFormerReadersIsTurnedBackWithAllOnItsHeels(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(0, "")
	p.Readership = 1
	wantStatuses(t, l.Execute(l.Bundles([]*batch.Batch{p.Next(event(0, "in time"))}), l.Change(makePrivate)...), appended)
	late := p.Next(event(0, "late"))
	wantRefusal(t, results(t, l.Send(late))[0].Refusal, wire.Refusal_READERS_CHANGED)

	var err error
	if l.Machine, err = state.Restore(l.Keys.Cluster, l.Machine.Snapshot().Encode()); err != nil {
		t.Fatal(err)
	}
	p.Readership = 2
	wantRefusal(t, results(t, l.Send(p.Next(event(0, "behind"))))[0].Refusal, wire.Refusal_READERS_CHANGED)
	p.Acked = p.Sequence
	wantStatuses(t, l.Send(p.Next(event(0, "late")), late, p.Next(event(0, "behind"))), appended, wire.BatchResult_FORGOTTEN, appended)

	l.Execute(nil, l.Change(addTopic)...)
	wantOffsets(t, results(t, l.Send(p.Next(event(0, "for the same readers"))))[0], 3)
	for _, version := range []uint32{0, 1, 4} {
		p.Acked, p.Readership = p.Sequence, version
		wantStatuses(t, l.Send(p.Next(event(0, "x"))), refused)
	}
}

func TestTheThirdRulesTurnNoBatchBack(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Rules = uint32(identity.ThirdRules) })
	l.Execute(nil, l.Change(makePrivate)...)
	wantStatuses(t, l.Append(event(0, "late")), appended)
}
