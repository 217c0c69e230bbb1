package kafka

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/kafka/consumer"
)

var errJoining = fmt.Errorf("the consumer is still joining: %w", kerr.CoordinatorLoadInProgress)

// slowJoin is a join that goes on between a connection's requests.
type slowJoin struct {
	asked  []string // what the request named
	cancel func()
	done   chan struct{}
	// These are set once it is done.
	member *consumer.Consumer
	err    error
}

// joinSlowly is join for librdkafka under KIP-848, which hangs up on a heartbeat that takes longer than their
// interval. It returns errJoining before that, and the client's next try waits for the same join.
func (c call) joinSlowly(spec consumer.Spec, topics []string) (*consumer.Consumer, error) {
	asked := slices.Concat([]string{c.caller.ClientID, spec.Group, spec.ID}, topics)
	if c.joining == nil || !slices.Equal(c.joining.asked, asked) {
		c.abandonJoin()
		ctx, cancel := context.WithTimeout(c.link, c.Timeout)
		j := &slowJoin{asked: asked, cancel: cancel, done: make(chan struct{})}
		c.joining = j
		go func() {
			defer close(j.done)
			defer cancel()
			j.member, j.err = c.join(ctx, spec, topics)
		}()
	}
	j := c.joining
	select {
	case <-j.done:
	case <-time.After(heartbeatInterval / 2):
		return nil, errJoining
	}
	if c.joining = nil; j.err != nil {
		return nil, j.err
	}
	// It may have ended while it waited for the client.
	member, err := c.find(spec.Group, j.member.ID)
	if errors.Is(err, kerr.UnknownMemberID) {
		return nil, errJoining
	}
	return member, err
}

// abandonJoin ends a join whose outcome the client has not been told, if there is one.
func (c *conn) abandonJoin() {
	j := c.joining
	if j == nil {
		return
	}
	c.joining = nil
	j.cancel()
	if <-j.done; j.err == nil {
		j.member.Leave()
	}
}
