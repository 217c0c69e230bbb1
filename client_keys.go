package tallylog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const (
	// rememberEvery is how often a client looks for new keys, and how long Close waits for their proofs.
	rememberEvery = time.Second
	exportAgain   = 100 * time.Millisecond
	// A client notes this often that a quorum confirm its keys. One that starts from an older note than trustedFor asks them first.
	confirmEvery, trustedFor = time.Hour, 24 * time.Hour
)

// rememberKeys keeps each change of keys and each recovery that the client learns of, for its next start, and
// when it last knew that there was no other. It looks once more when ctx ends, since most commands are over at once.
func (c *Client) rememberKeys(ctx context.Context) {
	profile := c.conn.Profile
	kept, confirmed := profile.Chain, profile.Confirmed
	for tick, ended := time.Tick(rememberEvery), false; !ended; {
		asking, patience := ctx, blocking.TimeLeft(ctx)
		select {
		case <-tick:
		case <-ctx.Done():
			asking, patience, ended = context.WithoutCancel(ctx), rememberEvery, true
		}
		current := time.Since(confirmed) > confirmEvery && c.isCurrent(asking)
		changed := lacksKeysOrEra(kept.Cluster(), c.conn.Cluster())
		if changed {
			chain, err := c.exportChain(asking, patience)
			if err != nil {
				chain = c.conn.Core.Trust.Chain()
			}
			// Brokers may be out of reach, or a step behind what this client has heard from others.
			if lacksKeysOrEra(chain.Cluster(), c.conn.Cluster()) {
				_ = profile.Remember(chain, c.conn.Core.FirstEraDoubts(), confirmed) // it is distrusted either way
				profile.Distrust()
				continue
			}
			kept = chain
		}
		if current {
			confirmed = time.Now()
		} else if !changed {
			continue
		}
		if err := profile.Remember(kept, c.conn.Core.FirstEraDoubts(), confirmed); err != nil && changed {
			profile.Distrust()
			c.log.Warn("the cluster has changed keys or voters, or been recovered since its file was made: give this client a file from tallylog cluster export", "error", err)
		}
	}
}

func (c *Client) isCurrent(ctx context.Context) bool {
	current, _ := blocking.Await(ctx, c.conn, func(done func(bool, error)) func() {
		done(c.conn.Core.IsCurrent(), nil)
		return nil
	})
	return current
}

// exportChain starts from the cluster file itself, so that f+1 brokers can show what was only kept beside it.
// It waits until they show every change that the client has heard of, since they may be a step behind.
func (c *Client) exportChain(ctx context.Context, patience time.Duration) (*identity.Chain, error) {
	heard, end := c.conn.Cluster(), time.Now().Add(patience)
	for {
		chain, err := blocking.Await(ctx, c.conn, func(done func(*identity.Chain, error)) func() {
			return c.conn.Core.Export(c.conn.Profile.Filed().Chain, time.Until(end), done)
		})
		if err != nil || !chain.Lacks(heard) || !c.conn.Profile.Chain.Lacks(heard) {
			return chain, err
		}
		if time.Until(end) < 2*exportAgain {
			return nil, fmt.Errorf("%w: the brokers show no certificate for the keys and voters of version %d: it takes a quorum of them on this release",
				ErrRefused, heard.Version())
		}
		time.Sleep(exportAgain)
	}
}

// lacksKeysOrEra reports whether a client that started from then would believe signatures that count no more, or miss a broker.
func lacksKeysOrEra(then, now *identity.Cluster) bool {
	moved := func(seat wire.Seat) bool { return then.Broker(seat).GetAddress() != now.Broker(seat).GetAddress() }
	return then.Era().Serial < now.Era().Serial || then.Roster().Number() < now.Roster().Number() || len(replacedSince(then, now)) > 0 ||
		slices.ContainsFunc(now.Roster().Held(), moved)
}

// knowing returns a configuration that has a member of whom f+1 brokers have told, which may be newer than the client's.
func (c *Client) knowing(ctx context.Context, m wire.MemberID) (*identity.Cluster, error) {
	for c.conn.Cluster().Member(m) == nil {
		ordered, err := blocking.OrUnordered(ctx, func(ctx context.Context) (bool, error) {
			_, err := c.conn.Describe(ctx)
			return true, err
		}, func(ctx context.Context) (bool, error) {
			_, err := c.exportChain(ctx, blocking.TimeLeft(ctx))
			return false, err
		})
		if err != nil {
			return nil, fmt.Errorf("cannot learn the name of member %d: %w", m, client.Unasked(err))
		} else if ordered { // if it is still unknown, a recovery has given up its admission
			break
		}
	}
	return c.conn.Cluster(), nil
}
