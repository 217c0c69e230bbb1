package cli

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/member"
)

func (a *app) cert() *cobra.Command {
	return parent("cert", "Issue, list, renew and revoke a member's own certificates",
		a.certIssue(), a.certList(), a.certRenew(), a.certRevoke())
}

type certificateView struct {
	Name     string    `json:"name"`
	Roles    []string  `json:"roles"`
	Serial   string    `json:"serial"`
	Expires  time.Time `json:"expires"`
	Expiring bool      `json:"expiring"`
}

func (a *app) printCertificates(peers ...identity.Peer) error {
	views := make([]certificateView, len(peers))
	for i, p := range peers {
		expires := time.Unix(0, p.NotAfter).UTC()
		views[i] = certificateView{p.Name, p.Roles.Names(), p.Serial.String(), expires, time.Until(expires) < config.ExpiryWarning}
	}
	return a.print(map[string]any{"certificates": views}, func(t *table) {
		t.row("NAME", "ROLES", "SERIAL", "EXPIRES")
		for _, v := range views {
			t.row(v.Name, v.Roles, v.Serial, v.Expires, when(v.Expiring, "renew it now"))
		}
	})
}

func validityFlag(cmd *cobra.Command, validity *time.Duration) {
	cmd.Flags().DurationVar(validity, "valid-for", member.DefaultValidity, "how long the certificate lasts")
}

func (a *app) certIssue() *cobra.Command {
	var advertise string
	var roleNames []string
	var validity time.Duration
	cmd := &cobra.Command{
		Use:   "issue NAME --dir FOLDER --roles ROLE,...",
		Short: "Make a key, a certificate and a profile for a client or relay",
		Long: `Write NAME.key, NAME.crt and NAME.toml in the member's folder. Their holder needs
those three files and cluster.toml, and must not be given ca.key.`,
		Example: `  tallylog cert issue outbox --dir bank-a --roles producer
  tallylog cert issue relay-1 --dir bank-a --roles relay --advertise r1.a.example:7400`,
		Args: arguments(1),
	}
	validityFlag(cmd, &validity)
	cmd.Flags().StringSliceVar(&roleNames, "roles", nil, "relay, or any of "+identity.Clients.String())
	cmd.Flags().StringVar(&advertise, "advertise", "", "the `HOST:PORT` at which producers reach a relay")
	return a.inFolder(cmd, func(f *member.Folder, args []string) error {
		roles, err := identity.ParseRoles(roleNames)
		if err != nil {
			return err
		}
		settings, err := holderSettings(f.Identity(args[0]), roles, advertise)
		if err != nil {
			return err
		}
		peer, err := f.Issue(args[0], roles, validity, settings)
		if err != nil {
			return err
		}
		note("wrote %s", f.Path(args[0]+".toml"))
		return a.printCertificates(peer)
	})
}

func holderSettings(id config.IdentityFile, roles identity.Roles, advertise string) (config.HolderFile, error) {
	switch {
	case roles.Has(identity.Broker):
		return nil, errors.New("a member has one broker certificate, which setup init makes and cert renew renews")
	case roles == identity.Relay && advertise != "":
		return config.RelayFile{IdentityFile: id, Advertise: advertise}, identity.CheckAddress(advertise)
	case roles.Has(identity.Relay) || advertise != "":
		return nil, errors.New("a relay needs --advertise and no other role, and only a relay takes --advertise")
	}
	return config.ProfileFile{IdentityFile: id}, nil
}

func (a *app) certList() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list --dir FOLDER",
		Short:   "List the certificates in a member's folder, and when they expire",
		Example: "  tallylog cert list --dir bank-a",
		Args:    arguments(0),
	}
	return a.inFolder(cmd, func(f *member.Folder, _ []string) error {
		peers, err := f.Certificates()
		if err != nil {
			return err
		}
		return a.printCertificates(peers...)
	})
}

func (a *app) certRenew() *cobra.Command {
	var validity time.Duration
	cmd := &cobra.Command{
		Use:   "renew CERTIFICATE --dir FOLDER",
		Short: "Replace a certificate file by a later one for the same key",
		Long: `Replace a certificate file by a later one for the same key, name and roles.

A running broker, relay or client takes it up within seconds of its arrival at the
path that its settings name. It needs no restart and no vote.`,
		Example: "  tallylog cert renew bank-a/broker.crt --dir bank-a",
		Args:    arguments(1),
	}
	validityFlag(cmd, &validity)
	return a.inFolder(cmd, func(f *member.Folder, args []string) error {
		peer, err := f.Renew(args[0], validity)
		if err != nil {
			return err
		}
		return a.printCertificates(peer)
	})
}

func (a *app) certRevoke() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke CERTIFICATE|SERIAL",
		Short: "End one of your member's certificates for good; it needs no vote",
		Long: `End one of your member's certificates for good. It needs an admin's profile, and no vote.

Brokers drop its connections and refuse its requests. Each renewal has a serial number
of its own, so revoke every one that has not expired.`,
		Example: "  tallylog cert revoke bank-a/outbox.crt --profile bank-a/ops.toml",
		Args:    arguments(1),
		RunE: a.timed(func(ctx context.Context, c *tallylog.Client, args []string) error {
			serial, err := a.serialOf(args[0])
			if err != nil {
				return badInput(err)
			}
			if err := c.Admin().Revoke(ctx, serial); err != nil {
				return err
			}
			return a.report("revoked", serial)
		}),
	}
}

// serialOf refuses another member's certificate, whose number would revoke nothing.
func (a *app) serialOf(arg string) (string, error) {
	if serialPattern.MatchString(arg) {
		return arg, nil
	}
	der, derErr := config.ReadCertificate(arg)
	profile, err := config.LoadProfile(a.profilePath())
	if err := cmp.Or(derErr, err); err != nil {
		return "", err
	}
	peer, err := profile.Cluster.Authenticate(profile.Credential.Member, der)
	if err == nil && peer.Roles.Has(identity.Broker) {
		err = errors.New("brokers' votes count by the key in the configuration: end that with member replace")
	}
	return peer.Serial.String(), err
}

var serialPattern = regexp.MustCompile(`^[0-9a-fA-F]{32}$`)
