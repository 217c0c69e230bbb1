package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func (a *app) setupReadingKey() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reading-key --dir FOLDER",
		Short: "Make a member a new key for reading private topics",
		Long: `Make a new reading key, and put its public half on the member's card.

It is added to reading.key. Each reader and worker in the folder that the cluster does not
list as revoked gets it too or, if it has limits, its topics' next keys. Hand their files
out, and then put the key in force with cert reading-keys. A member's first key takes a
vote, with member reading-keys. Older keys stay, since they open older events.`,
		Example: "  tallylog setup reading-key --dir bank-a",
		Args:    arguments(0),
	}
	return a.inFolder(cmd, func(f *member.Folder, _ []string) error {
		revoked, unasked := askRevocations(cmd.Context(), f, min(a.timeout, revocationsTimeout))
		if unasked != nil {
			note("cannot ask which certificates are revoked, so all without limits get the key, but for those that were revoked from this folder: %v", unasked)
			var err error
			if revoked, err = f.KnownRevoked(); err != nil {
				return err
			}
		}
		updated, err := f.NewReadingKey(revoked)
		if err != nil {
			return err
		}
		if unasked == nil {
			done, err := a.settleKeys(cmd.Context(), f, member.Purpose{Adopt: true}, a.timeout, false)
			if err != nil {
				return err
			}
			for _, holder := range done.Holders {
				if path, _ := f.KeysFile(holder.Name); !slices.Contains(updated, path) {
					updated = append(updated, path)
				}
			}
		}
		for _, path := range updated {
			note("updated %s", path)
		}
		return a.report("card", f.Path(member.CardFile))
	})
}

func noneRevoked(identity.Peer) bool { return false }

func (a *app) memberReadingKeys() *cobra.Command {
	return a.proposing(&cobra.Command{
		Use: "reading-keys CARD...", Short: "Propose the reading keys on some members' cards",
		Long: `Propose the reading keys on some members' cards, which each has made with setup reading-key.

Writes to a private topic wait until each of its readers has one. Once a member's key is
replaced, later events are closed to the old one. Approvers must compare each key with a card
that they got from that member itself.`,
		Example: "  tallylog member reading-keys cards/*.toml",
		Args:    cobra.MinimumNArgs(1),
	}, func(ctx context.Context, c *tallylog.Client, args []string) (tallylog.Change, error) {
		cards := make([]tallylog.Card, len(args))
		for i, path := range args {
			if err := config.Read(path, &cards[i]); err != nil {
				return tallylog.Change{}, badInput(err)
			}
			if err := a.publishFirst(ctx, blocking.Of(c), cards[i], filepath.Dir(path)); err != nil {
				return tallylog.Change{}, err
			}
		}
		return tallylog.SetReadingKeys(cards...), nil
	})
}

// publishFirst is for a member that has topic keys. A vote for another reading key would drop them,
// and its limited holders could never open what was sent until it published others.
func (a *app) publishFirst(ctx context.Context, conn *blocking.Conn, card tallylog.Card, dir string) error {
	if _, err := conn.Describe(ctx); err != nil {
		return unwritten(err)
	}
	id, ok := conn.Cluster().MemberNamed(card.Name)
	if m := conn.Cluster().Member(id); !ok || len(m.TopicKeys) == 0 || slices.Equal(m.ReadingKey, card.ReadingKey) || slices.Equal(identity.KeyInForce(m, "").Public, card.ReadingKey) {
		return nil
	}
	f, err := folderOf(conn.Cluster(), id, dir)
	if err != nil {
		return badInputf("%s has topic keys, so it puts a new key in force by itself, with tallylog cert reading-keys", card.Name)
	}
	done, err := a.settleKeys(ctx, f, member.Purpose{Adopt: true}, a.timeout, true)
	done.noteHolders(f)
	return err
}

// noteRestricted says what an upgrade to the third rules does to the topics that they make private.
func noteRestricted(cluster *tallylog.ClusterInfo) {
	for _, t := range cluster.Topics {
		if len(t.Readers) < len(cluster.Members) {
			note("topic %s becomes private, and writes to it will wait for its readers' keys: have their cards ready for tallylog member reading-keys", t.Name)
		}
	}
}

// giveDevReadingKeys is for a development cluster that an older release made.
func giveDevReadingKeys(ctx context.Context, c *tallylog.Client, dir devnet.Dir) error {
	cluster, err := c.DescribeCluster(ctx)
	if err != nil {
		return err
	}
	var cards []tallylog.Card
	for _, m := range slices.DeleteFunc(cluster.Members, func(m tallylog.MemberInfo) bool { return m.Standing == "left" || len(m.ReadingKey) > 0 }) {
		f, err := member.Open(dir.Member(m.ID))
		if err == nil {
			_, err = f.NewReadingKey(noneRevoked)
		}
		if err != nil {
			return fmt.Errorf("a reading key for %s: %w", m.Name, err)
		}
		cards = append(cards, tallylog.Card(f.Card))
	}
	if cards != nil {
		_, err = c.Admin().Propose(ctx, "by tallylog dev", tallylog.SetReadingKeys(cards...))
	}
	return err
}
