package identity

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// Chain is the certificates that lead from a cluster's founding to its present keys, addresses and era. Following
// one takes no block and no clock, so an empty disk or a client with an old file can learn whose signatures to believe.
// It runs in order of time, and may pass through eras that later ones gave up. A Chain is immutable.
type Chain struct {
	cluster *Cluster
	link    *wire.Link // nil at the start
	before  *Chain
}

// NewChain starts at c.
func NewChain(c *Cluster) *Chain { return &Chain{cluster: c} }

// Start returns the cluster that the first link follows.
func (ch *Chain) Start() *Cluster {
	for ch.before != nil {
		ch = ch.before
	}
	return ch.cluster
}

// Cluster returns what the chain leads to.
func (ch *Chain) Cluster() *Cluster { return ch.cluster }

// Clusters returns each that the chain passes through, newest first.
func (ch *Chain) Clusters() (all []*Cluster) {
	for ; ch != nil; ch = ch.before {
		all = append(all, ch.cluster)
	}
	return all
}

// Links returns them all, oldest first.
func (ch *Chain) Links() []*wire.Link { return ch.Since(Stage{}) }

// Changes returns the links that change keys or addresses.
func (ch *Chain) Changes() (changes []*wire.MembersChange) {
	for _, link := range ch.Links() {
		if change := link.GetChange(); change != nil {
			changes = append(changes, change)
		}
	}
	return changes
}

// BrokersChanges returns those of Changes that every chain of one history has. That leaves out
// participants', which a chain drops, and all from where a restatement stands in for others.
func (ch *Chain) BrokersChanges() (changes []*wire.MembersChange) {
	for ; ch.link != nil; ch = ch.before {
		switch change := ch.link.GetChange(); {
		case change == nil || sameBrokers(ch.before.cluster, ch.cluster):
		case Restates(change):
			changes = nil
		default:
			changes = append(changes, change)
		}
	}
	slices.Reverse(changes)
	return changes
}

// Since returns the links that lead past a stage, oldest first.
func (ch *Chain) Since(s Stage) (links []*wire.Link) {
	for ; ch.link != nil && ch.cluster.Stage().Compare(s) > 0; ch = ch.before {
		links = append(links, ch.link)
	}
	slices.Reverse(links)
	return links
}

// Through returns the chain without the eras after a serial.
func (ch *Chain) Through(serial uint64) *Chain {
	for ch.before != nil && ch.cluster.era.Serial > serial {
		ch = ch.before
	}
	return ch
}

// Follow checks untrusted links, oldest first, and skips those that the chain is past.
// With an error, it returns the chain as far as it got.
func (ch *Chain) Follow(links ...*wire.Link) (*Chain, error) {
	for _, link := range ch.cluster.unpassed(links) {
		next, err := ch.cluster.Follow(link)
		if err != nil {
			return ch, err
		} else if next != ch.cluster {
			ch = &Chain{next, link, ch.neededBy(link)}
		}
	}
	return ch, nil
}

// neededBy leaves out a last link that changed only participants. The next change
// has the whole configuration again, so the chain would grow with the square of their number.
func (ch *Chain) neededBy(link *wire.Link) *Chain {
	if ch.link.GetChange() == nil || link.GetChange() == nil {
		return ch
	}
	before := ch.before.cluster
	// The fifth release can follow a step only if it knows participants' latest keys.
	if link.GetChange().GetProposal() == nil && !slices.EqualFunc(before.Config.Members, ch.cluster.Config.Members[:min(before.Members(), ch.cluster.Members())], SameContact) {
		return ch
	}
	if ch.cluster.crowd.ids > 0 && sameBrokers(before, ch.cluster) {
		if _, err := before.Follow(link); err == nil {
			return ch.before
		}
	}
	return ch
}

// unpassed leaves out all up to the last certificate of an era that c has reached. A change of keys does not name its era.
func (c *Cluster) unpassed(links []*wire.Link) []*wire.Link {
	for i, link := range slices.Backward(links) {
		if certificate := link.GetEra(); certificate != nil {
			if era, err := c.readOpening(certificate.GetOpening()); err == nil && era.Serial <= c.era.Serial {
				return links[i+1:]
			}
		}
	}
	return links
}

// Outranks reports whether ch is later than other, and other's last keys bear that out. It fails
// if ch only claims to be later, which a thief of replaced keys could bring about.
func (ch *Chain) Outranks(other *Chain) (bool, error) {
	links := ch.Since(other.cluster.Stage())
	_, err := other.Follow(links...)
	return len(links) > 0 && err == nil, err
}

// Links wraps changes of keys and addresses.
func Links(changes ...*wire.MembersChange) []*wire.Link {
	links := make([]*wire.Link, len(changes))
	for i, change := range changes {
		links[i] = &wire.Link{Kind: &wire.Link_Change{Change: change}}
	}
	return links
}

// Stage orders the configurations of one cluster. A recovery may use a version again, so the era comes first.
type Stage struct {
	Serial  uint64
	Version uint64 // 0 for one that is Provisional
}

// Compare returns a number above 0 if s is the later.
func (s Stage) Compare(other Stage) int {
	return cmp.Or(cmp.Compare(s.Serial, other.Serial), cmp.Compare(s.Version, other.Version))
}

// Stage returns the cluster's.
func (c *Cluster) Stage() Stage {
	if c.provisional {
		return Stage{Serial: c.era.Serial}
	}
	return Stage{c.era.Serial, c.Version()}
}

// Provisional reports whether only the keys and addresses are known to be the era's. The rest of the
// configuration, with its version, is from before, and may have been given up. Any other of that era is later.
func (c *Cluster) Provisional() bool { return c.provisional }

// Follow returns what an untrusted link makes of c, or c itself if it is past the link.
func (c *Cluster) Follow(link *wire.Link) (next *Cluster, err error) {
	switch kind := link.GetKind().(type) {
	case *wire.Link_Change:
		if next, err = c.followChange(kind.Change); err != nil {
			err = fmt.Errorf("change of members in version %d: %w", kind.Change.GetVersion(), err)
		}
	case *wire.Link_Era:
		if next, err = c.followEra(kind.Era); err != nil {
			err = fmt.Errorf("certificate of a recovery: %w", err)
		}
	default:
		err = errors.Join(errors.New("a certificate of no known kind"), ErrOutdated)
	}
	return next, err
}

// Wire returns the stage as it is sent.
func (s Stage) Wire() *wire.ChainStage { return &wire.ChainStage{Serial: s.Serial, Version: s.Version} }

// StageOf undoes Wire.
func StageOf(w *wire.ChainStage) Stage { return Stage{w.GetSerial(), w.GetVersion()} }
