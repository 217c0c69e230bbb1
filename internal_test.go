package tallylog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/sdk/health"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// The loop sends the worker's heartbeats, and a writer chooses how long an event's headers take to list.
func TestStreamListsHeadersOffTheLoop(t *testing.T) {
	const headers = 120_000
	c, woken := dialDeadCluster(t), make(chan struct{})
	s := &Stream{client: c, held: true, feed: spentFeed{}}
	s.room = newRoom(c.conn.Loop, sync.OnceFunc(func() { close(woken) }), nil)
	event := (&lane.Fields{Headers: make([]Header, headers)}).Append(nil)

	s.mu.Lock() // as fill does
	s.receive(0, []fetch.Event{{Event: event}})
	listed := len(s.records) > 0
	s.mu.Unlock()
	if listed {
		t.Fatal("the loop listed the headers itself")
	}
	<-woken
	if records, err := s.Peek(0); err != nil || len(records) != 1 || len(records[0].Headers) != headers || s.bytes != len(event) {
		t.Fatalf("it has %d records of %d bytes, and the error %v", len(records), s.bytes, err)
	}
	if records, err := s.Peek(1); err != nil || len(records) > 0 || s.bytes != 0 {
		t.Errorf("it has kept %d records of %d bytes, and has the error %v", len(records), s.bytes, err)
	}
}

// spentFeed has nothing more to give.
type spentFeed struct{ feed }

func (spentFeed) Owes() bool { return false }

func (spentFeed) Ready() (cost, share uint64) { return 0, streamBytes }

func (spentFeed) Take() (uint64, []fetch.Event) { return 0, nil }

// owingFeed waits for events that a commit needs again.
type owingFeed struct{ spentFeed }

func (owingFeed) Owes() bool { return true }

// A caller peeks whenever it is called, and a Peek that finds nothing causes a fill.
func TestAStreamThatWaitsForOwedEventsDoesNotCallItsCaller(t *testing.T) {
	s := &Stream{held: true, feed: owingFeed{}, asked: true}
	s.room = newRoom(stillLoop{}, func() { t.Error("it has nothing new, and calls") }, nil)
	s.fill()
}

// stillLoop runs nothing, so that a test decides when the room looks.
type stillLoop struct{ loop.Loop }

func (stillLoop) Post(func()) {}

func (stillLoop) After(time.Duration, func()) loop.Timer { return nil }

// refetching returns a stream with events that were fetched again and not yet shown, and one in line for its place.
func refetching() (r *room, user, waiter *Stream) {
	r = newRoom(stillLoop{}, func() {}, func() bool { return false })
	r.again.limit = 1
	user, waiter = &Stream{room: r}, &Stream{room: r}
	refetch(user, waiter)
	return r, user, waiter
}

func refetch(user, waiter *Stream) {
	r := user.room
	r.leave(waiter)
	r.miss(&user.pace)
	user.large = r.enter(user, &r.again)
	r.enter(waiter, &r.again)
}

func TestEventsFetchedAgainWaitForACallerThatVisitsStreamsInTurn(t *testing.T) {
	r, user, waiter := refetching()
	r.look()
	r.miss(&waiter.pace)
	for range 100 * maxIdle {
		r.miss(new(pace)) // the rest of the round
		r.look()
	}
	if user.place == nil {
		t.Error("the events were dropped before the caller came round to them")
	}
}

func TestAStreamThatIsPassedOverMakesRoomButWaitsLongerEachTime(t *testing.T) {
	r, user, waiter := refetching()
	kept := func() (looks int) {
		for ; user.place != nil; looks++ {
			if looks > 100*maxIdle {
				t.Fatal("a stream that nobody asks for holds up another")
			}
			r.miss(&waiter.pace)
			r.look()
		}
		refetch(user, waiter)
		return looks
	}
	for i := range 5 {
		if looks := kept(); looks < maxIdle<<i {
			t.Errorf("after %d fetches in vain, the events were kept for %d looks", i, looks)
		}
	}
	user.pace.show()
	if looks := kept(); looks != maxIdle {
		t.Errorf("events that were shown were kept for %d looks", looks)
	}
}

// dialDeadCluster returns a client whose every dial fails.
func dialDeadCluster(t *testing.T) *Client {
	dir := devnet.Dir(t.TempDir())
	if err := dir.Lay(devnet.Spec{Terms: devnet.DefaultTerms(4), Brokers: devnet.Loopback(7400, 4)}); err != nil {
		t.Fatal(err)
	}
	unplugged := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("unplugged") }
	c, err := Dial(t.Context(), dir.Profile(), WithDialer(unplugged))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.close)
	return c
}

func TestStatusNeedsNoQuorum(t *testing.T) {
	status, err := dialDeadCluster(t).Status(t.Context())
	if err != nil || status.Leader != nil || len(status.Brokers) != 4 {
		t.Fatalf("got %+v, %v", status, err)
	}
	if b := status.Brokers[3]; b.State != Unreachable || b.Problem != "unplugged" || b.Member != "bank-3" {
		t.Errorf("got %+v", b)
	}
}

