package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func (a *app) setupNewCA() *cobra.Command {
	var sshKey string
	cmd := &cobra.Command{
		Use:   "new-ca --dir FOLDER",
		Short: "Make a member a new CA, to change to with an overlap",
		Long: `Make a new CA, and put it on the member's card. Then propose the card with member change-ca.

The old key becomes ca.key.former, and goes on signing until the folder has a cluster.toml
from cluster export in which the new CA is in force.`,
		Example: "  tallylog setup new-ca --dir bank-a",
		Args:    arguments(0),
	}
	sshKeyFlag(cmd, &sshKey, "the CA's")
	return a.inFolder(cmd, func(f *member.Folder, _ []string) error {
		if err := f.NewCA(sshKey); err != nil {
			return err
		}
		return a.report("card", f.Path(member.CardFile))
	})
}

func (a *app) memberChangeCA() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "change-ca CARD", Short: "Propose a member's new CA, while its old one stays good",
		Long: `Propose the CA on a member's card, which it has made with setup new-ca.

Certificates of both CAs then work until member retire-ca, and nothing need stop. If the old
CA's key may be in wrong hands, use member replace instead. Approvers must compare the
proposal with a card that they got from that member itself.`,
		Example: "  tallylog member change-ca bank-6-card.toml",
		Args:    arguments(1),
	}, byCard(tallylog.ChangeCA))
}

// byCard is a drafter for a command whose argument is a card.
func byCard(change func(tallylog.Card) tallylog.Change) drafter {
	return func(_ context.Context, _ *tallylog.Client, args []string) (tallylog.Change, error) {
		var card tallylog.Card
		err := config.Read(args[0], &card)
		return change(card), badInput(err)
	}
}

func (a *app) memberRetireCA() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "retire-ca MEMBER", Short: "Propose to end the certificates of a member's former CA",
		Long: `Propose to end the certificates of a member's former CA.

First renew all that the member still uses: cert list marks those that are left. The command
refuses unless the member's broker says that its own certificate is not one of them.`,
		Example: "  tallylog member retire-ca bank-6",
		Args:    arguments(1), ValidArgsFunction: members.complete(a),
	}, func(ctx context.Context, c *tallylog.Client, args []string) (tallylog.Change, error) {
		status, err := c.Status(ctx)
		for _, b := range status.Brokers {
			switch {
			case b.Member != args[0]:
			case b.State == tallylog.Unreachable:
				err = badInput(fmt.Errorf("the broker of %s does not answer, and could be shut out: start it with a renewed certificate first", b.Member))
			case b.FormerCA:
				err = badInput(fmt.Errorf("the broker of %s would be shut out: give it the exported cluster file, and renew its certificate", b.Member))
			}
		}
		return tallylog.RetireCA(args[0]), err
	})
}
