package kafka_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/lab/madeup"
)

// Each send adds an event to both topics, so starts that differ would give the group half of one.
func TestUnknownGroupOfSeveralTopicsStartsAtTheirEndsOfOneMoment(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 1, quietly, func(r *rig) { r.config.UnknownGroups = kafka.FromEnd })
		producer := must(r.client.OpenProducer(t.Context(), ""))(t)
		var sending sync.WaitGroup
		defer sending.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		sending.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				_, _ = producer.Send(ctx, nil, tallylog.Event{Topic: topic}, tallylog.Event{Topic: secondTopic})
			}
		})
		time.Sleep(100 * time.Millisecond)
		beat := &kmsg.ConsumerGroupHeartbeatRequest{Group: "fraud", SubscribedTopicNames: []string{topic, secondTopic}}
		wantCode(t, ask[*kmsg.ConsumerGroupHeartbeatResponse](r.dial("c"), beat).ErrorCode, nil)
		if rows := must(r.client.DescribeGroup(ctx, "bank-0/fraud"))(t).Lanes; rows[0].Committed == 0 || rows[0].Committed != rows[1].Committed {
			t.Errorf("it starts at %d and %d", rows[0].Committed, rows[1].Committed)
		}
	})
}
