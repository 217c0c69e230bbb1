package feed

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/spool"
)

func TestOnlyOwnersReadTheSpoolsFiles(t *testing.T) {
	const events = 1000
	folder := spool.In(simhost.New(1).Machine("disk").Start(nil, nil).Disk)
	r := newRig(t, Config{Spool: spool.Config{Memory: 256 << 10, Folder: folder, Room: func() int64 { return 1 << 30 }}})
	r.append(1000, make([]uint32, events)...)
	r.survey(0)
	r.feed.emptyCache()
	r.RunFor(time.Second)
	owner, reader := r.worker(), r.reader(2)
	if reader.subscribe(1, 0); r.reads != 1 {
		t.Errorf("a reader's first event took %d reads of bundles", r.reads)
	}
	owner.subscribe(10_000, 0)
	if r.RunFor(5 * ms); r.reads != 1 || owner.lastPart() == nil {
		t.Errorf("the owner was sent %d events, after %d reads of bundles", owner.lastPart().GetEnd(), r.reads)
	}
}

// slowSiblings take a second to say that they have nothing.
type slowSiblings struct{}

func (slowSiblings) Look(l loop.Loop, _ spoollink.Stamp, ask spool.Ask, done func(spool.Piece)) {
	l.After(time.Second, func() { done(spool.Piece{Next: ask.To}) })
}

func TestAThrottledConsumerMayHangUpWhileSpoolsAreSearched(t *testing.T) {
	r := lateRig(t)
	r.feed.cfg.Siblings = slowSiblings{}
	a, p := r.feed.accountOf(2), r.reader(2)
	p.subscribe(plenty, 0)
	a.spend(100 << 20)
	if p.subscribe(plenty, 1); a.reads != 1 || len(a.waiting) != 1 {
		t.Fatalf("%d reads are under way, and %d consumers wait for the share", a.reads, len(a.waiting))
	}
	p.conn.Close()
	if r.RunFor(2 * time.Second); a.reads+a.subscriptions > 0 {
		t.Errorf("%d reads and %d subscriptions are left", a.reads, a.subscriptions)
	}
}

func TestAReaderLeavesNoScrapsInTheSpool(t *testing.T) {
	r := lateRig(t)
	r.reader(2).send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, From: 5, Credit: 1}}})
	if held := r.survey(0).Lanes[0].Ranges; r.reads != 1 || len(held) > 0 {
		t.Errorf("after %d reads, the spool has %v", r.reads, held)
	}
}

func TestAnOwnGroupDoesNotSteerTheSweep(t *testing.T) {
	r := lateRig(t)
	r.append(100, make([]uint32, 2*farEvents)...) // or no owner would be swept for
	r.log.Execute(nil, r.log.MakeOwn(1, "g"))
	r.feed.cfg.Trust.Set(r.log.Execute(nil).Cluster)
	credential, name := r.keys.Credential(1, identity.Worker), r.keys.Cluster.Member(1).Name+"/g"
	join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: name}}}
	id := r.log.Do(credential, &wire.Request{Op: &wire.Request_Group{Group: join}}).GetGroup().GetWorker()
	p := r.dial(credential, &wire.FeedHello{Topic: uint32(identitytest.TopicID), Group: name, Worker: id})
	p.send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, Epoch: 1, From: 8}}})
	if s := r.feed.consumers[0].subscriptions[0]; !s.owner {
		t.Fatal("it does not own the lane")
	}
	if owners := r.survey(0).Lanes[0].Owners; len(owners) > 0 {
		t.Errorf("the sweep is told of owners at %v", owners)
	}
}

func TestAnOwnerLearnsTheSizeOfEachLargeEventFreeOnlyOnce(t *testing.T) {
	const size = 500_000
	r := newBacklogRig(t, 2, size)
	r.fullReads = false
	for i, step := range []struct {
		from uint64
		paid bool
	}{{0, false}, {0, true}, {1, false}, {0, true}, {1, true}} {
		for was := r.feed.surveys; r.feed.surveys == was; {
			r.RunFor(ms)
		}
		r.owner.send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: uint64(i + 1), Epoch: 1, From: step.from, Credit: 1}}})
		if r.RunFor(20 * ms); r.feed.accountOf(1).spent >= size != step.paid {
			t.Errorf("ask %d cost %d bytes", i, r.feed.accountOf(1).spent)
		}
		r.RunFor(time.Second)
	}
}
