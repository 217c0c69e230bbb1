package kafka_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

// oneLane is for a cluster that begins with no group.
var oneLane = []tallylog.TopicConfig{{Name: topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"*"}}}

// endedRig has one lane of six events, and a group that ends after the third.
func endedRig(t *testing.T) *rig {
	r := newRig(t, tallytest.Config{Topics: oneLane}, quietly)
	r.fill(0, make([]tallylog.Event, 3)...)
	cut := must(r.client.Cut(t.Context(), topic, time.Now().Add(time.Second)))(t)
	r.fill(0, make([]tallylog.Event, 3)...)
	r.propose(tallylog.CreateGroupUntil(tallylog.GroupConfig{Name: group, Topic: topic, Members: []string{"*"}}, nil, cut))
	return r
}

func TestAConsumerGetsNothingThatItsGroupMayNotHandleFromAnyOffset(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *rig{
		"the group has an end": endedRig,
		"the members have rejected an event": func(t *testing.T) *rig {
			r := newRig(t, tallytest.Config{Lanes: 1})
			r.fill(0, make([]tallylog.Event, 6)...)
			r.propose(tallylog.RejectEvent(group, tallylog.Position{Offset: 3}, "it crashes its handlers"))
			return r
		},
	} {
		madeup.Run(t, name, func(t *testing.T) {
			c := start(t).join("c", group)
			for _, offset := range []int64{0, 2, 1, 0, 3, 4} {
				if records, code := c.fetch(offset, 1<<20, fetchWait); code != 0 || int64(len(records)) != max(3-offset, 0) {
					t.Errorf("a fetch from %d gave %d records, with the code %d", offset, len(records), code)
				}
			}
		})
	}
}

func TestAConsumerThatHasYetToHearOfARestartStopsWhereItsGroupDoes(t *testing.T) {
	for name, change := range map[string]tallylog.Change{
		"a rejected event": tallylog.RejectEvent(group, tallylog.Position{Offset: 1}, "fraud"),
		"a pause":          tallylog.PauseGroup(group),
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			r.fill(0, tallylog.Event{})
			c := r.join("c", group)
			c.one(0)
			wantCode(t, c.commit(1), nil)
			r.stop()
			r.fill(0, make([]tallylog.Event, 2)...)
			r.propose(change)
			r.start()
			w := r.dial("c")
			if records, _ := w.fetch(1, 1<<20, 15*time.Second); len(records) > 0 {
				t.Errorf("it got %d records before its next heartbeat", len(records))
			}
			w.one(1) // so it was a reader after all
		})
	}
}

func TestOnlyAReaderThatLookedItsStartUpPassesAGroupsEndAtOnce(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := endedRig(t)
		r.join("other", group)
		r.whileDown(func() {})
		r.dial("reader").listOffset(0, -2)
		r.dial("other").listOffset(0, -2) // as kafka-go does on each connection
		for id, want := range map[string]int{"reader": 6, "other": 3} {
			if records, _ := r.dial(id).fetch(0, 1<<20, fetchWait); len(records) != want {
				t.Errorf("%s got %d records", id, len(records))
			}
		}
	})
}

func TestAReaderFromAGivenOffsetDoesNotWaitBesideAPausedGroup(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		r.fill(0, make([]tallylog.Event, 2)...)
		r.propose(tallylog.PauseGroup(group))
		w := r.dial("reader")
		records, _ := w.fetch(1, 1, 5*time.Second)
		w.only(1, records)
	})
}

func TestOnlyAConsumersClientIDWaitsBesideAPausedGroupAtAnotherGateway(t *testing.T) {
	skipIfShort(t)
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
		other := r.beside()
		r.fill(0, make([]tallylog.Event, 2)...)
		r.join("c", group).one(0)
		r.stop()
		r.propose(tallylog.PauseGroup(group))
		time.Sleep(30 * time.Second)
		for id, want := range map[string]int{"c": 0, "reader": 1} {
			if records, _ := other.dial(id).fetch(1, 1, 5*time.Second); len(records) != want {
				t.Errorf("%s got %d records", id, len(records))
			}
		}
	})
}

func TestALaterOwnerThatGoesBackIsNotGivenARejectedEvent(t *testing.T) {
	for _, votes := range []uint64{1, identity.MaxVotedRejections + 1} {
		madeup.Run(t, fmt.Sprint(votes), func(t *testing.T) {
			if votes > 1 {
				skipIfShort(t)
			}
			r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
			r.fill(0, make([]tallylog.Event, votes+2)...)
			first := r.join("first", group)
			first.one(0)
			wantCode(t, first.commit(1), nil)
			r.whileDown(func() {
				for offset := range votes {
					r.propose(tallylog.RejectEvent(group, tallylog.Position{Offset: 1 + offset}, "fraud"))
				}
			})
			c := r.join("c", group)
			eventually(t, "the group has passed them", func() bool { return r.group().Lanes[0].Committed == votes+1 })
			records, _ := c.fetch(0, 1<<20, fetchWait)
			c.only(0, records)
			_, code := c.fetch(1, 1<<20, fetchWait)
			wantCode(t, code, kerr.TopicAuthorizationFailed)
		})
	}
}