func TestLeaderIsNotTakenFromLiars(t *testing.T) {
	cluster := dialDeadCluster(t).conn.Cluster()
	follows := func(leader uint32) *wire.BrokerStatus {
		return &wire.BrokerStatus{State: wire.BrokerStatus_VOTING, Leader: leader, Problem: "\x1b[2J"}
	}
	status := newStatus(health.Judge(cluster, []*wire.BrokerStatus{follows(0), follows(2), follows(2), {}}, make([]bool, 4), time.Now()))
	if *status.Leader != 2 || strings.Contains(status.Brokers[0].Problem, "\x1b") {
		t.Errorf("got %+v", status)
	}
}

func TestAnyTimesThatBrokersGiveCanBeWrittenAsJSON(t *testing.T) {
	cluster := dialDeadCluster(t).conn.Cluster()
	rapid.Check(t, func(t *rapid.T) {
		number := rapid.Int64()
		liar := &wire.BrokerStatus{
			State: wire.BrokerStatus_State(rapid.Int32Range(0, 3).Draw(t, "state")), Clock: number.Draw(t, "clock"),
			ClockAhead: number.Draw(t, "ahead"), ExecutedTime: number.Draw(t, "executed"), CertificateExpires: number.Draw(t, "expires"),
		}
		if _, err := json.Marshal(newStatus(health.Judge(cluster, []*wire.BrokerStatus{liar, liar, liar, {}}, make([]bool, 4), time.Now()))); err != nil {
			t.Fatal(err)
		}
	})
}

func TestCloseWithNoQuorumRefusesWhatWaitsAndLeaksNothing(t *testing.T) {
	before := goleak.IgnoreCurrent()
	c := dialDeadCluster(t)
	time.AfterFunc(10*time.Millisecond, c.close)
	_, err := c.conn.Describe(t.Context())
	if closeErr := c.Close(); closeErr != nil || !errors.Is(err, ErrClosed) || errors.Is(err, ErrRefused) == errors.Is(err, ErrUnknown) {
		t.Errorf("got %v; Close gave %v", err, closeErr)
	}
	if _, err := c.conn.Describe(t.Context()); !errors.Is(err, ErrRefused) || !errors.Is(err, ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
	goleak.VerifyNone(t, before)
}

func TestMissingProfileIsNamed(t *testing.T) {
	if _, err := Dial(t.Context(), "absent.toml"); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "absent.toml") {
		t.Errorf("got %v", err)
	}
}

func TestChangesThatOneBlockReinstatesMakeNoGroupThatNeverWas(t *testing.T) {
	const recovery, deletion = 27, 40
	from := func(start ...uint64) []*wire.Group { return []*wire.Group{{Name: "g", Topic: 1, Start: start}} }
	change := func(height uint64, before, after []*wire.Group) *wire.AppliedChange {
		rules := uint32(identity.FourthRules)
		return &wire.AppliedChange{Height: height, Before: &wire.Cluster{Rules: rules, Groups: before}, After: &wire.Cluster{Rules: rules, Groups: after}}
	}
	for name, test := range map[string]struct {
		changes []*wire.AppliedChange
		want    []pastLife
	}{
		"made again twice": {
			[]*wire.AppliedChange{change(recovery, from(), from(1)), change(recovery, from(1), from(2)), change(deletion, from(2), nil)},
			[]pastLife{{id: 0, deletedAt: recovery, topics: []wire.TopicID{1}}, {id: recovery, deletedAt: deletion, topics: []wire.TopicID{1}}},
		},
		"made again as it was": {
			[]*wire.AppliedChange{change(recovery, from(), nil), change(recovery, nil, from()), change(deletion, from(), nil)},
			[]pastLife{{id: 0, deletedAt: deletion, topics: []wire.TopicID{1}}},
		},
	} {
		if got := livesIn(test.changes, "g"); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}

func TestEveryOffenceHasAReasonToShow(t *testing.T) {
	for number, name := range wire.Offence_name {
		if offence := wire.Offence(number); (offences[offence] == "") != (offence == wire.Offence_OFFENCE_NONE) {
			t.Errorf("%s is shown as %q", name, offences[offence])
		}
	}
}

func TestAFailedReadBeforeAWriteHasOneOutcome(t *testing.T) {
	err := client.Unasked(fmt.Errorf("%w: %w", ErrUnknown, context.DeadlineExceeded))
	if !errors.Is(err, ErrRefused) || errors.Is(err, ErrUnknown) || strings.Contains(err.Error(), ErrUnknown.Error()) {
		t.Errorf("got %v", err)
	}
}

func TestABadClusterFileIsNotBlamedOnTheProfile(t *testing.T) {
	dir := t.TempDir()
	own, cluster := filepath.Join(dir, "own.toml"), filepath.Join(dir, "cluster.toml")
	if err := errors.Join(os.WriteFile(own, []byte("cluster = 'cluster.toml'"), 0o600), os.WriteFile(cluster, []byte("="), 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := Dial(t.Context(), own); !errors.Is(err, ErrInvalid) || !strings.HasPrefix(err.Error(), cluster+":1: ") {
		t.Errorf("got %v", err)
	}
}
