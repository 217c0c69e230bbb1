package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// history is what the client has seen of the configuration, and the era that it has acted on.
type history struct {
	era      *identity.Era // in which it signs. Trust may have gone on, until followEra
	seen     atomic.Pointer[seenConfig]
	watchers []*func(error)
	first    firstEra
}

// seenConfig is the latest version that an ordered read has shown.
type seenConfig struct {
	version uint64
	beacon  []byte
	at      identity.Position // of the first such read, or zero for the founders' version
}

// Era returns the latest that the client knows of. It changes before any result or
// event of a new era is believed. It is safe from any goroutine, as are Judge, Recovery and Basis.
func (c *Client) Era() *identity.Era { return c.Trust.Cluster().Era() }

// SigningEra returns the one that WatchHistory has last told of. Era may be later.
func (c *Client) SigningEra() *identity.Era { return c.history.era }

// Judge says what has become of a block that this client has seen.
func (c *Client) Judge(p identity.Position) identity.Fate {
	switch era := c.Era(); {
	case p.Height > 0 && c.history.first.strayed.Load():
		return identity.Lost
	// An upgrade doubts only what came before the recoveries of earlier releases, and none came while the client ran.
	case p.Era != nil && p.Era.LastRecovery().ID == era.LastRecovery().ID:
		return identity.Kept
	default:
		p.Term = c.FirstEraDoubts().Term() // or it would have strayed
		fate := era.Judge(p)
		if fate == identity.Kept && p.Height > 0 && p.Era != nil && p.Era.Parent == nil && !c.knowsFirstHistory() {
			return identity.Doubted
		}
		return fate
	}
}

// Recovery returns the id of the last one, or is empty if there has been none.
// An earlier release's is its term, which the era of the upgrade keeps.
func (c *Client) Recovery() string {
	era, term := c.Era(), c.FirstEraDoubts().Term()
	if last := era.LastRecovery(); last.Parent != nil {
		return fmt.Sprintf("%.8x", last.ID[:])
	}
	for ; era.Parent != nil; era = era.Parent {
		term = era.Term
	}
	if term == 0 {
		return ""
	}
	return fmt.Sprint(term)
}

// Basis returns that of whatever is looked up in the configuration now.
func (c *Client) Basis() Basis {
	return Basis{Config: cmp.Or(c.history.seen.Load(), &seenConfig{}).at, Position: identity.Position{Era: c.Era()}}
}

// WatchHistory calls changed when the client enters an era, or finds that history was rolled back: with
// ErrHistoryLost if a configuration that it had read may be gone, and otherwise with nil.
func (c *Client) WatchHistory(changed func(error)) (cancel func()) {
	h := &c.history
	h.watchers = append(h.watchers, &changed)
	return func() {
		h.watchers = slices.DeleteFunc(h.watchers, func(w *func(error)) bool { return w == &changed })
	}
}

func (h *history) tell(lost error) {
	for _, watcher := range slices.Clone(h.watchers) {
		(*watcher)(lost)
	}
}

// followEra acts on one that Trust has entered. Trust may be shared, so this is called before anything that depends on it.
func (c *Client) followEra() {
	h, era := &c.history, c.Era()
	if era.ID == h.era.ID {
		return
	}
	var lost error
	if seen := h.seen.Load(); seen != nil && c.Judge(seen.at) != identity.Kept {
		lost = lostVersion(seen.version)
		h.seen.Store(nil)
	}
	h.era, c.provenDate = era, 0 // steady time can go back at a recovery
	for _, k := range slices.Clone(c.calls) {
		k.stranded = k.stranded || lost != nil
		c.send(k)
	}
	h.tell(lost)
}

func lostVersion(version uint64) error {
	return fmt.Errorf("%w: version %d of the configuration", ErrHistoryLost, version)
}

// confirm takes in an ordered read of the client's era. When it was asked for, Trust held asked and the client had seen before.
func (c *Client) confirm(asked *identity.Cluster, before *seenConfig, result *wire.Result) {
	h, info := &c.history, result.GetCluster()
	now := &seenConfig{version: info.GetCluster().GetVersion(), beacon: info.GetBeacon()}
	if now.version > 1 {
		now.at = identity.Position{Era: h.era, Height: max(info.GetHeight(), result.GetHeight())}
	}
	// Only a rollback that no certificate tells of can do this.
	lost := before != nil && before == h.seen.Load() && (now.version < before.version || now.version == before.version && !bytes.Equal(now.beacon, before.beacon))
	// Trust may then hold what was given up, so it takes the read even if that is a step back.
	replaced := false
	if mixed := h.first.confirm(info); (lost || mixed) && asked.Era().ID == h.era.ID {
		inForce, err := asked.Instead(info.GetCluster())
		replaced = err == nil && c.Trust.Replace(asked, inForce.WithBeacon(info.GetBeacon()))
	}
	if h.era.Parent == nil {
		h.first.read.Store(true)
	}
	if !replaced {
		c.Trust.Confirm(h.era, info)
	}
	if seen := h.seen.Load(); lost || seen == nil || now.version > seen.version {
		h.seen.Store(now)
	}
	if lost {
		h.tell(lostVersion(before.version))
	}
}

// Basis is what something that was learnt of the cluster rests on. A recovery may give that up,
// and then use the same ids and offsets for other topics and events. The zero value is never lost.
type Basis struct {
	// Config is where the client first saw its version of the configuration.
	Config identity.Position
	// Position is of the block that answered. Its height is 0 if only the configuration counts.
	identity.Position
	// Ends, if set, are where the lanes of Topic ended at that block.
	Topic wire.TopicID
	Ends  []uint64
	Rough RoughOutline
}

// RoughOutline is what brokers at different heights said alike of a topic. The zero value is none.
type RoughOutline struct {
	*wire.QueryAnswer
	// Bound is not below the block of an honest one among them. It may be a liar's, so a cut below it shows no loss.
	Bound identity.Position
}

// Lacks says what the cluster no longer has of a basis, or is empty. A caller that will go on to compare
// the doubted block says so, since otherwise that counts as lost. It is safe from any goroutine.
func (c *Client) Lacks(b Basis, compares bool) string {
	switch fate := c.Judge(b.Position); {
	case fate == identity.Lost:
		return fmt.Sprintf("it had seen block %d, which the cluster went on without", b.Height)
	case fate == identity.Doubted && !compares:
		return fmt.Sprintf("it had seen block %d, which a recovery may have replaced with another", b.Height)
	case c.Judge(b.Config) != identity.Kept:
		return fmt.Sprintf("it had seen the configuration of block %d, which the cluster may have gone on without", b.Config.Height)
	case c.Judge(b.Rough.Bound) != identity.Kept && !compares:
		return "it had seen the topic in an outage, in a block that the cluster may have gone on without"
	}
	return ""
}
