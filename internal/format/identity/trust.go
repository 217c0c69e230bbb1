package identity

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Trust holds the newest configuration that a process knows. It is safe for concurrent use.
type Trust struct {
	// NewestRules are those of the process's build, and OldestRules the first that are not retired.
	// A test may set others before it starts, to stand for an earlier release.
	OldestRules, NewestRules Rules
	// Behind is set while a broker that has started has yet to catch up, and so may lack members.
	Behind atomic.Bool

	cluster atomic.Pointer[Cluster]
	agreed  atomic.Pointer[Cluster] // nil except in a voter

	following sync.Mutex
	chain     atomic.Pointer[Chain]

	watching sync.Mutex
	watchers []*func()
}

// NewTrust starts from c.
func NewTrust(c *Cluster) *Trust { return TrustChain(NewChain(c)) }

// Cluster returns the configuration held now.
func (t *Trust) Cluster() *Cluster { return t.cluster.Load() }

// TrustChain starts from the end of a cluster file's chain.
func TrustChain(ch *Chain) *Trust {
	t := &Trust{OldestRules: FourthRules, NewestRules: NewestRules}
	t.cluster.Store(ch.Cluster())
	t.chain.Store(ch)
	return t
}

// Chain returns the certificates that the process has. They lead to the era of Cluster, but may lack its later keys.
func (t *Trust) Chain() *Chain { return t.chain.Load() }

// Follow checks untrusted links, oldest first, and moves past them. It skips those that it has.
func (t *Trust) Follow(links ...*wire.Link) error {
	t.following.Lock()
	defer t.following.Unlock()
	for _, link := range t.Chain().cluster.unpassed(links) {
		// The newest keys decide, since those at the end of the chain may have been replaced.
		held := t.Cluster()
		next, err := held.Follow(link)
		if err != nil {
			return err
		}
		chain, err := t.Chain().Follow(link)
		// Earlier releases could give up a change of keys. If the chain ends with such, the link follows from before it.
		for from := t.Chain().before; err != nil && next != held && from != nil; from = from.before {
			chain, err = from.Follow(link)
		}
		if err != nil {
			return err
		}
		t.chain.Store(chain)
		t.Set(next)
	}
	return nil
}

// Set moves to c if it is a later configuration of the same cluster.
func (t *Trust) Set(c *Cluster) {
	for {
		old := t.cluster.Load()
		if c.ID != old.ID || !c.after(old) || t.Replace(old, c) {
			return
		}
	}
}

// Confirm takes in an ordered answer of an era, which may have been overtaken. One of an earlier version leaves the
// beacon in doubt, since a recovery may have given up the later one. One that contradicts what is held shows that it did.
func (t *Trust) Confirm(era *Era, info *wire.ClusterInfo) {
	for {
		old := t.cluster.Load()
		next, err := old.Instead(info.GetCluster())
		switch {
		case err != nil || old.era.ID != era.ID:
			return
		case next.Version() < old.Stage().Version:
			next = old.WithBeacon(nil)
		case old.after(next) && (old.beacon == nil || bytes.Equal(old.beacon, info.GetBeacon())):
			return // it lacks only a later revocation
		default:
			next = next.WithBeacon(info.GetBeacon())
		}
		if t.Replace(old, next) {
			return
		}
	}
}

// Replace moves to a configuration that is known to have been in force since the process held
// known, even an earlier one. It reports false if the process has moved on meanwhile.
func (t *Trust) Replace(known, inForce *Cluster) bool {
	if !t.cluster.CompareAndSwap(known, inForce) {
		return false
	}
	if known.roster.hash != inForce.roster.hash {
		t.watching.Lock()
		defer t.watching.Unlock()
		for _, changed := range t.watchers {
			(*changed)()
		}
	}
	return true
}

// WatchRoster calls changed after each change of the roster, on whichever goroutine made it. That must not block, or call the Trust.
func (t *Trust) WatchRoster(changed func()) (stop func()) {
	t.watching.Lock()
	defer t.watching.Unlock()
	t.watchers = append(t.watchers, &changed)
	return func() {
		t.watching.Lock()
		defer t.watching.Unlock()
		t.watchers = slices.DeleteFunc(t.watchers, func(w *func()) bool { return w == &changed })
	}
}

// Instead is Next for a configuration that need not follow from c, which a recovery may have given up.
func (c *Cluster) Instead(config *wire.Cluster) (*Cluster, error) {
	if !c.provisional && proto.Equal(config, c.Config) {
		return c, nil
	}
	next, err := c.WithBeacon(nil).with(config)
	if err == nil && next.roster.Number() == 1 && c.roster.Number() == 1 && !SameRoster(c, next) {
		return nil, errors.New("the cluster's founders cannot change")
	}
	return next, err
}

// SetAgreed says which configuration the process's own agreement has reached, and moves to it if it is later.
func (t *Trust) SetAgreed(c *Cluster) {
	t.agreed.Store(c)
	t.Set(c)
}

// Outgoing returns the configuration that agreement is still under, if a proof has moved Trust just one
// version past it, and otherwise nil. Liars have such a proof before the block that puts the change in
// force, and that block may need the vote of the broker whose keys it replaces.
func (t *Trust) Outgoing() *Cluster {
	if agreed := t.agreed.Load(); agreed != nil && t.Cluster().Stage() == (Stage{agreed.era.Serial, agreed.Version() + 1}) {
		return agreed
	}
	return nil
}
