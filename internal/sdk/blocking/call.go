package blocking

import (
	"context"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// defaultTimeout bounds a request whose context has no deadline.
	defaultTimeout = 30 * time.Second
	// verdictGrace is how long past its deadline a call may take to say why it failed.
	verdictGrace = 100 * time.Millisecond
)

// TimeLeft is the deadline to give a call on the loop.
func TimeLeft(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return defaultTimeout
}

// AwaitTurn keeps the wait in a crowd of new clients from counting against the default timeout.
func AwaitTurn(ctx context.Context, c *Conn) error {
	if _, bounded := ctx.Deadline(); bounded {
		return nil
	}
	_, _ = AwaitOutcome(ctx, c, func(done func(struct{}, error)) func() { // it fails only if the call cannot go on
		return client.WhenAdmitted(c.Core, func() { done(struct{}{}, nil) })
	})
	if err := c.Usable(ctx); err != nil {
		return fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	return nil
}

// Await is AwaitOutcome for a new call, which is refused if ctx or the client has ended.
func Await[T any](ctx context.Context, c *Conn, start func(done func(T, error)) (cancel func())) (T, error) {
	var none T
	if err := c.Usable(ctx); err != nil {
		return none, fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	value, err := AwaitOutcome(ctx, c, start)
	if c.leftHistory(ctx) {
		return none, errRecovered
	}
	return value, err
}

// AwaitOutcome runs start on the client's loop, and waits until it calls done, once.
// If ctx ends first, it calls any cancel function that start returned.
func AwaitOutcome[T any](ctx context.Context, c *Conn, start func(done func(T, error)) (cancel func())) (T, error) {
	type answer struct {
		value T
		err   error
	}
	answers := make(chan answer, 1)
	var cancel func()
	c.Loop.Post(func() { cancel = start(func(value T, err error) { answers <- answer{value, err} }) })

	select {
	case a := <-answers:
		return a.value, a.err
	case <-c.done:
	case <-ctx.Done():
	}
	// The call knows whether anything was sent, so its own verdict is the better one.
	if len(answers) > 0 || errors.Is(ctx.Err(), context.DeadlineExceeded) {
		select {
		case a := <-answers:
			return a.value, a.err
		case <-time.After(verdictGrace):
		}
	}
	c.Loop.Post(func() {
		if cancel != nil {
			cancel()
		}
	})
	var none T
	return none, fmt.Errorf("%w: %w", client.ErrUnknown, c.Usable(ctx))
}

// Usable says why a call cannot go on, if it cannot.
func (c *Conn) Usable(ctx context.Context) error {
	select {
	case <-c.done:
		return client.ErrClosed
	default:
		return ctx.Err()
	}
}

// Submit has one request executed.
func (c *Conn) Submit(ctx context.Context, request *wire.Request) (*wire.Result, error) {
	return Await(ctx, c, func(done func(*wire.Result, error)) func() {
		return c.Core.Submit(request, TimeLeft(ctx), done)
	})
}

// Describe gets the current configuration, which the client then uses.
func (c *Conn) Describe(ctx context.Context) (*wire.ClusterInfo, error) {
	return Await(ctx, c, func(done func(*wire.ClusterInfo, error)) func() {
		return c.Core.Describe(TimeLeft(ctx), done)
	})
}

// Stale reports whether the brokers may follow a later configuration than the client has.
func (c *Conn) Stale(ctx context.Context) bool {
	stale, err := AwaitOutcome(ctx, c, func(done func(bool, error)) func() {
		done(c.Core.Stale(), nil)
		return nil
	})
	return stale || err != nil
}

// Topic finds one by name.
func (c *Conn) Topic(ctx context.Context, name string) (*wire.Topic, error) {
	return lookUp(ctx, c, "topic", name, (*identity.Cluster).TopicNamed)
}

// Group finds one by name.
func (c *Conn) Group(ctx context.Context, name string) (*wire.Group, error) {
	return lookUp(ctx, c, "group", name, (*identity.Cluster).Group)
}

// MemberNamed refuses a name that the configuration lacks.
func MemberNamed(c *identity.Cluster, name string) (wire.MemberID, error) {
	id, ok := c.MemberNamed(name)
	if !ok {
		return 0, fmt.Errorf("%w: member %q %w", client.ErrRefused, name, client.ErrNotFound)
	}
	return id, nil
}

// lookUp asks the cluster before it calls a name unknown, since it may be new.
func lookUp[T any](ctx context.Context, c *Conn, kind, name string, find func(*identity.Cluster, string) *T) (*T, error) {
	if _, err := c.followRecoveries(ctx); err != nil {
		return nil, fmt.Errorf("cannot look up %s %q: %w", kind, name, err)
	}
	if found := find(c.Cluster(), name); found != nil {
		return found, nil
	}
	if !utf8.ValidString(name) {
		return nil, fmt.Errorf("%w: %w: the name of a %s must be UTF-8", client.ErrRefused, client.ErrInvalid, kind)
	}
	if _, err := c.Describe(ctx); err != nil {
		return nil, fmt.Errorf("cannot look up %s %q: %w", kind, name, client.Unasked(err))
	}
	if found := find(c.Cluster(), name); found != nil {
		return found, nil
	}
	return nil, fmt.Errorf("%w: %s %q %w", client.ErrRefused, kind, name, client.ErrNotFound)
}

// Ask puts a query to the brokers.
func (c *Conn) Ask(ctx context.Context, q *wire.Query) (*wire.Attested, error) {
	return Await(ctx, c, func(done func(*wire.Attested, error)) func() {
		return c.queries.Ask(q, TimeLeft(ctx), done)
	})
}

// DescribeMore asks for parts of the configuration that Describe leaves out.
func (c *Conn) DescribeMore(ctx context.Context, what *wire.DescribeCluster) (*wire.ClusterInfo, error) {
	result, err := c.Submit(ctx, &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: what}})
	return result.GetCluster(), err
}

