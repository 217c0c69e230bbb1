package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/store"
)

type versionView struct {
	Version       string `json:"version"`
	Go            string `json:"go"`
	Platform      string `json:"platform"`
	Wire          string `json:"wire_format"`
	DiskFormat    int    `json:"disk_format"`
	ClusterFormat int    `json:"cluster_file_format"`
}

func (a *app) version() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Show the build, and the versions of the formats that it reads and writes",
		Example: "  tallylog version --json",
		Args:    arguments(0),
		RunE: a.local(func([]string) error {
			v := versionView{"unknown", runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH, client.Channel.Name, store.Format, config.ClusterFormat}
			if build, ok := debug.ReadBuildInfo(); ok {
				v.Version = build.Main.Version // from the tag or commit that was built
			}
			return a.print(v, func(t *table) {
				t.row("tallylog", v.Version)
				t.row("built with", v.Go+" for "+v.Platform)
				t.row("wire format", v.Wire)
				t.row("disk format", v.DiskFormat)
				t.row("cluster file format", v.ClusterFormat)
			})
		}),
	}
}
