package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// history is what ordered reads have shown of the cluster's recoveries. A recovery may give up
// configurations, so after one Trust takes each such read as it is, even if that is a step back.
type history struct {
	recoveries control.Recoveries
	described  *wire.ClusterInfo // the version and beacon of the latest read
	// doubted is set while Trust may hold what a given-up history proves.
	doubted  bool
	watchers []*func(error)
	known    atomic.Pointer[control.Recoveries]
	followed atomic.Uint64
	unlisted atomic.Uint64
	read     atomic.Bool
}

// reading is what a client knew when it asked for the configuration.
type reading struct {
	cluster    *identity.Cluster
	described  *wire.ClusterInfo
	recoveries control.Recoveries
}

// Recoveries returns the latest list that an ordered read has shown, or that f+1 brokers name.
func (c *Client) Recoveries() control.Recoveries {
	latest := c.history.recoveries
	for _, b := range c.brokers {
		agrees := func(other *broker) bool { return other.recoveries.Equal(b.recoveries) }
		if b.recoveries.Term() > latest.Term() && quorum.Count(c.brokers, agrees) >= c.Trust.Cluster().Witnesses() {
			latest = b.recoveries
		}
	}
	return latest
}

// KnownRecoveries is Recoveries as of the last reply. It is safe from any goroutine.
func (c *Client) KnownRecoveries() control.Recoveries {
	if known := c.history.known.Load(); known != nil {
		return *known
	}
	return nil
}

// UnlistedRecovery returns the latest such term that an ordered read has shown, or 0. It is safe from any goroutine.
func (c *Client) UnlistedRecovery() uint64 { return c.history.unlisted.Load() }

// ReadRecoveries reports whether an ordered read has shown the two, so that no older file can know better. It is safe from any goroutine.
func (c *Client) ReadRecoveries() bool { return c.history.read.Load() }

// FollowedRecovery returns the term of the last one after which Trust took an ordered read. It is safe from any goroutine.
func (c *Client) FollowedRecovery() uint64 { return c.history.followed.Load() }

func (c *Client) publishRecoveries() {
	if recoveries := c.Recoveries(); recoveries.Term() > c.KnownRecoveries().Term() {
		c.history.known.Store(&recoveries)
	}
}

// WatchRecoveries calls recovered once Trust has followed a recovery: with ErrHistoryLost
// if that gave up a configuration which the client had read, and otherwise with nil.
func (c *Client) WatchRecoveries(recovered func(error)) (cancel func()) {
	h := &c.history
	h.watchers = append(h.watchers, &recovered)
	return func() {
		h.watchers = slices.DeleteFunc(h.watchers, func(w *func(error)) bool { return w == &recovered })
	}
}

func (c *Client) missedRecovery() bool { return c.Recoveries().Term() > c.history.recoveries.Term() }

func (c *Client) beginReading() reading {
	return reading{c.Trust.Cluster(), c.history.described, c.Recoveries()}
}

// confirm takes in an ordered read.
func (c *Client) confirm(asked reading, info *wire.ClusterInfo) {
	h, recoveries := &c.history, asked.recoveries
	if identity.RulesOf(info.GetCluster()) >= identity.FourthRules {
		recoveries = info.GetRecoveries()
	}
	if recoveries.Term() < h.recoveries.Term() {
		return
	}
	h.unlisted.Store(max(h.unlisted.Load(), info.GetUnlisted()))
	recovered := recoveries.Term() > h.recoveries.Term()
	version, before := info.GetCluster().GetVersion(), h.described.GetCluster().GetVersion()
	lost := (recovered || asked.described == h.described) && contradicts(info, h.described) ||
		recovered && version > before && recoveries.GaveUpVersion(h.recoveries.Term(), before)
	// The file is older than the read, so its version was given up, though no recovery may be named.
	belowFile := len(c.Trust.Filed()) > 0 && version < asked.cluster.Version()
	if recoveries.Term() == 0 && !lost && !belowFile {
		c.Trust.Confirm(info)
	} else if inForce, err := asked.cluster.Instead(info.GetCluster()); err == nil {
		if h.doubted = !c.Trust.Replace(asked.cluster, inForce.WithBeacon(info.GetBeacon())); h.doubted {
			c.Trust.Confirm(info)
		}
	}
	var err error
	if lost {
		err = fmt.Errorf("%w: version %d of the configuration", ErrHistoryLost, before)
	}
	if lost || version > before {
		h.described = &wire.ClusterInfo{Cluster: &wire.Cluster{Version: version}, Beacon: info.GetBeacon()}
	}
	h.recoveries = recoveries
	c.publishRecoveries()
	h.read.Store(true)
	if recovered || lost {
		for _, watcher := range slices.Clone(h.watchers) {
			(*watcher)(err)
		}
	}
	if !h.doubted {
		h.followed.Store(recoveries.Term())
	}
}

// contradicts reports whether one history cannot have given both reads, in that order.
func contradicts(later, earlier *wire.ClusterInfo) bool {
	now, before := later.GetCluster().GetVersion(), earlier.GetCluster().GetVersion()
	return now < before || now == before && !bytes.Equal(later.GetBeacon(), earlier.GetBeacon())
}