// Refused returns nil for no cause.
func Refused(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", client.ErrRefused, cause)
}

// AppliedChanges returns every change of the configuration that the cluster has recorded, oldest
// first, and the configuration that the last of them made.
func (c *Conn) AppliedChanges(ctx context.Context) (changes []*wire.AppliedChange, current *wire.Cluster, err error) {
	for from := uint64(1); ; from = changes[len(changes)-1].GetAfter().GetVersion() + 1 {
		info, err := c.DescribeMore(ctx, &wire.DescribeCluster{HistoryFrom: from})
		if err != nil {
			return nil, nil, err
		}
		changes = append(changes, info.GetHistory()...)
		if len(info.GetHistory()) == 0 || changes[len(changes)-1].GetAfter().GetVersion() == info.GetCluster().GetVersion() {
			return changes, info.GetCluster(), nil
		}
	}
}

// Producers lists those of a member's producers whose last session is later than a given one, oldest first.
func (c *Conn) Producers(ctx context.Context, member string, after uint64) (producers []*wire.ProducerInfo, err error) {
	if _, known := c.Cluster().MemberNamed(member); !known { // it may be new
		if _, err := c.Describe(ctx); err != nil {
			return nil, err
		}
	}
	id, err := MemberNamed(c.Cluster(), member)
	if err != nil {
		return nil, err
	}
	for more := true; more; {
		result, err := c.Submit(ctx, &wire.Request{Op: &wire.Request_ListProducers{ListProducers: &wire.ListProducers{Member: uint32(id), After: after}}})
		if err != nil {
			return nil, err
		}
		for _, p := range result.GetProducers().GetProducers() {
			producers, after = append(producers, p), p.Session
		}
		more = result.GetProducers().GetMore()
	}
	return producers, nil
}

// BlockTime returns that of a block which is ordered after the call began.
func (c *Conn) BlockTime(ctx context.Context) (time.Time, error) {
	return Await(ctx, c, func(done func(time.Time, error)) func() { return c.Core.BlockTime(TimeLeft(ctx), done) })
}

// AwaitBlockTime returns once a block of that time or later has been executed, so that
// no earlier event can still come. It fails at once if ctx would end first.
func (c *Conn) AwaitBlockTime(ctx context.Context, at time.Time) error {
	for {
		now, err := c.BlockTime(ctx)
		if err != nil || !at.After(now) {
			return err
		}
		if err := c.SleepUntil(ctx, at, now); err != nil {
			return err
		}
	}
}

// SleepUntil waits for a time by some clock, or until ctx or the connection ends. It fails only if ctx's deadline is sooner.
func (c *Conn) SleepUntil(ctx context.Context, at, now time.Time) error {
	wait := at.Sub(now)
	if deadline, ok := ctx.Deadline(); ok && wait > max(time.Until(deadline), 0) {
		return fmt.Errorf("%w: %w: %s is still %v away, so its offsets are not known yet",
			client.ErrRefused, client.ErrInvalid, at.UTC().Format(time.RFC3339), wait.Round(time.Millisecond))
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	case <-c.Done():
	}
	return nil
}
