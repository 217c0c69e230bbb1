package broker_test

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// lanesOf fails the test unless one request gets its result.
func (l *loaded) lanesOf(core *client.Client) *wire.TopicInfo {
	l.t.Helper()
	var info *wire.TopicInfo
	request := &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: 1}}}
	core.Submit(request, 5*time.Second, func(result *wire.Result, _ error) { info = result.GetTopic() })
	l.Await("a request is answered", 5*time.Second, func() bool { return info != nil })
	return info
}

// The longest steps pass the dates of every certificate, and so cut every connection.
func TestAStepOfAllSevenClocksLosesNothingAndLocksNobodyOut(t *testing.T) {
	const day = 24 * time.Hour
	for _, step := range []time.Duration{time.Hour, -time.Hour, 400 * day, -400 * day, 200 * 365 * day, -60 * 365 * day} {
		t.Run(step.String(), func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 7, &wire.Settings{RetentionAge: int64(time.Minute), RetentionBytes: 1 << 30, CheckpointBytes: 2 << 10})
			core, _ := l.Client(1, identity.Reader)
			core.WatchWelcome(func(err error) { t.Fatalf("a client gave up: %v", err) })
			l.lanesOf(core)
			l.appendMany(10, 1000)
			for _, skew := range []time.Duration{step, 0} {
				for _, n := range l.Nodes {
					n.Machine.Skew = skew
				}
				core.Status(time.Second, func([]*wire.BrokerStatus) {}) // so that its connections are judged again
				l.RunFor(3 * time.Second)
			}
			l.appendMany(10, 1000)
			if info := l.lanesOf(core); info.Starts[0] != 0 || info.Ends[0] != 20 {
				t.Errorf("the lane has offsets %d to %d", info.Starts[0], info.Ends[0])
			}
			if off := time.Duration(l.status(0).ExecutedTime - l.Now().UnixNano()); off.Abs() > time.Second {
				t.Errorf("block time is %v off", off)
			}
		})
	}
}

// Steady time stands still meanwhile, and the client has asked nothing that would tell it so.
func TestAnIdleClientDatesItsRequestsRightAfterAnOutage(t *testing.T) {
	for name, down := range map[string]int{"no quorum": 2, "every broker": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30})
			core, _ := l.Client(1, identity.Reader)
			l.lanesOf(core)
			for _, n := range l.Nodes[:down] {
				n.Kill()
			}
			l.RunFor(2 * time.Minute)
			for id := range wire.MemberID(down) {
				l.Restart(id)
			}
			l.lanesOf(core)
		})
	}
}

func TestABrokerKnowsHowFarItsClockIsFromTheOthers(t *testing.T) {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30})
	l.Nodes[2].Machine.Skew = -time.Hour
	l.RunFor(time.Second)
	for id, want := range map[int]time.Duration{1: 0, 2: -time.Hour} {
		if got := time.Duration(l.status(id).AheadOfPeers); got.Round(time.Second) != want {
			t.Errorf("broker %d says that it is %v ahead", id, got)
		}
	}
}
