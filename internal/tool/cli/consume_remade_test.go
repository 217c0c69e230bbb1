package cli

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// The offsets of a group that has only the same name say nothing of the work that was to be done.
func TestUntilEndIsNotReachedByAGroupThatWasMadeAgain(t *testing.T) {
	t.Parallel()
	for _, lanes := range []uint32{1, 2} {
		madeup.Run(t, fmt.Sprint(lanes, " lanes"), func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			ctx, all := t.Context(), []string{"*"}
			c, err := tallylog.Dial(ctx, madeup.Cluster(t, tallytest.Config{Lanes: 1}).AdminProfile(), madeup.Dialer(t))
			check(err)
			defer func() { check(c.Close()) }()
			_, err = c.Admin().Propose(ctx, "", tallylog.CreateTopic(tallylog.TopicConfig{Name: "other", Lanes: lanes, Writers: all, Readers: all}))
			check(err)
			producer, err := c.OpenProducer(ctx, "")
			check(err)
			pending, err := producer.Send(ctx, nil, tallylog.Event{Topic: tallytest.Topic}, tallylog.Event{Topic: "other", Lane: new(0)})
			check(err)
			_, err = pending.Wait(ctx)
			check(err)

			r := &consumption{consumeFlags: consumeFlags{group: tallytest.Group, untilEnd: true}, app: &app{clientFlags: clientFlags{timeout: time.Minute}}, client: c}
			check(r.openGroup(ctx, []string{tallytest.Topic}))
			_, err = c.Admin().Propose(ctx, "", tallylog.DeleteGroup(tallytest.Group))
			check(err)
			again := tallylog.GroupConfig{Name: tallytest.Group, Topic: "other", Members: all}
			_, err = c.Admin().Propose(ctx, "", tallylog.CreateGroup(again, []uint64{1, 0}[:lanes]))
			check(err)
			if err := r.awaitCommitted(ctx); !errors.Is(err, tallylog.ErrNotFound) {
				t.Errorf("with its event uncommitted, the wait ends with %v", err)
			}
		})
	}
}
