package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/hoarder"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const (
	// The events of briefTopic soon expire, and are all past the voted group's end.
	boughtTopic, soldTopic, briefTopic, forgottenTopic = "bought", "sold", "brief", "forgotten"
	// Two topics of so many events a lane are enough for a replay.
	medleyEvents = 100
)

// playMedley has features meet that other errands try one at a time. Own groups replay several topics, one of which is deleted
// and forgotten, while a hostile worker hoards the lanes of a voted group that has an end.
func (e *errand) playMedley(ctx context.Context) error {
	admin := e.dial(clusterDir(e.Dir).Profile())
	owner, both := e.honest[0].Member, []string{boughtTopic, soldTopic}
	if e.Seed%4 >= 2 {
		slices.Reverse(both)
	}
	// A replay then comes to the group's later topic while its first has had nothing.
	if err := errors.Join(e.fillConfiguration(ctx, admin), e.writeMedley(ctx, both[1], forgottenTopic, both[0], briefTopic)); err != nil {
		return err
	}
	replaying := tallylog.GroupConfig{Name: devnet.MemberName(owner) + "/replaying", Topics: both}
	doomed := tallylog.GroupConfig{Name: devnet.MemberName(e.honest[1].Member) + "/doomed", Topics: []string{soldTopic, forgottenTopic}}
	own, other := e.hire("replaying", owner), e.hire("doomed", e.honest[1].Member)
	if err := errors.Join(own.client.Admin().ApplyOwn(ctx, tallylog.CreateGroup(replaying, nil)), other.client.Admin().ApplyOwn(ctx, tallylog.CreateGroup(doomed, nil))); err != nil {
		return err
	}

	hostile := blocking.Of(e.hire(hoarder.Name, e.honest[2].Member).client)
	voted, err := hostile.Group(ctx, e.topic)
	if err != nil {
		return err
	}
	hostile.Loop.Post(func() { hoarder.Start(hostile.Core, voted, e.Seed%2 == 0) })
	for i, n := range slices.Delete(slices.Clone(e.honest), 2, 3) {
		e.begin(ctx, e.hire(fmt.Sprint("honest-", i), n.Member), medleyWorker(tallylog.GroupConfig{Name: e.topic, Topics: []string{boughtTopic, briefTopic}}))
	}
	e.begin(ctx, own, medleyWorker(replaying))
	e.begin(ctx, other, medleyWorker(doomed))

	gone := func(c *tallylog.ClusterInfo) bool { return topicOf(c, forgottenTopic) == nil }
	if err := errors.Join(e.configure(ctx, gone, "topic", "delete", forgottenTopic), e.createTopic(ctx, "heir")); err != nil {
		return err
	}
	_, err = obtain(ctx, "the configuration", blocking.Of(admin).Describe)
	listed := identity.Named(blocking.Of(admin).Cluster().Config.Topics, forgottenTopic)
	e.expect(listed == nil, "a new topic takes a deleted one's place", listed)
	defer e.note(Entry{Kind: Stored}) // so that the batches are judged, which may show why a group hangs
	return errors.Join(err, e.awaitCommitted(ctx, own.client, replaying.Name), e.awaitCommitted(ctx, own.client, e.topic))
}

// fillConfiguration makes the medley's topics and its voted group, and then as many more topics as there may be.
func (e *errand) fillConfiguration(ctx context.Context, admin *tallylog.Client) error {
	everyone := []string{"*"}
	return await(ctx, "the medley's topics to be made", func(ctx context.Context) bool {
		info, err := admin.DescribeCluster(ctx)
		if err != nil || hasGroup(info, e.topic) {
			return err == nil
		}
		var changes []tallylog.Change
		for i := range identity.MaxTopics - len(blocking.Of(admin).Cluster().Config.Topics) {
			topic := tallylog.TopicConfig{Name: fmt.Sprint("spare-", i), Lanes: 1, Writers: everyone, Readers: everyone}
			if names := []string{forgottenTopic, boughtTopic, soldTopic, briefTopic}; i < len(names) {
				topic.Name, topic.Lanes = names[i], lanes
			}
			if topic.Name == briefTopic {
				topic.RetentionAge.Duration = time.Second
			}
			changes = append(changes, tallylog.CreateTopic(topic))
		}
		group := tallylog.GroupConfig{Name: e.topic, Topics: []string{boughtTopic, briefTopic}, Members: everyone}
		group.StallAge.Duration = 2 * time.Second
		changes = append(changes, tallylog.CreateGroupUntil(group, make([]uint64, 2*lanes),
			tallylog.Cut{Topic: boughtTopic, Ends: slices.Repeat([]uint64{medleyEvents}, lanes)}, tallylog.Cut{Topic: briefTopic, Ends: make([]uint64, lanes)}))
		_, _ = admin.Admin().Propose(ctx, "", changes...) // the next description tells
		return false
	})
}

func medleyValue(topic string, lane int, offset uint64) string {
	return fmt.Sprint(topic, " ", lane, " ", offset)
}

// writeMedley fills the topics in turn, and waits until the brief one has lost its events and the caches theirs.
func (e *errand) writeMedley(ctx context.Context, topics ...string) error {
	u := e.hire("writer", e.honest[0].Member)
	o, err := u.openOutbox(ctx)
	if err != nil {
		return err
	}
	for _, topic := range topics {
		o.rows = func(*rand.Rand, string) (events []tallylog.Event) {
			for i := range lanes * medleyEvents {
				events = append(events, inLane(topic, i%lanes, []byte(medleyValue(topic, i%lanes, uint64(i/lanes)))))
			}
			return events
		}
		if err := o.send(ctx, 1, 0); err != nil {
			return err
		}
	}
	pause(ctx, longestFault)
	return await(ctx, "the brief topic's events to expire", func(ctx context.Context) bool {
		kept, err := u.client.DescribeTopic(ctx, briefTopic)
		return err == nil && kept[0].Start > 0
	})
}

func medleyWorker(group tallylog.GroupConfig) func(user, context.Context) error {
	return func(u user, ctx context.Context) error {
		config := tallylog.WorkerConfig{Group: group.Name, Topics: group.Topics, Name: u.who}
		config.OnLoss = func(l tallylog.Loss) {
			u.expect(slices.Contains(group.Topics, l.Topic), "a lost lane names its topic", l)
		}
		w, err := u.client.NewWorker(config, func(_ context.Context, b tallylog.Batch) error {
			wrong := slices.IndexFunc(b.Events, func(r tallylog.Record) bool { return string(r.Value) != medleyValue(b.Topic, b.Lane, r.Offset) })
			u.expect(wrong < 0, "a batch has its own topic's events", fmt.Sprintf("%s has %q at %+v", group.Name, b.Events[max(wrong, 0)].Value, b.Fence))
			return nil
		})
		if err != nil {
			return err
		}
		return w.Run(ctx)
	}
}
