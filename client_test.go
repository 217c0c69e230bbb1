package tallylog

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/health"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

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
