package identity

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// maxOpeningFields is more than the fullest roster and thousands of ancestors decode into.
const maxOpeningFields = 1 << 15

// Era is a cluster's life from its founding or from a recovery, until the next recovery. It has one
// block at each height, and every signature names it. Eras form a tree, since a recovery from old
// backups may know nothing of an earlier one. The one with the highest serial is alive. An Era is immutable.
type Era struct {
	// ID is the hash of Opening, or the fingerprint for the first era.
	ID     proof.Hash
	Serial uint64
	// Parent is the era that this one was cut from, or nil for the first.
	Parent *Era
	// The parent's blocks up to Proven are this era's too, and those above Last are not.
	// Those between were carried over from locks, and the parent may have decided others.
	Proven, Last uint64
	// Upgrade is set if a vote for new rules opened it, which gave up nothing.
	Upgrade bool
	// Term is set if the parent is a first era that earlier releases recovered, and which so has several histories. It names the last.
	Term uint64
	// Opening is the encoding of Terms. The first era has neither, nor has one that is known only as an ancestor.
	Opening []byte
	Terms   *wire.Opening
}

// Child returns the start of an opening that cuts this era.
func (e *Era) Child(serial, proven, last uint64) *wire.Opening {
	opening := &wire.Opening{Serial: serial, Proven: proven, Last: last}
	for ; e.Parent != nil; e = e.Parent {
		opening.Ancestors = append(opening.Ancestors, &wire.EraRecord{Id: e.ID[:], Serial: e.Serial, Proven: e.Proven, Last: e.Last, Upgrade: e.Upgrade, Term: e.Term})
	}
	slices.Reverse(opening.Ancestors)
	opening.Cluster = e.ID[:]
	return opening
}

// LastRecovery returns the era of the last recovery, or else the first era.
func (e *Era) LastRecovery() *Era {
	for e.Upgrade {
		e = e.Parent
	}
	return e
}

// Began reports whether a stream is known to be from after the recovery that opened this era. Under
// earlier rules, brokers may have ordered such a stream's bundle with older signatures, and their ids may have passed the serial.
func (e *Era) Began(stream wire.StreamID) bool {
	for at := e; at != nil; at = at.Parent {
		if at.Term != 0 {
			return false
		}
	}
	return Rules(e.Terms.GetRules()) >= SixthRules && uint64(stream) > e.Serial
}

// Position names a block by the era in which it was seen. The zero value is before every block.
type Position struct {
	Era    *Era
	Height uint64
	// Term is that of the recovery within the first era which brokers named with the block, if they named one.
	Term uint64
}

// Fate is what became of a position. A higher one is worse.
type Fate uint8

const (
	// Kept means that the block is the same in both eras.
	Kept Fate = iota
	// Doubted means that only comparing hashes can tell. Whoever cannot compare must take it for Lost.
	Doubted
	// Lost means that the block was given up.
	Lost
)

// Judge says what this era has made of a position. It goes by every cut on the way
// from the one era to the other, which leads through the last ancestor that they share.
func (e *Era) Judge(p Position) Fate {
	fate := Kept
	for a, b := e, p.Era; p.Height > 0 && (b == nil || a.ID != b.ID); a = a.Parent {
		if b != nil && a.Serial < b.Serial {
			a, b = b, a
		}
		switch {
		case a.Parent == nil || p.Height > a.Last:
			return Lost
		case p.Height > a.Proven && !a.Upgrade, a.Parent.Parent == nil && a.Term != p.Term:
			fate = Doubted
		}
	}
	return fate
}

// Era returns the one that the cluster's signatures name.
func (c *Cluster) Era() *Era { return c.era }

// In returns the same configuration in another era.
func (c Cluster) In(e *Era) *Cluster {
	c.era = e
	return &c
}

// Eras yields the cluster in its own era and then in each ancestor, for work that was signed in one of them and kept.
func (c *Cluster) Eras() iter.Seq[*Cluster] {
	return func(yield func(*Cluster) bool) {
		for then := c; yield(then) && then.era.Parent != nil; {
			then = c.In(then.era.Parent)
		}
	}
}

// Opened returns the same configuration in the era of an untrusted opening, or in the first era if that is empty.
// It checks only the form. An honest broker's signature in that era shows the rest, since the id covers it.
func (c *Cluster) Opened(opening []byte) (*Cluster, error) {
	if bytes.Equal(opening, c.era.Opening) && (len(opening) > 0 || c.era.ID == c.ID) {
		return c, nil
	}
	era, err := c.readOpening(opening)
	if err != nil {
		return nil, err
	}
	return c.In(era), nil
}

func (c *Cluster) readOpening(encoded []byte) (*Era, error) {
	era, opening := &Era{ID: c.ID}, &wire.Opening{}
	if err := wire.DecodeAtMost(maxOpeningFields, encoded, opening); err != nil || len(encoded) == 0 {
		return era, err
	}
	if !bytes.Equal(opening.Cluster, c.ID[:]) {
		return nil, errors.New("the era is of another cluster")
	}
	id := proof.Sum(proof.KindEra, encoded)
	own := &wire.EraRecord{Id: id[:], Serial: opening.Serial, Proven: opening.Proven, Last: opening.Last, Upgrade: len(opening.Plan) == 0, Term: opening.Term}
	for _, r := range append(slices.Clip(opening.Ancestors), own) {
		id, ok := proof.ToHash(r.GetId())
		if !ok || r.Serial <= era.Serial || r.Proven > r.Last {
			return nil, errors.New("malformed opening of an era")
		}
		era = &Era{ID: id, Serial: r.Serial, Parent: era, Proven: r.Proven, Last: r.Last, Upgrade: r.Upgrade, Term: r.Term}
	}
	era.Opening, era.Terms = encoded, opening
	return era, nil
}

// In returns a notary that signs in another era. Take that from the state that the statements
// speak of. A Trust may be in a later one, in which they would be lies.
func (n *Notary) In(e *Era) *Notary {
	if e.ID == n.cluster.era.ID {
		return n
	}
	moved := *n
	moved.cluster = n.cluster.In(e)
	return &moved
}
