package apitest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/tallytest"
)

// fullCluster has as many topics as it may. The first two are "old" and the usual one.
func fullCluster(t *testing.T) (*tallytest.Cluster, func(...tallylog.Change) error) {
	topics := []tallylog.TopicConfig{everyones("old", 2), everyones(tallytest.Topic, 1)}
	for len(topics) < identity.MaxTopics {
		topics = append(topics, everyones(fmt.Sprint("spare-", len(topics)), 1))
	}
	cluster := madeup.Cluster(t, tallytest.Config{Topics: topics, Groups: []tallylog.GroupConfig{{Name: tallytest.Group, Topic: "old", Members: []string{"*"}}}})
	return cluster, func(changes ...tallylog.Change) error {
		admin := madeup.Dial(t, cluster.AdminProfile())
		defer func() { _ = admin.Close() }()
		_, err := admin.Admin().Propose(t.Context(), "", changes...)
		return err
	}
}

func wantValuesIn(t *testing.T, c *tallylog.Client, topic string, want ...string) {
	t.Helper()
	var got []string
	for r, err := range c.Read(t.Context(), tallylog.Span{Topic: topic, UntilEnd: true}) {
		must(t, err)
		got = append(got, string(r.Value))
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s has %q, want %q", topic, got, want)
	}
}

func TestANewTopicTakesADeletedOnesPlaceAndNothingElseOfIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster, propose := fullCluster(t)
		ctx, early := t.Context(), cluster.Client(0)
		stale, err := early.OpenProducer(ctx, "")
		must(t, err)
		sendOld := func() error {
			pending, err := stale.Send(ctx, nil, tallylog.Event{Topic: "old", Lane: new(0), Value: []byte("old")})
			if err == nil {
				_, err = pending.Wait(ctx)
			}
			return err
		}
		must(t, sendOld())
		proof, err := early.Prove(ctx, "old", 0, 0)
		must(t, err)
		backup := recoverytest.BackUp(t, cluster)
		backup.Send(tallytest.Topic, "kept")
		if err := propose(tallylog.CreateTopic(everyones("new", 1))); err == nil {
			t.Fatal("a topic too many was made")
		}

		must(t, cluster.StopBroker(3))
		must(t, propose(tallylog.DeleteGroup(tallytest.Group), tallylog.DeleteTopic("old")))
		must(t, propose(tallylog.CreateTopic(everyones("new", 1)), tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: "new", Members: []string{"*"}}, nil)))
		backup.Send("new", "a", "b")
		cluster.StartBroker(3)
		must(t, cluster.StopBroker(2)) // so that the one which was away must agree
		backup.Send("new", "c")
		cluster.StartBroker(2)
		if err := sendOld(); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("a send to the old topic gives %v", err)
		}
		late := cluster.Client(1)
		wantValuesIn(t, late, "new", "a", "b", "c")
		wantValuesIn(t, early, tallytest.Topic, "kept")
		if found, err := late.Verify(proof); err != nil || found.Event.Topic != "old" {
			t.Errorf("the old topic's proof gives %v, %v", found, err)
		}
		if deleted, err := late.DeletedGroups(ctx, tallytest.Group); err != nil || len(deleted) != 1 || deleted[0].Topic != "#1" {
			t.Errorf("the deleted groups are %v, %v", deleted, err)
		}
		working, stop := context.WithCancel(ctx)
		worker, err := late.NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, func(context.Context, tallylog.Batch) error { return nil })
		must(t, err)
		ended := make(chan error)
		go func() { ended <- worker.Run(working) }()
		must(t, late.AwaitCommitted(ctx, tallytest.Group, tallylog.Cut{Topic: "new", Ends: []uint64{3}}))
		stop()
		must(t, <-ended)
		newProof, err := late.Prove(ctx, "new", 0, 2)
		must(t, err)
		_, err = early.Verify(newProof)
		must(t, err)

		must(t, propose(tallylog.DeleteTopic("spare-9")))
		if err := propose(tallylog.CreateTopic(everyones("old", 1))); err == nil || !strings.Contains(err.Error(), "a deleted topic was named old") {
			t.Errorf("the old name gives %v", err)
		}

		// The recovery gives up all those votes, so another topic gets the new one's id.
		backup.Recover()
		wantValuesIn(t, cluster.Client(1), "old", "old")
		must(t, propose(tallylog.DeleteTopic("spare-2")))
		must(t, propose(tallylog.CreateTopic(everyones("other", 1))))
		backup.Send("other", "z")
		after := cluster.Client(1)
		wantValuesIn(t, after, "other", "z")
		if _, err := after.Verify(newProof); err == nil {
			t.Error("a proof from the lost topic holds")
		}
	})
}

func TestDeletedTopicsGiveUpTheirLanes(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		admin := madeup.Dial(t, cluster.AdminProfile()).Admin()
		for i := range identity.MaxTotalLanes/identity.MaxLanes + 2 {
			for _, change := range []tallylog.Change{tallylog.CreateTopic(everyones(fmt.Sprint(i), identity.MaxLanes)), tallylog.DeleteTopic(fmt.Sprint(i))} {
				time.Sleep(time.Second)
				_, err := admin.Propose(t.Context(), "", change)
				must(t, err)
			}
		}
		split, err := admin.Propose(t.Context(), "", tallylog.SplitTopic(tallytest.Topic, identity.MaxLanes))
		must(t, err)
		if strings.Contains(fmt.Sprint(split), "for good") {
			t.Errorf("the proposal seems to bring a topic back: %v", split)
		}
	})
}

// The client hears of the new configuration while its worker still holds the lanes, as it can after a cut.
func TestALaneKeepsItsTopicsNameOnceThatIsNoLongerListed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		ring, until := News()
		c := cluster.Client(0)
		h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
		must(t, err)
		losses := make(chan tallylog.Loss, 2)
		leave, _ := RunWorker(t, c, tallylog.WorkerConfig{Group: tallytest.Group, OnLoss: func(l tallylog.Loss) { losses <- l }}, func(context.Context, tallylog.Batch) error { return nil })
		time.Sleep(5 * time.Second)
		until(func() bool { return len(h.Lanes()) == 1 })
		held := slices.Collect(maps.Values(h.Lanes()))[0]

		trust := sdk.Of(c).Core.Trust
		config := proto.CloneOf(trust.Cluster().Config)
		config.Version, config.Topics[0].Id, config.Topics[0].Name, config.Groups = config.Version+1, 2, "later", nil
		later, err := trust.Cluster().Instead(config)
		must(t, err)
		trust.Set(later)
		leave()
		if loss := <-losses; loss.Topic != tallytest.Topic {
			t.Errorf("the worker lost a lane of topic %q", loss.Topic)
		}
		_ = h.Close(t.Context()) // its lanes are lost either way
		_, err = held.Peek(0)
		if loss, lost := errors.AsType[tallylog.Loss](err); !lost || loss.Topic != tallytest.Topic {
			t.Errorf("the held lane ends with %#v", err)
		}
	})
}

func TestAWorkerWithAnOldClusterFileNamesItsGroupsNewTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		ring, until := News()
		c := cluster.Client(0)
		must(t, errorOf(c.DescribeCluster(t.Context())))
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.CreateTopic(everyones("refunds", 1)))
		ApplyChanges(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topic: "refunds", Members: []string{"*"}}, nil))
		h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
		must(t, err)
		until(func() bool { return len(h.LanesByTopic()) > 0 })
		if h.LanesByTopic()["refunds"][0] == nil {
			t.Errorf("it holds %v", h.LanesByTopic())
		}
		must(t, h.Close(t.Context()))
	})
}
