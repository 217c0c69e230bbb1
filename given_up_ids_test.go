package tallylog_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/tallytest"
)

func firstOf(ctx context.Context, c *tallylog.Client, span tallylog.Span) (string, error) {
	for record, err := range c.Read(ctx, span) {
		return string(record.Value), err
	}
	return "", nil
}

// Each call has a client of its own, which was cut off while topics a and b swapped their ids.
func TestAClientThatMissedARecoveryTakesNoTopicForAnother(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	defer cancel()
	calls := map[string]struct {
		want string
		call func(*tallylog.Client) (string, error)
	}{
		"Read": {"for-a", func(c *tallylog.Client) (string, error) { return firstOf(ctx, c, tallylog.Span{Topic: "a"}) }},
		"Read until the end": {"for-a", func(c *tallylog.Client) (string, error) {
			return firstOf(ctx, c, tallylog.Span{Topic: "a", UntilEnd: true})
		}},
		"DescribeTopic": {"[{0 0 1}]", func(c *tallylog.Client) (string, error) {
			lanes, err := c.DescribeTopic(ctx, "a")
			return fmt.Sprint(lanes), err
		}},
		"OffsetsAt": {"[1]", func(c *tallylog.Client) (string, error) {
			offsets, err := c.OffsetsAt(ctx, "a", time.Now().Add(time.Hour))
			return fmt.Sprint(offsets), err
		}},
		"OpenReader": {"for-a", func(c *tallylog.Client) (string, error) {
			reader, err := c.OpenReader(ctx, "a", func() {})
			if err != nil {
				return "", err
			}
			defer reader.Close()
			stream, err := reader.Open(0, 0)
			for ; err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				var records []tallylog.Record
				if records, err = stream.Peek(0); len(records) > 0 {
					return string(records[0].Value), err
				}
			}
			return "", err
		}},
	}
	cluster := tallytest.New(t, tallytest.Config{})
	backup := recoverytest.BackUp(t, cluster)
	backup.CreateTopic("a", 1)
	backup.CreateTopic("b", 2)
	var checks []func()
	for name, c := range calls {
		client := cluster.Client(0)
		_, err := client.DescribeTopic(ctx, "a")
		must(t, err)
		reconnect := cluster.Disconnect(client)
		checks = append(checks, func() {
			reconnect()
			if got, err := c.call(client); got != c.want || err != nil {
				t.Errorf("%s gives %q and %v, want %q", name, got, err, c.want)
			}
		})
	}
	// This one is cut off once it has the topic's id, and before it has any event.
	opener := cluster.Client(0)
	reader, err := opener.OpenReader(ctx, "a", func() {})
	must(t, err)
	defer reader.Close()
	reconnect := cluster.Disconnect(opener)
	checks = append(checks, func() {
		reconnect()
		stream, err := reader.Open(0, 0)
		var records []tallylog.Record
		for ; err == nil && len(records) == 0 && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			records, err = stream.Peek(0)
		}
		if len(records) > 0 || !errors.Is(err, tallylog.ErrHistoryLost) {
			t.Errorf("a reader of the lost topic gets %d records and %v", len(records), err)
		}
	})

	backup.Recover()
	backup.CreateTopic("b", 2)
	backup.CreateTopic("a", 1)
	backup.Send("a", "for-a")
	backup.Send("b", "for-b", "for-b")
	var checking sync.WaitGroup
	for _, check := range checks {
		checking.Go(check)
	}
	checking.Wait()
}
