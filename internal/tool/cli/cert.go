package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func (a *app) cert() *cobra.Command {
	return parent("cert", "Issue, list, renew and revoke a member's own certificates",
		a.certIssue(), a.certRequest(), a.certSign(), a.certList(), a.certRenew(), a.certRevoke(), a.certReadingKeys())
}

type certificateView struct {
	Name     string    `json:"name"`
	Roles    []string  `json:"roles"`
	Limits   []string  `json:"limits,omitempty"`
	Serial   string    `json:"serial"`
	Expires  time.Time `json:"expires"`
	Expiring bool      `json:"expiring"`
	FormerCA bool      `json:"former_ca,omitempty"`
	Revoked  *bool     `json:"revoked,omitempty"` // nil unless the cluster was asked
}

// printCertificates takes a nil revoked if that is not known.
func (a *app) printCertificates(f *member.Folder, revoked func(identity.Peer) bool, peers ...identity.Peer) error {
	views := make([]certificateView, len(peers))
	for i, p := range peers {
		expires := time.Unix(0, p.NotAfter).UTC()
		views[i] = certificateView{p.Name, p.Roles.Names(), p.Limits.Units(), p.Serial.String(), expires, time.Until(expires) < config.ExpiryWarning, f.FromFormerCA(p), nil}
		if revoked != nil {
			views[i].Revoked = new(revoked(p))
		}
	}
	return a.print(map[string]any{"certificates": views}, func(t *table) {
		t.row("NAME", "ROLES", "SERIAL", "EXPIRES")
		for _, v := range views {
			t.row(v.Name, slices.Concat(v.Roles, v.Limits), v.Serial, v.Expires, cmp.Or(when(v.Revoked != nil && *v.Revoked, "revoked"), when(v.Expiring, "renew it now"), when(v.FormerCA, "from the former CA")))
		}
	})
}

func validityFlag(cmd *cobra.Command, validity *time.Duration) {
	cmd.Flags().DurationVar(validity, "valid-for", member.DefaultValidity, "how long the certificate lasts")
}

func advertiseFlag(cmd *cobra.Command, address *string) {
	cmd.Flags().StringVar(address, "advertise", "", "the `HOST:PORT` at which producers reach a relay")
}

// rightsFlags adds the flags that say what a certificate's holder may do, and returns their reader.
func rightsFlags(cmd *cobra.Command) func() (identity.Peer, error) {
	roles := cmd.Flags().StringSlice("roles", nil, "relay, or any of "+(identity.Clients|identity.Archiver).String())
	limits := map[identity.Kind]*[]string{
		identity.KindTopic:    cmd.Flags().StringSlice("topics", nil, "limit it to these `TOPIC,...`, and to the groups and producer names given; a last * stands for any ending"),
		identity.KindGroup:    cmd.Flags().StringSlice("groups", nil, "the `GROUP,...` in which a limited certificate may work"),
		identity.KindProducer: cmd.Flags().StringSlice("producers", nil, "the producer `NAME,...` that a limited certificate may open"),
	}
	return func() (holder identity.Peer, err error) {
		units := *roles
		for kind, names := range limits {
			// An unset shell variable must not lift all limits.
			if flag := strings.TrimSuffix(string(kind), ":") + "s"; len(*names) == 0 && cmd.Flags().Changed(flag) {
				return holder, fmt.Errorf("--%s names nothing", flag)
			}
			for _, name := range *names {
				units = append(units, string(kind)+name)
			}
		}
		holder.Roles, holder.Limits, err = identity.ParseUnits(units)
		if holder.Roles.Has(identity.Broker) {
			err = errors.New("a member has one broker certificate, which setup init makes and cert renew renews")
		}
		return holder, err
	}
}

func (a *app) certIssue() *cobra.Command {
	var advertise string
	var validity time.Duration
	cmd := &cobra.Command{
		Use:   "issue NAME --dir FOLDER --roles ROLE,...",
		Short: "Make a key, a certificate and a profile for a client or relay",
		Long: `Write NAME.key, NAME.crt and NAME.toml in the member's folder. Their holder needs
those three files and cluster.toml, and must not be given ca.key.

A reader or worker with limits gets the reading keys of its topics alone, which this
publishes to the cluster if need be. One without limits gets the key to all of them.`,
		Example: `  tallylog cert issue outbox --dir bank-a --roles producer
  tallylog cert issue settler --dir bank-a --roles worker --topics payments --groups settlement
  tallylog cert issue relay-1 --dir bank-a --roles relay --advertise r1.a.example:7400`,
		Args: arguments(1),
	}
	validityFlag(cmd, &validity)
	rights := rightsFlags(cmd)
	advertiseFlag(cmd, &advertise)
	return a.inFolder(cmd, func(f *member.Folder, args []string) error {
		holder, err := rights()
		if err != nil {
			return err
		}
		holder.Name = args[0]
		settings, err := holderSettings(f.Identity(args[0]), holder.Roles, advertise)
		if err != nil {
			return err
		}
		peer, err := f.Issue(holder, validity, settings)
		if err != nil {
			return err
		}
		note("wrote %s", f.Path(args[0]+".toml"))
		if err := a.giveTopicKeys(cmd.Context(), f, peer); err != nil {
			return err
		}
		return a.printCertificates(f, nil, peer)
	})
}

