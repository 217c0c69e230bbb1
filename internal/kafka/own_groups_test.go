package kafka_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func makingGroups(r *rig) { r.config.UnknownGroups = kafka.FromOldest }

func TestUnknownGroupIsMadeAndKeepsItsOffsets(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, makingGroups)
		for _, value := range []string{"a", "b"} {
			r.fill(0, tallylog.Event{Value: []byte(value)})
			c := r.franz(kgo.ConsumerGroup("fraud"), kgo.ConsumeTopics(topic), kgo.DisableAutoCommit())
			fetched := c.PollFetches(t.Context())
			if got := must(fetched.Records(), fetched.Err())(t); len(got) != 1 || string(got[0].Value) != value {
				t.Fatalf("got %v, want %s", got, value)
			}
			must(0, c.CommitUncommittedOffsets(t.Context()))(t)
			c.Close()
			r.stop()
			r.start()
		}
		if own := must(r.client.DescribeGroup(t.Context(), "bank-0/fraud"))(t); own.Lanes[0].Committed != 2 {
			t.Errorf("the group is %+v", own)
		}
		r.wantCommitted(0)
	})
}

func TestUnknownGroupCanStartAtTheEndUnderKIP848(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, func(r *rig) { r.config.UnknownGroups = kafka.FromEnd })
		r.fill(0, make([]tallylog.Event, 3)...)
		beat := &kmsg.ConsumerGroupHeartbeatRequest{Group: "fraud", SubscribedTopicNames: []string{topic}}
		wantCode(t, ask[*kmsg.ConsumerGroupHeartbeatResponse](r.dial("c"), beat).ErrorCode, nil)
		if own := must(r.client.DescribeGroup(t.Context(), "bank-0/fraud"))(t); own.Lanes[0].Committed != 3 {
			t.Errorf("the group is %+v", own)
		}
	})
}

func TestUnknownGroupThatCannotBeMadeIsRefusedWithTheReason(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var log logged
		r := newRig(t, tallytest.Config{}, makingGroups, log.instead)
		refused := func(r *rig, id, topic, reason string) {
			t.Helper()
			if wantCode(t, ask[*kmsg.JoinGroupResponse](r.dial("c"), joinRequest(id, "", topic, nil)).ErrorCode, kerr.InvalidGroupID); !log.has(reason) {
				t.Errorf("the log lacks %q: %s", reason, log.text.String())
			}
		}
		refused(r, "two words", topic, "ASCII letters")
		refused(r, "bank-1/fraud", topic, "are named bank-0/NAME")
		refused(r, "fraud", "nowhere", "nowhere")
		refused(r.beside(func(r *rig) { r.roles = identity.Worker }), "fraud", topic, "admin")
		r.propose(tallylog.DeleteGroup(group))
		r.dial("c").listGroups()
		refused(r, group, topic, "the members deleted")
	})
}

func TestToolsDeleteOnlyAnOwnGroupWithNoWorkers(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newRig(t, tallytest.Config{Lanes: 1}, makingGroups)
		deleting := func(r *rig, id string, want error) {
			t.Helper()
			if got := must(kadm.NewClient(r.franz()).DeleteGroups(t.Context(), id))(t)[id]; got.Group != id || !errors.Is(got.Err, want) {
				t.Errorf("deleting %s got %+v, want %v", id, got, want)
			}
		}
		c := r.franz(kgo.ConsumerGroup("fraud"), kgo.ConsumeTopics(topic))
		listed := func(want []string, states ...string) {
			admin := kadm.NewClient(r.franz())
			eventually(t, fmt.Sprint(states, " are ", want), func() bool { return slices.Equal(must(admin.ListGroups(t.Context(), states...))(t).Groups(), want) })
		}
		listed([]string{"bank-0/fraud"}, "stable")
		deleting(r, "fraud", kerr.NonEmptyGroup)
		deleting(r, group, kerr.GroupAuthorizationFailed)
		deleting(r, "none", kerr.GroupIDNotFound)
		c.Close()
		listed([]string{"bank-0/fraud", group}, "Empty")
		deleting(r.beside(func(r *rig) { r.roles = identity.Worker }), "fraud", kerr.GroupAuthorizationFailed)
		deleting(r, "fraud", nil)
		listed([]string{group})
	})
}
