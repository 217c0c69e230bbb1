package state_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func creating(name string) func(*wire.Cluster) {
	return func(c *wire.Cluster) {
		all := c.Topics[0].Readers
		c.Topics = append(c.Topics, &wire.Topic{Id: identity.LastTopic(c) + 1, Name: name, Lanes: 1 + identity.LastTopic(c)%3, Writers: all, Readers: all})
	}
}

func deleting(name string) func(*wire.Cluster) {
	return func(c *wire.Cluster) { identity.Named(c.Topics, name).Deleted = true }
}

func forgetting(name string) func(*wire.Cluster) {
	return func(c *wire.Cluster) {
		c.Topics = slices.DeleteFunc(c.Topics, func(t *wire.Topic) bool { return t.Name == name })
	}
}

// vote returns the block of a proposal, and why it was refused, if it was.
func vote(l *statetest.Log, edits ...func(*wire.Cluster)) (*state.Outcome, string) {
	l.Advance(10 * time.Second)
	o := l.Execute(nil, l.Change(func(c *wire.Cluster) {
		for _, edit := range edits {
			edit(c)
		}
	})...)
	return o, statetest.Result(o, 0).GetRefusal().GetReason()
}

func mustVote(t *testing.T, l *statetest.Log, edits ...func(*wire.Cluster)) *state.Outcome {
	t.Helper()
	o, refusal := vote(l, edits...)
	if refusal != "" {
		t.Fatal(refusal)
	}
	return o
}

// A twin that is restored from a snapshot at every block, and two followers, must agree all along.
func TestForgottenTopicsLeaveNothingButTheirVotes(t *testing.T) {
	l := newLog(creating("t0"))
	followers := []*follower{{every: 1}, {every: 7}}
	for _, f := range followers {
		f.last.Lanes = new(state.LaneView)
	}
	before := l.Machine.Snapshot().Encode()
	l.Executed = func(d *control.Decided, o *state.Outcome) {
		twin, err := state.Restore(l.Keys.Cluster, before)
		if err != nil {
			t.Fatal(err)
		}
		twin.Execute(d.Block, o.Bundles)
		if before = l.Machine.Snapshot().Encode(); !bytes.Equal(twin.Snapshot().Encode(), before) {
			t.Fatalf("a restored machine differs at height %d", o.Height)
		}
		for _, f := range followers {
			f.follow(t, o)
		}
	}
	sizeBesideVotes := func() int {
		var s wire.StateSnapshot
		if err := wire.Decode(before, &s); err != nil {
			t.Fatal(err)
		}
		s.Control.History, s.Producers = nil, nil
		return len(wire.Encode(&s))
	}
	p, settled := l.OpenProducer(0, ""), 0
	for i := range 160 {
		old, next := fmt.Sprint("t", i), fmt.Sprint("t", i+1)
		mustVote(t, l, deleting(old))
		o := mustVote(t, l, creating(next), forgetting(old))
		gone, made := lane.ID{Topic: wire.TopicID(i + 2)}, lane.ID{Topic: wire.TopicID(i + 3)}
		if _, has := o.Lanes.Head(gone); has || !o.Checkpoint || !o.Floors.Forgot(gone.Topic) || o.Floors.Forgot(made.Topic) || followers[0].lanes.End(gone) > 0 {
			t.Fatalf("topic %d is not quite forgotten: the floors are %v", gone.Topic, o.Floors)
		}
		wantOffsets(t, results(t, l.Send(p.Next(lane.Fields{Lane: made}, event(0, "kept"), lane.Fields{Lane: made})))[0], 0, uint64(i), 1)
		if i == 80 {
			settled = sizeBesideVotes()
			if _, _, err := new(private.Writer).Encrypt(nil, o.Cluster, lane.Fields{Lane: gone}); err == nil || !o.Cluster.Private(gone.Topic) {
				t.Error("a producer could make a send to it again, in the clear")
			}
			wantRefusal(t, results(t, l.Send(l.OpenProducer(1, "").Next(lane.Fields{Lane: gone})))[0].Refusal, wire.Refusal_NOT_FOUND)
		}
	}
	if size := sizeBesideVotes(); size > settled*21/20 {
		t.Errorf("the state grew from %d bytes to %d", settled, size)
	}
}

