package kafka

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

// This is what the two protocols of groups share.

func millis(n int32) time.Duration { return time.Duration(n) * time.Millisecond }

func (c call) key(group, id string) consumer.Key {
	return consumer.Key{Caller: c.caller(), Group: group, ID: id}
}

// join adds a consumer. It waits for the cluster only if the last configuration known would refuse it.
func (c call) join(ctx context.Context, spec consumer.Spec, subscription consumer.Subscription) (*consumer.Consumer, error) {
	if err := cmp.Or(c.checkCaller(), c.catalog.follow(ctx)); err != nil {
		return nil, err
	}
	v := c.catalog.info.peek()
	g, err := v.group(spec.Group)
	if err != nil || checkSubscription(spec.Group, g.AllTopics(), v.topicsOf(subscription)) != nil {
		if v, err = c.catalog.cluster(ctx); err != nil {
			return nil, err
		}
		g, err = v.group(spec.Group)
	}
	subscribed := v.topicsOf(subscription)
	if errors.Is(err, tallylog.ErrNotFound) && c.UnknownGroups != Refuse {
		g, err = c.makeGroup(ctx, spec.Group, subscribed)
	}
	if err != nil {
		return nil, err
	}
	spec.GroupName, spec.Topics = g.Name, g.AllTopics()
	spec.Patience = min(g.StallAge.Duration, g.HandoffDeadline.Duration)
	spec.Admit = func(ctx context.Context) error { return c.catalog.admit(ctx, g) }
	if err := cmp.Or(checkSubscription(spec.Group, spec.Topics, subscribed), c.mayRead(spec.Topics...)); err != nil {
		return nil, err
	}
	return c.consumers.Join(spec, subscription)
}

// find returns the consumer that a request says it is from.
func (c call) find(group, id string) (*consumer.Consumer, error) {
	if c.catalog.accepted() != nil {
		c.consumers.LeaveAll() // joining again will tell each client why
	}
	return c.consumers.Find(c.key(group, id))
}

// resubscribe is find for a request that may change a subscription. A pattern can also come to match a new topic.
// A consumer that is refused leaves at once, or its lanes would wait for its session to end.
func (c call) resubscribe(group, id string, names []string, pattern *string) (*consumer.Consumer, error) {
	member, err := c.find(group, id)
	if err != nil {
		return nil, err
	}
	var v *view
	subscription, err := subscribing(member.Subscription(), names, pattern)
	if subscription.Pattern != nil {
		v, _ = c.catalog.info.latest(time.Now().Add(-configMaxAge))
	}
	if err = cmp.Or(err, checkSubscription(group, member.Topics, v.topicsOf(subscription))); err != nil {
		c.refused.note(c.key(group, ""), c.number, member.Topics, false)
		member.Leave()
		return nil, err
	}
	member.Subscribe(subscription)
	return member, nil
}

// attend keeps a consumer alive during one of its requests, until the function that it returns is called.
func (c *conn) attend(member *consumer.Consumer) (done func()) {
	c.member = member
	return member.Attend(c.number)
}

// tellOfHangUp is for the end of a connection, which may have carried several consumers' requests.
func (c *conn) tellOfHangUp() {
	if c.member == nil {
		return
	}
	for _, member := range c.consumers.All() {
		member.Do(func(state *groups.Consumer, now time.Time) { state.HungUp(now, c.number) })
	}
}

func (c call) leave(group, id string) error {
	member, err := c.find(group, id)
	if err == nil {
		member.Leave()
	}
	return err
}
