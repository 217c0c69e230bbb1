package load

import (
	"bytes"
	"context"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/lab/wan"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/tallytest"
)

// feedless is a connection on which no events can be asked for.
type feedless struct{ net.Conn }

func (c feedless) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(delivery.Channel.Name)) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

func TestABacklogThatNoClientCanReadIsJudgedByOneHonestMembersCopy(t *testing.T) {
	for name, honestIsUp := range map[string]bool{"it is up": true, "only liars are": false} {
		madeup.Run(t, name, func(t *testing.T) {
			cluster, sockets := madeup.Cluster(t, tallytest.Config{Lanes: 4}), madeup.Sockets(t)
			if !honestIsUp {
				if err := cluster.StopBroker(3); err != nil {
					t.Fatal(err)
				}
			}
			r := playWith(t, func(cfg *Config) {
				cfg.Share, cfg.Peer, cfg.Network = Share{Producers: Part{Of: 1}, Reads: Part{Of: 1}}, nil, &wan.Network{Now: cfg.Clock.Now}
				cfg.Scenario.Liars = []scenario.Liar{{Broker: 0}, {Broker: 1}, {Broker: 2}}
				cfg.Dir, cfg.sockets = devnet.Dir(filepath.Dir(cluster.AdminProfile())), sockets.DialContext
				cfg.overrides = []tallylog.Option{tallylog.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := sockets.DialContext(ctx, network, address)
					return feedless{conn}, err
				})}
			}, never, unchanged, "setup=5s", "cluster.brokers=4", "cluster.lanes=4", "load.producers=1", "groups.0.name="+tallytest.Group)
			told := slices.ContainsFunc(r.Problems, func(p string) bool { return strings.Contains(p, errOnlyAlone.Error()) })
			judged := len(r.NotJudged) == 0 && r.Late > 0 && r.Matched == r.Late
			if r.Violations != 0 || judged != honestIsUp || told != honestIsUp || len(r.NotJudged) > 0 == honestIsUp {
				t.Errorf("%d violations, %d late, %d matched, not judged: %v, problems: %q", r.Violations, r.Late, r.Matched, r.NotJudged, r.Problems)
			}
		})
	}
}