func TestNoTopicsIDOrNameIsUsedTwice(t *testing.T) {
	archived := func(c *wire.Cluster) {
		identity.Named(c.Topics, "b").Archives = identity.ListArchives([]uint32{0, 1, 2})
	}
	l := newLog(creating("a"), creating("b"), archived, creating("c"), creating("live"), creating("last"))
	mustVote(t, l, deleting("a"), deleting("b"), deleting("c"), deleting("last"))
	mustVote(t, l, forgetting("a"))
	withID := func(id uint32) func(*wire.Cluster) {
		return func(c *wire.Cluster) {
			creating("new")(c)
			c.Topics[len(c.Topics)-1].Id = id
			slices.SortStableFunc(c.Topics, func(a, b *wire.Topic) int { return int(a.Id) - int(b.Id) })
		}
	}
	for name, c := range map[string]struct {
		edits []func(*wire.Cluster)
		says  string
	}{
		"a forgotten name":    {[]func(*wire.Cluster){creating("a")}, "a deleted topic was named a"},
		"a name just let go":  {[]func(*wire.Cluster){forgetting("c"), creating("c")}, "cannot be removed"},
		"a forgotten id":      {[]func(*wire.Cluster){withID(2)}, "its id must be 7"},
		"an id just let go":   {[]func(*wire.Cluster){forgetting("c"), withID(4)}, "cannot be removed"},
		"an id past the next": {[]func(*wire.Cluster){withID(8)}, "its id must be 7"},
		"the highest id":      {[]func(*wire.Cluster){forgetting("last")}, "cannot be removed"},
		"one that is live":    {[]func(*wire.Cluster){forgetting("live")}, "cannot be removed"},
		"one with archives":   {[]func(*wire.Cluster){forgetting("b")}, "cannot be removed"},
	} {
		if _, refusal := vote(l, c.edits...); !strings.Contains(refusal, c.says) {
			t.Errorf("%s: the refusal is %q", name, refusal)
		}
	}
}

func TestATopicIsNotForgottenInTheBlockThatDeletesIt(t *testing.T) {
	l := newLog(creating("a"), creating("b"))
	requests := l.Change(deleting("a"))
	second := l.Change(func(c *wire.Cluster) { c.Version++; forgetting("a")(c) })
	o := l.Execute(nil, slices.Concat(requests, second)...)
	if refusal := statetest.Result(o, len(requests)).GetRefusal(); !strings.Contains(refusal.GetReason(), "only just been deleted") {
		t.Errorf("the refusal is %v", refusal)
	}
}

func TestTheSixthRulesForgetNoTopic(t *testing.T) {
	l := newLog(func(c *wire.Cluster) { c.Rules = uint32(identity.SixthRules) }, creating("a"), creating("b"))
	mustVote(t, l, deleting("a"))
	for _, edits := range [][]func(*wire.Cluster){{forgetting("a")}, {forgetting("a"), func(c *wire.Cluster) { c.Rules++ }}} {
		if _, refusal := vote(l, edits...); refusal == "" {
			t.Error("it was forgotten")
		}
	}
}

func TestAnOpenProposalOutlivesAForgetting(t *testing.T) {
	l := newLog(creating("a"), creating("b"))
	mustVote(t, l, deleting("a"))
	open := l.Change(creating("late"))
	l.Execute(nil, open[0])
	mustVote(t, l, forgetting("a"), creating("early"))
	if c := l.Execute(nil, open[1:]...).Cluster; c.TopicNamed("early").GetId() != 4 || c.TopicNamed("late").GetId() != 5 {
		t.Errorf("the topics are %v", c.Config.Topics)
	}
}