func holderSettings(id config.IdentityFile, roles identity.Roles, advertise string) (config.HolderFile, error) {
	switch {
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
		Short:   "List the certificates in a member's folder, when they expire, and which are revoked",
		Example: "  tallylog cert list --dir bank-a",
		Args:    arguments(0),
	}
	return a.inFolder(cmd, func(f *member.Folder, _ []string) error {
		peers, foreign, err := f.Certificates()
		if err != nil {
			return err
		}
		for _, path := range foreign {
			note("%s is not from the member's CA, and is left out", path)
		}
		revoked, err := askRevocations(cmd.Context(), f, min(a.timeout, revocationsTimeout))
		if err != nil {
			note("cannot tell which are revoked: %v", err)
		}
		return a.printCertificates(f, revoked, peers...)
	})
}

func (a *app) certRenew() *cobra.Command {
	var validity time.Duration
	cmd := &cobra.Command{
		Use:   "renew CERTIFICATE --dir FOLDER",
		Short: "Replace a certificate file by a later one for the same key",
		Long: `Replace a certificate file by a later one for the same key, name, roles and limits.

A running broker, relay or client takes it up within seconds of its arrival at the
path that its settings name. It needs no restart and no vote.

A revoked key is refused. If the cluster does not answer, this goes by the folder's records.`,
		Example: "  tallylog cert renew bank-a/broker.crt --dir bank-a",
		Args:    arguments(1),
	}
	validityFlag(cmd, &validity)
	return a.inFolder(cmd, func(f *member.Folder, args []string) error {
		if err := a.heedRevocations(cmd.Context(), f); err != nil {
			return err
		}
		peer, err := f.Renew(args[0], validity)
		if err != nil {
			return err
		}
		return a.printCertificates(f, nil, peer)
	})
}

func sshKeyFlag(cmd *cobra.Command, file *string, whose string) {
	// It keeps the key off the disk. It is off, since each signature then needs a running agent. Turn it on for a
	// key in a hardware token. See journal/decisions/switches.md.
	cmd.Flags().StringVar(file, "ssh-key", "", "leave "+whose+" key to the SSH agent: the `FILE` with its public half")
}

func (a *app) certRequest() *cobra.Command {
	var dir, memberName, advertise, sshKey string
	cmd := &cobra.Command{
		Use:   "request NAME --dir FOLDER --member MEMBER",
		Short: "Make a key where it will be used, and a request for its certificate",
		Long: `Write NAME.key, NAME.toml and NAME.csr. Send only NAME.csr to whoever has the member's
CA. Put the NAME.crt that comes back in this folder, with cluster.toml.`,
		Example: `  tallylog cert request outbox --dir app --member bank-a
  tallylog cert request alice --dir keys --member bank-a --ssh-key token.pub`,
		Args: arguments(1),
	}
	requiredFlag(cmd, &dir, "dir", "the holder's own `FOLDER`")
	requiredFlag(cmd, &memberName, "member", "the `MEMBER` whose CA will sign")
	advertiseFlag(cmd, &advertise)
	sshKeyFlag(cmd, &sshKey, "the")
	cmd.RunE = a.local(func(args []string) error {
		f, roles := member.Holder(dir, memberName), identity.Clients
		if advertise != "" {
			roles = identity.Relay
		}
		settings, err := holderSettings(f.Identity(args[0]), roles, advertise)
		if err != nil {
			return err
		}
		key, err := f.Request(args[0], sshKey, settings)
		if err != nil {
			return err
		}
		note("its key is %s", key)
		return a.report("request", f.Path(member.RequestFile(args[0])))
	})
	return cmd
}

func (a *app) certSign() *cobra.Command {
	var validity time.Duration
	cmd := &cobra.Command{
		Use:   "sign REQUEST --dir FOLDER --roles ROLE,...",
		Short: "Issue a certificate for a key that was made elsewhere",
		Long: `Write NAME.crt in the member's folder, for the name and key in a request from cert request
or from another tool. The roles and limits are those that you give, whatever it asks for.

Before you hand the certificate out, compare the key that this prints with the holder's.`,
		Example: "  tallylog cert sign outbox.csr --dir bank-a --roles producer --topics payments",
		Args:    arguments(1),
	}
	validityFlag(cmd, &validity)
	rights := rightsFlags(cmd)
	return a.inFolder(cmd, func(f *member.Folder, args []string) error {
		holder, err := rights()
		if err := cmp.Or(err, a.heedRevocations(cmd.Context(), f)); err != nil {
			return err
		}
		peer, err := f.SignRequest(args[0], holder, validity)
		if err != nil {
			return err
		}
		note("wrote %s, for the key %s", f.Path(f.Identity(peer.Name).Certificate), peer.Key)
		if err := a.giveTopicKeys(cmd.Context(), f, peer); err != nil {
			return err
		}
		path, _ := f.KeysFile(peer.Name)
		if _, err := os.Stat(path); err == nil {
			note("to read private topics, its holder must add %s to the end of its key file", path)
		}
		return a.printCertificates(f, nil, peer)
	})
}
