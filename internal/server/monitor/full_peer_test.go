package monitor_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/server"
)

// fillable is a disk whose free space other files can take.
type fillable struct {
	disk.FS
	full *atomic.Bool
}

func (f fillable) Space() (free, total int64, err error) {
	if free, total, err = f.FS.Space(); f.full.Load() {
		free = 0
	}
	return free, total, err
}

func TestAPeerWithAFullDiskIsNoSpareFault(t *testing.T) {
	c := lay(t)
	c.startBrokers(0, 1, 2)
	cfg, err := config.LoadBroker(c.dir.Broker(3))
	check(t, err)
	check(t, server.CreateData(cfg))
	var full atomic.Bool
	c.run(func(ctx context.Context) error {
		return server.RunBroker(ctx, cfg, quiet, func(h *server.Host) { h.Disk = fillable{h.Disk, &full} })
	})
	c.await(0, "/metrics", "\ntallylog_voters_with_room 4\n")
	full.Store(true)
	for _, broker := range []int{0, 3} {
		c.await(broker, "/metrics", "\ntallylog_voters 4\n# HELP tallylog_voters_with_room")
		c.await(broker, "/metrics", "\ntallylog_voters_with_room 3\n")
		c.await(broker, "/metrics", "\ntallylog_quorum 3\n")
	}
	if !strings.Contains(read(t, "monitoring/alerts.yml"), "expr: tallylog_voters_with_room <= tallylog_quorum\n") {
		t.Error("no alert goes by that count")
	}
}
