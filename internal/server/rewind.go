package server

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
)

// Rewind has a stopped broker give up its blocks above a height, and marks it as MarkRestored does.
func Rewind(cfg *config.Broker, height uint64) error {
	if !config.InUse(cfg.Data) {
		return fmt.Errorf("%s is missing or empty, so it has no blocks to give up", cfg.Data)
	}
	return withData(cfg, func(dir *disk.Dir) error {
		s, err := datadir.Open(dir, cfg.Cluster.ID, cfg.Credential.Member)
		if err != nil {
			return err
		}
		return order.Rewind(s, height)
	})
}
