package brokertest

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/backup"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// Backup is one run of a backup. It ends its process when it is over.
type Backup struct {
	*simhost.Process
	backup.Result
	Err  error
	Over bool
}

// StartBackup begins one on a machine's disk, as a reader unless a certificate is given.
func (c *Cluster) StartBackup(on *simhost.Machine, as ...*identity.Credential) *Backup {
	trust, credential := c.trustIn(nil), append(as, c.Keys.Credential(0, identity.Reader))[0]
	b := &Backup{Process: on.Start(trust, credential)}
	b.Loop.Post(func() {
		backup.Start(backup.Config{
			Client:  client.New(client.Config{Loop: b.Loop, Network: b.Network, Trust: trust, Credential: credential, Forgetful: true}),
			Genesis: c.Keys.Cluster, Disk: b.Disk, Patience: 5 * time.Second,
			Done: func(result backup.Result, err error) {
				b.Result, b.Err, b.Over = result, err, true
				b.Kill()
			},
		})
	})
	return b
}

// TryBackup runs the cluster until a backup is over.
func (c *Cluster) TryBackup(on *simhost.Machine, as ...*identity.Credential) *Backup {
	c.t.Helper()
	b := c.StartBackup(on, as...)
	c.Await("the backup is over", time.Minute, func() bool { return b.Over })
	return b
}

// Backup is TryBackup for one that must succeed.
func (c *Cluster) Backup(on *simhost.Machine) backup.Result {
	c.t.Helper()
	b := c.TryBackup(on)
	if b.Err != nil {
		c.t.Fatal("the backup failed: ", b.Err)
	}
	return b.Result
}
