package tallylog

import (
	"context"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// rememberEvery is how often a client looks for new keys, and how long Close waits for their proofs.
const rememberEvery = time.Second

// rememberKeys keeps each change of keys that the client learns of, for its next start. It looks
// once more when ctx ends, since most commands are over at once.
func (c *Client) rememberKeys(ctx context.Context) {
	kept := c.conn.Profile.Cluster
	for tick, ended := time.Tick(rememberEvery), false; !ended; {
		asking, patience := ctx, blocking.TimeLeft(ctx)
		select {
		case <-tick:
		case <-ctx.Done():
			asking, patience, ended = context.WithoutCancel(ctx), rememberEvery, true
		}
		if len(replacedSince(kept, c.conn.Cluster())) == 0 {
			continue
		}
		known, changes, err := c.changesOfKeys(asking, patience)
		// Brokers may be a step behind what this client has heard from others.
		if err != nil || len(replacedSince(changes.Cluster, c.conn.Cluster())) > 0 {
			continue
		}
		kept = changes.Cluster
		if err := known.Remember(changes.Proofs, changes.Cluster.Version(), c.conn.Core.KnownRecoveries(), c.conn.Core.UnlistedRecovery()); err != nil {
			c.log.Warn("members have replaced keys that the cluster file names: give this client a file from tallylog cluster export", "error", err)
		}
	}
}

// changesOfKeys returns what the profile knows, less any changes in its cluster file that a recovery gave up, and the
// changes since. It starts from that file, since a recovery may have given up what was kept beside it.
func (c *Client) changesOfKeys(ctx context.Context, patience time.Duration) (config.Known, client.Changes, error) {
	known := c.conn.Profile.Known
	found, err := blocking.Await(ctx, c.conn, func(done func(client.Comparison, error)) func() {
		return c.conn.Core.Compare(known.Filed().Changes, patience/3, func(found client.Comparison) { done(found, nil) })
	})
	if err != nil {
		return known, client.Changes{}, err
	}
	known = known.Keeping(found.Standing)
	changes, err := blocking.Await(ctx, c.conn, func(done func(client.Changes, error)) func() {
		return c.conn.Core.Export(known.Filed().Cluster, min(patience, blocking.TimeLeft(ctx)), done)
	})
	return known, changes, err
}
