package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/release"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

type versionView struct {
	Version       string `json:"version"`
	Go            string `json:"go"`
	Platform      string `json:"platform"`
	NewestRules   int    `json:"newest_rules"`
	Wire          string `json:"wire_format"`
	DiskFormat    int    `json:"disk_format"`
	ClusterFormat int    `json:"cluster_file_format"`
}

func (a *app) version() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Show the build, and the versions of its rules and formats",
		Example: "  tallylog version --json",
		Args:    arguments(0),
		RunE: a.local(func([]string) error {
			v := versionView{
				release.Version(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH,
				tallylog.NewestRules, channel.Request.Name, datadir.Format, config.ClusterFormat,
			}
			return a.print(v, func(t *table) {
				t.row("tallylog", v.Version)
				t.row("built with", v.Go+" for "+v.Platform)
				t.row("newest rules", v.NewestRules)
				t.row("wire format", v.Wire)
				t.row("disk format", v.DiskFormat)
				t.row("cluster file format", v.ClusterFormat)
			})
		}),
	}
}
