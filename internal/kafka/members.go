package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka/consumer"
	"github.com/tallyway/tallylog/internal/kafka/groups"
)

// This is what the two protocols of groups share.

func millis(n int32) time.Duration { return time.Duration(n) * time.Millisecond }

func (c call) key(group, id string) consumer.Key {
	return consumer.Key{Caller: c.caller(), Group: group, ID: id}
}

// join adds a consumer. It waits for the cluster only if the last configuration known would refuse it.
func (c call) join(ctx context.Context, spec consumer.Spec, topics []string) (*consumer.Consumer, error) {
	if err := cmp.Or(c.checkCaller(), c.catalog.follow(ctx)); err != nil {
		return nil, err
	}
	g, err := c.catalog.info.peek().group(spec.Group)
	if err != nil || !slices.Equal(topics, []string{g.Topic}) {
		g, err = c.catalog.group(ctx, spec.Group)
	}
	if errors.Is(err, tallylog.ErrNotFound) && c.UnknownGroups != Refuse {
		g, err = c.makeGroup(ctx, spec.Group, topics)
	}
	if err != nil {
		return nil, err
	}
	spec.GroupName, spec.Topic = g.Name, g.Topic
	spec.Admit = func(ctx context.Context) error { return c.catalog.admit(ctx, g) }
	if err := cmp.Or(checkSubscription(spec, topics), c.mayRead(g.Topic)); err != nil {
		return nil, err
	}
	return c.consumers.Join(spec)
}

// find returns the consumer that a request says it is from. The request may say what that subscribes to.
func (c call) find(group, id string, topics ...string) (*consumer.Consumer, error) {
	if c.catalog.accepted() != nil {
		c.consumers.LeaveAll() // joining again will tell each client why
	}
	member, err := c.consumers.Find(c.key(group, id))
	if err == nil && len(topics) > 0 {
		err = checkSubscription(member.Spec, topics)
	}
	return member, err
}

func checkSubscription(spec consumer.Spec, topics []string) error {
	if !slices.Equal(topics, []string{spec.Topic}) {
		return fmt.Errorf("consumers of group %q must subscribe to topic %q and no other: %w", spec.Group, spec.Topic, kerr.InconsistentGroupProtocol)
	}
	return nil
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

// onlyLanes drops the numbers that no lane can have. A consumer may be granted one of a split that is news to the catalog.
func onlyLanes(lanes []int32) []int32 {
	return slices.DeleteFunc(lanes, func(lane int32) bool { return lane < 0 || lane >= identity.MaxLanes })
}
