package server

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/broker/backup"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Backup takes or freshens a backup in the folder at a path. See backup.Config for the rest.
func (m Machine) Backup(ctx context.Context, id config.Identity, path string, patience time.Duration, progress func(backup.Progress)) (result backup.Result, _ error) {
	dir, err := onceFree(disk.ErrLocked, func() (*disk.Dir, error) { return disk.OpenDir(path) })
	if err != nil {
		return result, err
	}
	running, end := context.WithCancelCause(ctx)
	var renewing sync.WaitGroup
	renewing.Go(func() { id.KeepRenewed(running, slog.Default()) })

	l, trust := loop.New(), identity.TrustChain(id.Chain)
	network := transport.NewTLS(transport.TLSConfig{Trust: trust, Credential: id.Credential.Current, Dial: m.Sockets.DialContext})
	finished := false
	l.Post(func() {
		backup.Start(backup.Config{
			Client:  client.New(client.Config{Loop: l, Network: network, Trust: trust, Credential: id.Credential, Forgetful: true}),
			Genesis: id.Genesis, Disk: dir, Patience: patience, Progress: progress,
			Done: func(r backup.Result, err error) {
				result, finished = r, err == nil
				end(err)
			},
		})
	})
	<-running.Done()
	l.Stop()
	network.Close()
	l.Wait()
	renewing.Wait()
	if !finished {
		err = context.Cause(running)
	}
	end(nil)
	return result, errors.Join(err, dir.Close())
}
