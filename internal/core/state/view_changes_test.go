package state_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// follower rebuilds a log's views from their changes, at one block in so many.
type follower struct {
	every        uint64
	last         state.Outcome
	lanes        state.Bounds
	workers      group.Workers
	topics, most int // the most workers
	trimmed      bool
}

func (f *follower) follow(t *testing.T, o *state.Outcome) {
	if o.Height%f.every != 0 {
		return
	}
	var changes wire.HomeChanges
	sent := wire.Marshal(&wire.HomeChanges{Topics: o.Lanes.ChangesSince(f.last.Lanes), Workers: o.Workers.ChangesSince(f.last.Workers)})
	err := wire.Decode(sent, &changes)
	if err == nil {
		f.lanes, err = f.lanes.With(changes.Topics)
	}
	if err == nil {
		f.workers, err = f.workers.With(changes.Workers)
	}
	if err != nil {
		t.Fatal(err)
	}
	f.last, f.topics = *o, len(o.Cluster.Config.Topics)
	for _, topic := range o.Cluster.Config.Topics {
		for number := range topic.Lanes {
			id := lane.ID{Topic: wire.TopicID(topic.Id), Number: number}
			if f.lanes.End(id) != o.Lanes.End(id) || f.lanes.Start(id) != o.Lanes.Start(id) {
				t.Fatalf("lane %v differs at height %d", id, o.Height)
			}
			f.trimmed = f.trimmed || f.lanes.Start(id) > 0
		}
	}
	live := 0
	for want := range o.Workers.All() {
		live++
		got, ok := f.workers.Get(want.ID)
		if !ok || got.Group != want.Group || got.Member != want.Member || got.Key != want.Key || !proto.Equal(got.Assignment, want.Assignment) {
			t.Fatalf("worker %d differs at height %d", want.ID, o.Height)
		}
	}
	f.most = max(f.most, live)
	for w := range f.workers.All() {
		if _, ok := o.Workers.Get(w.ID); !ok {
			t.Fatalf("worker %d outlives its session at height %d", w.ID, o.Height)
		}
	}
}

func TestViewsAreRebuiltFromTheirChanges(t *testing.T) {
	for _, every := range []uint64{1, 7} {
		l := newLog(retain(time.Hour, 100_000, 10_000))
		f := &follower{every: every, last: state.Outcome{Lanes: &state.LaneView{}}}
		l.Executed = func(_ *control.Decided, o *state.Outcome) { f.follow(t, o) }
		l.Execute(nil, l.Change(addTopic)...)
		for i := range uint32(200) {
			l.Append(event(i%identitytest.Lanes, "a"), lane.Fields{Lane: lane.ID{Topic: 2}, Value: []byte(kilobyte)})
		}
		author := l.Keys.Credential(1, identity.Worker)
		for range 10 {
			id := statetest.Result(l.Execute(nil, join(l, author), join(l, author)), 1).GetGroup().GetWorker()
			leave := &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: &wire.Commit{Worker: id, Leaving: true}}}
			l.Do(author, &wire.Request{Op: &wire.Request_Group{Group: leave}})
		}
		if !f.trimmed || f.topics < 2 || f.most == 0 || f.most > 15 {
			t.Errorf("it saw %d topics and %d workers, and trimming: %v", f.topics, f.most, f.trimmed)
		}
	}
}
