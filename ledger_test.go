package tallylog_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/tallytest"
)

// hookedConn calls beforeQuery ahead of a TLS hello that names the channel of queries.
type hookedConn struct {
	net.Conn
	beforeQuery func()
}

func (c hookedConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(channel.Query.Name)) {
		c.beforeQuery()
	}
	return c.Conn.Write(b)
}

func TestTheLedgerStartsAtWhatIsKeptThoughRetentionMovesMeanwhile(t *testing.T) {
	settings := tallylog.Settings{RetentionAge: tallylog.Duration{Duration: time.Second}}
	cluster := tallytest.New(t, tallytest.Config{Members: 4, Lanes: 2, Settings: settings})
	asking, trimmed := make(chan struct{}), make(chan struct{})
	ask := sync.OnceFunc(func() { close(asking) })
	late, err := tallylog.Dial(t.Context(), cluster.Profile(1), tallylog.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return hookedConn{conn, func() { ask(); <-trimmed }}, err
	}))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = late.Close() }()
	result := make(chan error, 1)
	go func() {
		_, err := collect(late.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
		result <- err
	}()

	<-asking
	c := cluster.Client(0)
	appendPayments(t, c, 2, 0, 3)
	settle(t, c, 3)
	for lanes := []tallylog.LaneRange{{}}; lanes[0].Start == 0; time.Sleep(50 * time.Millisecond) {
		if lanes, err = c.DescribeTopic(t.Context(), tallytest.Topic); err != nil {
			t.Fatal(err)
		}
	}
	close(trimmed)

	if err := <-result; err != nil {
		t.Errorf("from the oldest kept entry: %v", err)
	}
	if _, err := collect(c.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, FromHeight: 1})); !errors.Is(err, tallylog.ErrTrimmed) {
		t.Errorf("from a height that is gone: %v", err)
	}
}
