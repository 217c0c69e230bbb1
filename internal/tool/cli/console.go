package cli

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/host/web"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/console"
)

// visitorTimeout bounds how long a slow or idle visitor may hold a connection.
const visitorTimeout = 30 * time.Second

const maxVisitors = 256

func (a *app) console() *cobra.Command {
	var address string
	var hosts []string
	var anyUser bool
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve a read-only web page of brokers, rates, lanes, moves and lies",
		Long: `Serve a read-only web page of brokers, rates, lanes, moves and lies, until interrupted.

The page shows no event's key or value. It has no login, so it listens only on loopback, and answers
only your own user. To see it from another machine, forward its port with ssh, or put it
behind a proxy on this machine that checks who asks.`,
		Example: "  tallylog console\n  tallylog console --listen :8080 --any-user --host console.bank-a.example",
		Args:    arguments(0),
		RunE: a.connected(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			listener, err := listenLocally(address)
			if err != nil {
				return badInputf("--listen: %w", err)
			}
			url := "http://" + listener.Addr().String() + "/"
			if err := a.ready(url, url); err != nil {
				return err
			}
			return blocking.UntilOutdated(ctx, blocking.Of(c), func(ctx context.Context) error { return serveConsole(ctx, console.New(c), listener, hosts, anyUser) })
		}),
	}
	cmd.Flags().StringVar(&address, "listen", "127.0.0.1:7390", "the `HOST:PORT` to serve on, which must be on loopback")
	cmd.Flags().StringSliceVar(&hosts, "host", nil, "a host `NAME` by which visitors reach it, besides localhost and IP addresses")
	// It admits a proxy under another account (gain not measured). It is off, since the page has no login.
	// Turn it on behind a proxy that checks who asks, on a machine whose other users may see the page. See
	// "Text that members chose" in journal/decisions/monitoring.md.
	cmd.Flags().BoolVar(&anyUser, "any-user", false, "answer every user of the machine, such as a proxy's")
	return cmd
}

// listenLocally reads a missing host as loopback, where Go would take every interface.
func listenLocally(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	at, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	if err != nil {
		return nil, err
	}
	if !at.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is not on loopback, and the page has no login: forward its port with ssh, or give --any-user behind a proxy on this machine that checks who asks", host)
	}
	return net.Listen("tcp", at.String())
}

func serveConsole(ctx context.Context, c *console.Console, listener net.Listener, hosts []string, anyUser bool) error {
	server := web.NewServer(c.Handler(hosts...), visitorTimeout, maxVisitors)
	if !anyUser {
		console.AdmitOwnUser(server)
	}
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error { return ignore(server.Serve(listener), http.ErrServerClosed) })
	running.Go(func() error {
		c.Watch(ctx)
		return server.Close()
	})
	return running.Wait()
}
