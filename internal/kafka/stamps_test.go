package kafka_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestLookUpsByTimeStayExactAsTheyShareWhatTheyHaveRead(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	future := time.Now().Add(time.Hour).UnixMilli()
	events := make([]tallylog.Event, 10_000)
	for i := range events {
		events[i].Timestamp = time.UnixMilli(future + int64(i))
	}
	events[5000].Timestamp = time.UnixMilli(future + 9000)
	r.fill(0, events...)
	w := r.dial("c")
	for _, after := range []int64{10, 4096, 9500, 20_000, 6000, 9001, 4095, 9999, 0} {
		want := slices.IndexFunc(events, func(e tallylog.Event) bool { return e.Timestamp.UnixMilli() >= future+after })
		if got := w.listOffset(0, future+after).Offset; got != int64(want) {
			t.Errorf("%d ms on: got offset %d, want %d", after, got, want)
		}
	}
}

func TestGroupThatMayBeNewIsNotCalledUnknownInAnOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{}, quietly, func(r *rig) { r.config.Timeout = 3 * time.Second })
	w := r.dial("c")
	eventually(t, "the gateway knows the topics", func() bool {
		return ask[*kmsg.ListGroupsResponse](w, &kmsg.ListGroupsRequest{Version: 3}).ErrorCode == 0
	})
	r.duringOutage(func() {
		wantCode(t, ask[*kmsg.JoinGroupResponse](w, joinRequest("new", "", topic, nil)).ErrorCode, kerr.CoordinatorLoadInProgress)
	})
}
