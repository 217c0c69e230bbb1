package monitor_test

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/server"
)

// fillable is a disk whose free space other files can take.
type fillable struct {
	disk.FS
	full     *atomic.Bool
	noInodes *atomic.Int32 // for so many more new files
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
		return server.RunBroker(ctx, cfg, quiet, func(h *server.Host) { h.Disk = fillable{h.Disk, &full, nil} })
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

func (f fillable) Create(name string, mode disk.Mode) (disk.File, error) {
	if f.noInodes != nil && f.noInodes.Add(-1) >= 0 {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, mode)
}

func TestABrokerWithNoRoomToStartWaitsForSome(t *testing.T) {
	c := lay(t)
	c.startBrokers(0, 1, 2)
	cfg, err := config.LoadBroker(c.dir.Broker(3))
	check(t, err)
	var noInodes atomic.Int32
	noInodes.Store(2)
	c.run(func(ctx context.Context) error {
		return server.RunBroker(ctx, cfg, quiet, func(h *server.Host) { h.Disk = fillable{h.Disk, new(atomic.Bool), &noInodes} })
	})
	c.await(3, "/ready", "200 ")
}
