package cli

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func sshKeyFlag(cmd *cobra.Command, file *string, whose string) {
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
		if err != nil {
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
