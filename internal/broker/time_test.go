package broker_test

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// No promise depends on a clock. Two liars report a late time all along, and one honest
// broker's clock is wrong for half a second.
func TestOneHonestClockThatIsBrieflyWrongRemovesNoEvent(t *testing.T) {
	t.Parallel()
	const week = 7 * 24 * time.Hour
	l := startLoaded(t, 7, &wire.Settings{RetentionAge: int64(week), RetentionBytes: 1 << 30})
	l.Nodes[5].Machine.Skew, l.Nodes[6].Machine.Skew = 2*week, 2*week
	l.appendMany(20, 100)
	l.RunFor(65 * time.Second)

	l.Nodes[3].Machine.Skew = 2 * week
	l.RunFor(500 * time.Millisecond)
	l.Nodes[3].Machine.Skew = 0
	l.RunFor(5 * time.Second)

	core, _ := l.Client(1, identity.Reader)
	var read int
	var failure error
	fetch.NewReader(core, 1, []fetch.Span{{To: math.MaxUint64}}).Next(func(batches []fetch.Batch, err error) { read, failure = len(batches), err })
	l.Await("the read ends", 5*time.Second, func() bool { return read > 0 || failure != nil })
	if errors.Is(failure, client.ErrTrimmed) {
		t.Errorf("events acknowledged 70 s ago, to be kept for a week, are gone: %v", failure)
	}
	if ahead := time.Duration(l.status(0).ExecutedTime - l.Now().UnixNano()); ahead > time.Minute {
		t.Errorf("every honest clock is right, and block time is %v ahead", ahead)
	}
}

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
	t.Parallel()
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
			for id := range wire.Seat(down) {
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

// The session's certificate expires while all brokers are down, and the producer loads a new one before or after they are back.
// Its batches are skipped until the session is renewed, and each event must then be appended once, in its place.
func TestSendsThatWaitOutAnOutageAndACertificateLandOnceInOrder(t *testing.T) {
	t.Parallel()
	const outage = 5 * time.Minute
	for _, test := range []struct{ latency, renewed time.Duration }{
		{0, 30 * time.Second}, {0, outage}, {0, outage + 20*time.Second},
		{150 * time.Millisecond, outage}, {200 * time.Millisecond, 30 * time.Second}, {200 * time.Millisecond, outage},
	} {
		t.Run(fmt.Sprint(test.latency, " away and renewed after ", test.renewed), func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 4, keepAll())
			lasting := l.Keys.Credential(1, identity.Producer)
			issue := func(valid time.Duration) []byte {
				peer := lasting.Peer
				peer.NotAfter = l.Now().Add(valid).UnixNano()
				der, err := l.Keys.Authority(1).Issue(peer)
				if err != nil {
					t.Fatal(err)
				}
				return der
			}
			credential, err := identity.NewCredential(l.Keys.Cluster, 1, issue(time.Minute), lasting.Signer)
			if err != nil {
				t.Fatal(err)
			}
			renew := func() {
				if err := credential.Renew(l.Keys.Cluster, issue(time.Hour)); err != nil {
					t.Fatal(err)
				}
			}
			trust := identity.NewTrust(l.Keys.Cluster)
			host := l.Machine("producer:1").Start(trust, credential)
			host.Machine.Latency = test.latency
			core := client.New(client.Config{Loop: host.Loop, Network: host.Network, Trust: trust, Credential: credential})
			var p *producer.Producer
			producer.Open(producer.Config{Client: core}, time.Minute, func(opened *producer.Producer, _ error) { p = opened })
			l.Await("the producer opens", 25*time.Second, func() bool { return p != nil })
			var tickets []producer.Ticket
			send := func() {
				for range 10 {
					ticket, _, err := p.Add(nil, []lane.Fields{{Lane: lane.ID{Topic: 1}, Value: []byte("pay 10")}})
					if tickets = append(tickets, ticket); err != nil {
						t.Fatal(err)
					}
					l.RunFor(2 * time.Millisecond)
				}
			}

			send()
			for _, n := range l.Nodes {
				n.Kill()
			}
			send()
			l.After(test.renewed, renew)
			l.RunFor(outage)
			for id := range wire.Seat(len(l.Nodes)) {
				l.Restart(id)
			}
			l.Await("all vote", 20*time.Second, l.AllVoting)
			l.RunFor(max(test.renewed-outage, 0))
			send()
			var drained bool
			p.Drain(func(error) { drained = true })
			l.Await("every send has an outcome", 15*time.Second, func() bool { return drained })
			for i, ticket := range tickets {
				if _, offsets, err := ticket.Outcome(); err != nil || len(offsets) != 1 || offsets[0] != uint64(i) {
					t.Fatalf("send %d is at %v, %v", i, offsets, err)
				}
			}
		})
	}
}
