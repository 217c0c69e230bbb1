package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/tool/member"
)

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
