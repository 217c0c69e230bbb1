package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func (a *app) certRevoke() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke CERTIFICATE|SERIAL",
		Short: "End one of your member's keys for good; it needs no vote",
		Long: `End one of your member's keys for good. It needs an admin's profile, and no vote.

Brokers drop its connections and refuse its requests, under this certificate and under
any earlier or later renewal of it.`,
		Example: "  tallylog cert revoke bank-a/outbox.crt --profile bank-a/ops.toml",
		Args:    arguments(1),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
			serials, err := a.serialsOf(args[0])
			if err != nil {
				return badInput(err)
			}
			if serialPattern.MatchString(args[0]) {
				if err := sparesBroker(ctx, blocking.Of(c), args[0]); err != nil {
					return err
				}
			}
			if err := c.Admin().Revoke(ctx, serials...); err != nil {
				return err
			}
			return a.report("revoked", serials[0])
		}),
	}
}

var serialPattern = regexp.MustCompile(`^[0-9a-fA-F]{32}$`)

// serialsOf returns a certificate's number and its key's. It refuses another member's
// certificate, whose numbers would revoke nothing.
func (a *app) serialsOf(arg string) ([]string, error) {
	if serialPattern.MatchString(arg) {
		return []string{arg}, nil
	}
	der, derErr := config.ReadCertificate(arg)
	profile, err := config.LoadProfile(a.profilePath())
	if err := cmp.Or(derErr, err); err != nil {
		return nil, err
	}
	peer, err := profile.Cluster.Authenticate(profile.Credential.Member, der)
	if err == nil && peer.Roles.Has(identity.Broker) {
		err = identity.ErrBrokersKey
	}
	return []string{peer.Serial.String(), peer.Key.Serial().String()}, err
}

// sparesBroker asks the member's broker for its certificate, and refuses a serial number that would end it.
func sparesBroker(ctx context.Context, conn *blocking.Conn, number string) error {
	var serial identity.Serial
	if _, err := hex.Decode(serial[:], []byte(number)); err != nil {
		return err
	}
	broker, err := blocking.Await(ctx, conn, func(done func(identity.Peer, error)) func() {
		conn.Network.Dial(conn.Loop, channel.Request, transport.BrokerOf(conn.Cluster(), conn.Core.Credential.Member), func(c transport.Conn) transport.Handler {
			c.Close()
			done(c.Peer(), nil)
			return transport.Handler{}
		}, func(err error) { done(identity.Peer{}, err) })
		return func() {}
	})
	if err == nil {
		if serial.Ends(broker) {
			return badInput(identity.ErrBrokersKey)
		}
		return nil
	}
	// From the fourth rules no revocation ends a broker, so one that is down need not hold this up.
	if _, err := conn.Describe(ctx); err != nil || conn.Cluster().Rules() >= identity.FourthRules {
		return client.Unasked(err)
	}
	return badInput(fmt.Errorf("the member's broker does not answer, so this number could be its own: give the certificate's file instead: %w", err))
}

// revocationsTimeout is short, because the rest of a list needs no cluster.
const revocationsTimeout = 3 * time.Second

// askRevocations calls the cluster under the one certificate that every member's folder has.
func askRevocations(ctx context.Context, f *member.Folder, timeout time.Duration) (func(identity.Peer) bool, error) {
	broker, err := config.LoadBroker(f.Path(member.BrokerFile))
	if err != nil {
		return nil, err
	}
	l, trust := loop.New(), identity.NewTrust(broker.Cluster)
	network := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: broker.Credential.Current})
	defer network.Close()
	defer l.Stop()
	answered := make(chan error, 1)
	l.Post(func() {
		core := client.New(client.Config{Loop: l, Network: network, Trust: trust, Credential: broker.Credential})
		core.Describe(timeout, func(_ *wire.ClusterInfo, err error) { answered <- err })
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-answered:
		if err != nil {
			return nil, errors.New("the cluster did not answer")
		}
	}
	return func(p identity.Peer) bool {
		p.Member = broker.Credential.Member
		return trust.Cluster().KeyRevoked(p)
	}, nil
}
