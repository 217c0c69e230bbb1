package kafka

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// recall reads what the gateway's earlier processes have noted. Other gateways may share the folder.
func (g *Gateway) recall(ctx context.Context) error {
	client := g.Clients.Any()
	files := filepath.Join(g.State, fmt.Sprintf("kafka.%.4x.%s.%s", blocking.Of(client).Cluster().ID[:], client.Member(), g.Name))
	err := g.lockState(ctx, filepath.Join(g.State, "."+filepath.Base(files)+".lock"))
	if err == nil {
		err = g.consumers.Recall(files)
	}
	if err == nil {
		return nil
	}
	if g.lock != nil {
		_ = g.lock.Close()
	}
	if errors.Is(err, ctx.Err()) {
		return err
	}
	if errors.Is(err, disk.ErrLocked) {
		return fmt.Errorf("another gateway named %q is still running, and each needs its own --name: %w", g.Name, err)
	}
	return fmt.Errorf("the gateway cannot keep its state, for which --state names a folder: %w", err)
}

// lockState waits for an earlier process that is still stopping, whose last notes would replace this one's.
func (g *Gateway) lockState(ctx context.Context, folder string) (err error) {
	const pause = 50 * time.Millisecond
	began := time.Now()
	for first := true; ; first = false {
		if g.lock, err = disk.OpenDir(folder); !errors.Is(err, disk.ErrLocked) || time.Since(began) > g.Timeout {
			return err
		}
		if first {
			g.Log.Warn("waiting for another gateway of this name to stop", "name", g.Name)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
