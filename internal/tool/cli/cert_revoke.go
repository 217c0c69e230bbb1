package cli

import (
	"bytes"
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
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func (a *app) certRevoke() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "revoke CERTIFICATE|SERIAL",
		Short: "End one of your member's keys for good; it needs no vote",
		Long: `End one of your member's keys for good. It needs an admin's profile, and no vote.

Brokers drop its connections and refuse its requests, under this certificate and under
any earlier or later renewal of it.

If it could read, the member's CA then replaces the reading keys that it has, and this names
the other holders that need the new ones. Earlier events stay open to the old keys.`,
		Example: "  tallylog cert revoke bank-a/outbox.crt --profile bank-a/ops.toml",
		Args:    arguments(1),
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the member's `FOLDER`, if neither the certificate nor the profile is in it")
	cmd.RunE = a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
		holder, err := a.holderOf(args[0])
		if err != nil {
			return badInput(err)
		}
		serials := []identity.Serial{holder.Serial, holder.Key.Serial()}
		if serialPattern.MatchString(args[0]) {
			if err := sparesBroker(ctx, blocking.Of(c), holder.Serial); err != nil {
				return err
			}
			serials = append(serials[:1], a.keyBehind(blocking.Of(c), holder.Serial, dir)...)
		}
		var numbers []string
		for _, serial := range serials {
			numbers = append(numbers, serial.String())
		}
		if failure := c.Admin().Revoke(ctx, numbers...); failure != nil {
			if err := a.revokeAsCA(cmd.Context(), blocking.Of(c), args[0], dir, serials, failure); err != nil {
				return err
			}
		}
		if err := a.shutOut(cmd.Context(), blocking.Of(c), holder, args[0], dir); err != nil {
			return err
		}
		return a.report("revoked", numbers[0])
	})
	return cmd
}

// keyBehind returns the number that ends all of a certificate's key, if the member's folder shows that to be another than its own.
func (a *app) keyBehind(conn *blocking.Conn, serial identity.Serial, dir string) []identity.Serial {
	var holder identity.Peer
	f, err := a.folderFor(conn, "", dir)
	if err == nil {
		holder, err = f.Holder(serial)
	}
	if err != nil || holder.Name == "" {
		note("if another tool made that number, other certificates of its key stay valid until you revoke its file")
	} else if whole := holder.Key.Serial(); !bytes.Equal(whole.Lineage(), serial.Lineage()) {
		return []identity.Serial{whole}
	}
	return nil
}

var serialPattern = regexp.MustCompile(`^[0-9a-fA-F]{32}$`)

// holderOf reads a certificate, or just a number. It refuses another member's
// certificate, whose numbers would revoke nothing.
func (a *app) holderOf(arg string) (peer identity.Peer, err error) {
	if serialPattern.MatchString(arg) {
		_, err = hex.Decode(peer.Serial[:], []byte(arg))
		return peer, err
	}
	der, derErr := config.ReadCertificate(arg)
	profile, err := config.LoadProfile(a.profilePath())
	if err := cmp.Or(derErr, err); err != nil {
		return peer, err
	}
	peer, err = profile.Cluster.Authenticate(profile.Credential.Member, der)
	if err == nil && peer.Roles.Has(identity.Broker) {
		err = identity.ErrBrokersKey
	}
	return peer, err
}

// sparesBroker asks the member's broker for its certificate, and refuses a serial number that would end it.
func sparesBroker(ctx context.Context, conn *blocking.Conn, serial identity.Serial) error {
	broker, err := conn.Greet(ctx, channel.Request, transport.BrokerOf(conn.Cluster(), conn.Core.Credential.Member))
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

// dialAsMember uses the broker's certificate, which takes no signature of the CA. A participant has none.
func dialAsMember(ctx context.Context, f *member.Folder) (_ *blocking.Conn, hangUp func(), _ error) {
	if f.Card.Participant() {
		c, err := dialBriefly(ctx, f.BriefAdmin)
		if err != nil {
			return nil, nil, err
		}
		return blocking.Of(c), func() { _ = c.Close() }, nil
	}
	broker, err := config.LoadBroker(f.Path(member.BrokerFile))
	if err != nil {
		return nil, nil, err
	}
	conn := blocking.Dial(ctx, loop.New(), &config.Profile{Identity: broker.Identity}, nil, nil, false)
	return conn, conn.Close, nil
}

func askRevocations(ctx context.Context, f *member.Folder, timeout time.Duration) (func(identity.Peer) bool, error) {
	conn, hangUp, err := dialAsMember(ctx, f)
	if err != nil {
		return nil, err
	}
	defer hangUp()
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := conn.Describe(asking); err != nil {
		return nil, cmp.Or(ctx.Err(), errors.New("the cluster did not answer"))
	}
	return func(p identity.Peer) bool {
		p.Member = conn.Core.Credential.Member
		return conn.Cluster().KeyRevoked(p)
	}, nil
}

// heedRevocations has the folder certify no revoked key. Its own records count too, since a recovery may have lost a revocation.
func (a *app) heedRevocations(ctx context.Context, f *member.Folder) error {
	known, err := f.KnownRevoked()
	f.Revoked = func(p identity.Peer) bool {
		if known(p) {
			return true
		}
		listed, unasked := askRevocations(ctx, f, min(a.timeout, revocationsTimeout))
		if unasked != nil {
			note("cannot ask whether %s has been revoked from another folder, in which case no broker takes this certificate: %v", p.Name, unasked)
		}
		return unasked == nil && listed(p)
	}
	return err
}
