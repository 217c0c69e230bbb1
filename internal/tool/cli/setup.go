package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/member"
)

func (a *app) setup() *cobra.Command {
	cmd := parent("setup", "Found a cluster among members that keep their own secrets",
		a.setupInit(), a.setupAssemble(), a.setupSign(), a.setupFinish(), a.setupJoin(), a.setupStore(), a.setupReadingKey(), a.setupNewCA())
	cmd.Example = `  tallylog setup init --dir bank-a --name bank-a --address a.example:7400
  tallylog setup assemble terms.toml cards/*.toml --out draft.toml
  tallylog setup sign draft.toml --dir bank-a
  tallylog setup finish draft.toml signatures/*.toml --dir bank-a`
	return cmd
}

func folderFlag(cmd *cobra.Command, dir *string) {
	requiredFlag(cmd, dir, "dir", "the member's own `FOLDER`, which holds its secrets")
}

// inFolder completes a command that acts with a member's CA.
func (a *app) inFolder(cmd *cobra.Command, do func(*member.Folder, []string) error) *cobra.Command {
	var dir string
	folderFlag(cmd, &dir)
	cmd.RunE = a.local(func(args []string) error {
		f, err := member.Open(dir)
		if err != nil {
			return err
		}
		return do(f, args)
	})
	return cmd
}

func (a *app) setupInit() *cobra.Command {
	var dir, name, address, sshKey string
	var stores []string
	var fingerprint []byte
	var noBroker bool
	cmd := &cobra.Command{
		Use:     "init --dir FOLDER --name NAME --address HOST:PORT",
		Short:   "Make a member's keys, and the public card to send to the others",
		Example: "  tallylog setup init --dir bank-a --name bank-a --address a.example:7400",
		Args:    arguments(0),
		RunE: a.local(func([]string) error {
			var founded []proof.Hash
			if len(fingerprint) == proof.Size {
				founded = append(founded, proof.Hash(fingerprint))
			} else if fingerprint != nil {
				return fmt.Errorf("a fingerprint has %d hexadecimal digits", 2*proof.Size)
			}
			switch {
			case noBroker && (founded == nil || address != "" || stores != nil):
				return errors.New("--no-broker needs --fingerprint, and takes neither --address nor --stores")
			case !noBroker && address == "":
				return errors.New(`required flag(s) "address" not set: give it as HOST:PORT, or --no-broker for a participant`)
			}
			f, err := member.Create(dir, config.Card{Name: name, Address: address, Stores: stores}, sshKey, founded...)
			if err != nil {
				return err
			}
			return a.report("card", f.Path(member.CardFile))
		}),
	}
	folderFlag(cmd, &dir)
	requiredFlag(cmd, &name, "name", "the member's `NAME`")
	cmd.Flags().StringVar(&address, "address", "", "the `HOST:PORT` at which others reach its broker")
	// It lets an organisation take part with no server. It is off, since a founder must vote. Turn it on for a
	// member that only runs programs. See journal/decisions/participants.md.
	cmd.Flags().BoolVar(&noBroker, "no-broker", false, "make a participant, which has no broker, address or vote")
	sshKeyFlag(cmd, &sshKey, "the CA's")
	cmd.Flags().BytesHexVar(&fingerprint, "fingerprint", nil, "the cluster's fingerprint in `HEX`, if it is already founded")
	// Stores take the events off the broker's link and disk. They are off, since each needs a machine. Turn them on
	// above about 100,000 events of 1 KB a second. See journal/decisions/stores.md.
	cmd.Flags().StringSliceVar(&stores, "stores", nil, "the `HOST:PORT,...` of its stores, if it starts with any")
	return cmd
}

func (a *app) setupAssemble() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:     "assemble TERMS CARD... --out DRAFT",
		Short:   "Join the agreed terms and all cards into a draft, with a fingerprint of its own",
		Example: "  tallylog setup assemble terms.toml cards/*.toml --out draft.toml",
		Args:    cobra.MinimumNArgs(2),
		RunE: a.local(func(args []string) error {
			var terms config.Terms
			cards, err := readAll[config.Card](args[1:])
			if err := cmp.Or(config.Read(args[0], &terms), err); err != nil {
				return err
			}
			slices.SortFunc(cards, func(a, b config.Card) int { return cmp.Compare(a.Name, b.Name) })
			file, cluster, err := config.NewClusterFile(terms, cards)
			if err != nil {
				return err
			}
			if err := config.Create(out, config.Encode(file), config.Public); err != nil {
				return err
			}
			return a.printStep(cluster, "draft", out)
		}),
	}
	requiredFlag(cmd, &out, "out", "the `DRAFT` file to write")
	return cmd
}

