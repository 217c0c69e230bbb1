package state_test

import (
	"testing"

	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func addTopic(c *wire.Cluster) {
	id := uint32(len(c.Topics) + 1)
	c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: "topic-" + string(rune('a'+id)), Lanes: 3, Writers: []uint32{0, 1}})
}

func join(l *statetest.Log, worker *identity.Credential) *identity.Request {
	op := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group, Name: "w"}}}
	return l.Sign(worker, &wire.Request{Op: &wire.Request_Group{Group: op}})
}

func TestANewTopicTakesEventsFromTheNextHeight(t *testing.T) {
	l := newLog()
	early, p, fee := l.OpenProducer(0, ""), l.OpenProducer(0, ""), lane.Fields{Lane: lane.ID{Topic: 2, Number: 2}}
	rejected := early.Next(fee)
	outcome := l.Execute(l.Bundles([]*batch.Batch{rejected}), l.Change(addTopic)...)
	if _, ok := outcome.Lanes.Head(fee.Lane); !ok {
		t.Error("the block that made the topic has no heads for it")
	}
	wantStatuses(t, outcome, refused)
	// A relay that replays the rejected batch once it is permitted gains nothing.
	wantStatuses(t, l.Send(rejected, p.Next(fee)), refused, appended)
}

func TestOpenSessionsObeyLaterChanges(t *testing.T) {
	for name, change := range map[string]func(*statetest.Log, *statetest.Producer) []*identity.Request{
		"revoked": func(l *statetest.Log, p *statetest.Producer) []*identity.Request {
			return []*identity.Request{l.Revoke(p.Credential)}
		},
		"banned": func(l *statetest.Log, _ *statetest.Producer) []*identity.Request {
			return l.Change(func(c *wire.Cluster) { c.Members[6].Banned = true })
		},
		"no longer a writer": func(l *statetest.Log, _ *statetest.Producer) []*identity.Request {
			return l.Change(func(c *wire.Cluster) { c.Topics[0].Writers = []uint32{0} })
		},
		"CA replaced": func(l *statetest.Log, _ *statetest.Producer) []*identity.Request {
			fresh := identitytest.New(7, 2).Cluster.Member(6)
			l.Execute(nil, l.Change(func(c *wire.Cluster) { c.Members[6].Ca, c.Members[6].BrokerKey = fresh.Ca, fresh.BrokerKey })...)
			return nil // the next block's reports confirm it
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog()
			p := l.OpenProducer(6, "")
			last := p.Next(event(0, "in the same block"))
			bundles := l.Bundles([]*batch.Batch{last})
			wantStatuses(t, l.Execute(bundles, change(l, p)...), appended)
			restart(t, l)
			wantStatuses(t, l.Send(p.Next(event(0, "after it")), last), refused, appended)
		})
	}
}

func TestExecutionThatLagsUsesTheRulesOfItsOwnHeight(t *testing.T) {
	l := newLog()
	p := l.OpenProducer(6, "")
	bundles := l.Bundles([]*batch.Batch{p.Next(event(0, "a"))})
	waiting := l.Decide([]batch.Ref{bundles[0].Ref})
	l.Decide(nil, l.Revoke(p.Credential))
	wantStatuses(t, l.Machine.Execute(waiting.Block, bundles), appended)
}

func TestARevokedWorkerLosesItsLanesAtOnce(t *testing.T) {
	l := newLog()
	worker := l.Keys.Credential(6, identity.Worker)
	id := wire.WorkerID(statetest.Result(l.Execute(nil, join(l, worker)), 0).GetGroup().GetWorker())
	if w, ok := l.Execute(nil).Workers.Get(id); !ok || len(w.Assignment.Grants) == 0 {
		t.Fatal("the worker got no lanes")
	}
	if w, ok := l.Execute(nil, l.Revoke(worker)).Workers.Get(id); ok && len(w.Assignment.Grants) > 0 {
		t.Errorf("the worker still has %v", w.Assignment)
	}
}

func TestListingProducersShowsCursorsOnlyToTheirMember(t *testing.T) {
	l := newLog()
	closed, open := l.OpenProducer(1, "closed"), l.OpenProducer(1, "open")
	l.OpenProducer(2, "elsewhere")
	closed.Cursor, open.Cursor = []byte("c"), []byte("o")
	l.Send(closed.Next(), open.Next())
	closeProducer(l, closed, false)
	list := func(asker wire.MemberID, after wire.SessionID) []*wire.ProducerInfo {
		op := &wire.Request_ListProducers{ListProducers: &wire.ListProducers{Member: 1, After: uint64(after)}}
		return l.Do(l.Keys.Credential(asker, identity.Reader), &wire.Request{Op: op}).GetProducers().GetProducers()
	}
	if own := list(1, 0); len(own) != 2 || own[0].Open || string(own[0].Cursor) != "c" || !own[1].Open || string(own[1].Cursor) != "o" {
		t.Errorf("the member sees %v", own)
	}
	if other := list(2, closed.Session); len(other) != 1 || other[0].Name != "open" || other[0].Cursor != nil {
		t.Errorf("another member sees %v", other)
	}
}

func TestACertificateThatIsLimitedToOneGroupDescribesNoOther(t *testing.T) {
	l := newLog()
	limits := identity.Limits("group:other topic:" + identitytest.Topic)
	describe := &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: identitytest.Group}}}
	if l.Do(l.Keys.Limited(0, identity.Worker, limits), &wire.Request{Op: &wire.Request_Group{Group: describe}}).GetRefusal() == nil {
		t.Error("it sees the other group's offsets and workers")
	}
}