func (a *app) setupSign() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sign DRAFT --dir FOLDER",
		Short:   "Sign a draft's fingerprint, once you have read the draft",
		Example: "  tallylog setup sign draft.toml --dir bank-a",
		Args:    arguments(1),
	}
	return a.inFolder(cmd, func(f *member.Folder, args []string) error {
		file, err := readDraft(args[0])
		if err != nil {
			return err
		}
		cluster, err := file.Draft()
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		if cluster.Rules() < identity.NewestRules {
			return fmt.Errorf("%s would found the cluster under version %d of the rules, which has known faults: ask for a draft from this release's setup assemble", args[0], cluster.Rules())
		}
		signature, err := f.Sign(cluster)
		if err != nil {
			return err
		}
		if err := config.Replace(f.Path(member.SignatureFile), config.Encode(signature), config.Public); err != nil {
			return err
		}
		return a.printStep(cluster, "signature", f.Path(member.SignatureFile))
	})
}

func (a *app) setupFinish() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "finish DRAFT SIGNATURE... --dir FOLDER",
		Short: "Check all signatures, and make the cluster file and the broker's data folder",
		Long: `Check all members' signatures, and make the cluster file and the broker's data folder.

It runs once, on the broker's machine, and needs no CA key. After a lost disk, just
start the broker on an empty data folder: it rejoins by itself.`,
		Example: "  tallylog setup finish draft.toml signatures/*.toml --dir bank-a",
		Args:    cobra.MinimumNArgs(2),
	}
	folderFlag(cmd, &dir)
	cmd.RunE = a.local(func(args []string) error {
		file, err := readDraft(args[0])
		if err != nil {
			return err
		}
		signatures, err := readAll[config.Signature](args[1:])
		if err != nil {
			return err
		}
		file.Signatures = signatures
		cluster, err := found(dir, &file)
		if err != nil {
			return err
		}
		return a.printStep(cluster, "cluster", filepath.Join(dir, member.ClusterFile))
	})
	return cmd
}

func readDraft(path string) (file config.ClusterFile, err error) {
	if err := config.Read(path, &file); err != nil {
		return file, err
	}
	if err := file.CheckDraft(); err != nil {
		return file, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// found installs a signed cluster file, and makes the broker's vote log. It refuses a folder that has the file.
func found(dir string, file *config.ClusterFile) (*identity.Cluster, error) {
	slices.SortFunc(file.Signatures, func(a, b config.Signature) int { return cmp.Compare(a.Member, b.Member) })
	cluster, err := file.Sealed()
	if err != nil {
		return nil, err
	}
	return cluster, install(dir, file, func(*config.Broker) error { return createData(dir) })
}

// install writes a folder's cluster file, and takes it away again unless the data folder can be made.
func install(dir string, file *config.ClusterFile, makeData func(*config.Broker) error) error {
	path := filepath.Join(dir, member.ClusterFile)
	if err := config.Create(path, config.Encode(file), config.Public); errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%w. If this step was run before, even in part, just start the broker", err)
	} else if err != nil {
		return err
	}
	cfg, err := config.LoadBroker(filepath.Join(dir, member.BrokerFile))
	if err == nil {
		err = makeData(cfg)
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func createData(dir string) error {
	cfg, err := config.LoadBroker(filepath.Join(dir, member.BrokerFile))
	if err != nil {
		return err
	}
	return server.FoundData(cfg, func() (bool, error) { return member.SpendOrigin(dir, cfg.Cluster.ID) })
}

func readAll[T any](paths []string) ([]T, error) {
	files := make([]T, len(paths))
	for i, path := range paths {
		if err := config.Read(path, &files[i]); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func (a *app) printStep(c *identity.Cluster, what, path string) error {
	return a.print(map[string]string{"fingerprint": c.ID.String(), what: path}, func(t *table) {
		t.row("fingerprint", c.ID)
		t.row(what, path)
	})
}

func (a *app) setupStore() *cobra.Command {
	var broker, address, out string
	cmd := &cobra.Command{
		Use:   "store --config FILE --address HOST:PORT --out FOLDER",
		Short: "Make the folder for one of a broker's stores",
		Long: `Make the folder for one of a broker's stores, to be taken to the store's machine.

It gets the store's settings, and copies of the cluster file and of the broker's certificate
and key, so guard it as you do the broker. This needs no CA key. The store gets traffic
once the cluster lists its address, from "setup init --stores" or "member stores".`,
		Example: "  tallylog setup store --config bank-a/broker.toml --address s0.a.example:7400 --out store-0",
		Args:    arguments(0),
		RunE: a.local(func([]string) error {
			settings, err := member.ExportStore(broker, address, out)
			if err != nil {
				return err
			}
			return a.report("settings", settings)
		}),
	}
	requiredFlag(cmd, &broker, "config", "the broker's settings `FILE`")
	requiredFlag(cmd, &address, "address", "the `HOST:PORT` at which others reach the store")
	requiredFlag(cmd, &out, "out", "the `FOLDER` to make")
	return cmd
}
