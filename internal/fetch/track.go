package fetch

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/delivery"
	"github.com/tallyway/tallylog/internal/lane"
	"github.com/tallyway/tallylog/internal/proof"
	"github.com/tallyway/tallylog/internal/wire"
)

// maxMarks bounds the signed heads kept for one track. A later one replaces the last.
const maxMarks = 32

// track is what one source says of one lane.
type track struct {
	cursor *cursor
	source *source
	id     uint64 // of the subscription
	from   uint64

	claimed   lane.Head // the latest head that it signed
	headsOnly bool      // it was asked for no more bytes
	// known is how far its claims are backed by events: its own, or those of another
	// track that lead to a head that it signed.
	known uint64
	// entries run from the cursor's verified end up to known, and base is the running
	// hash before them. Neither is set while known is below that end.
	entries []entry
	base    proof.Hash
	marks   []mark // at or past the verified end

	receipt *delivery.Receipt // nil for a reader
	shown   shown

	window
	trimmedTo  uint64
	denied     bool      // it says that it cannot send the next event
	outrunFrom time.Time // since when others have verified more than it has sent
	followed   bool      // it was level with them until then
}

type entry struct {
	Event
	digest, chain proof.Hash
}

// mark is a signed head.
type mark struct {
	head     lane.Head
	arrived  time.Time
	root     *wire.Signed
	onDemand bool
	path     *wire.Path
	seal     []byte
}

// shown is the latest receipt that the source will recognise.
type shown struct {
	to   uint64
	hash proof.Hash
	seal []byte
}

// subscription is what the source should now be told.
func (t *track) subscription() *wire.FeedSubscription {
	// The first credit waits until here, so that lanes opened together share the budget.
	t.credit = max(t.credit, t.deserved())
	c := t.cursor
	return &wire.FeedSubscription{Lane: c.number, Id: t.id, Epoch: c.epoch, From: t.from, Credit: t.credit, HeadsOnly: t.headsOnly}
}

// chainAt returns the running hash at an offset from the verified end up to known.
func (t *track) chainAt(offset uint64) *proof.Hash {
	if i := offset - t.cursor.verified.End; i > 0 {
		return &t.entries[i-1].chain
	}
	return &t.base
}

// pending returns the first head that is not yet verified, or nil.
func (t *track) pending() *mark {
	for i := range t.marks {
		if t.marks[i].head.End > t.cursor.verified.End {
			return &t.marks[i]
		}
	}
	return nil
}

func (t *track) receive(p *part) error {
	c := t.cursor
	if t.claimed.End == t.from {
		t.claimed.Chain, t.base = p.before, p.before
	}
	if p.before != t.claimed.Chain || p.End <= t.claimed.End || p.Cost > t.credit-t.spent {
		return errProtocol
	}
	m := mark{head: p.head, arrived: c.fetcher.loop.Now(), root: p.root, onDemand: p.onDemand, path: p.Path, seal: p.Seal}
	switch {
	case p.count() > 0:
		if t.known != t.claimed.End || t.hashEvents(p) != p.head {
			return errProtocol
		}
		t.note(&m)
	case t.headsOnly:
		t.ahead += p.Cost
	default:
		return errProtocol
	}
	t.claimed, t.denied = p.head, false
	t.spend(p.Cost)
	t.addMark(m)
	return nil
}

func (t *track) addMark(m mark) {
	switch {
	case m.head.End < t.cursor.verified.End:
	case len(t.marks) == maxMarks:
		last := &t.marks[maxMarks-1]
		m.arrived = last.arrived
		*last = m
	default:
		t.marks = append(t.marks, m)
	}
}

// hashEvents follows the part's events, and returns the head that they lead to.
func (t *track) hashEvents(p *part) lane.Head {
	c, head := t.cursor, t.claimed
	rest, own := p.events, !p.minor
	var late entry
	for origins := p.Origins; len(origins) > 0; origins = origins[delivery.OriginSize:] {
		origin := delivery.Origin(origins)
		e := c.seen(&head, origin, rest)
		if e == nil {
			if !own && head.End >= c.verified.End {
				rest, own = slices.Clone(rest), true
			}
			event, _, _ := lane.CutEvent(rest)
			e = &late
			*e = entry{Event: Event{event, origin}, digest: event.Digest()}
			leaf := lane.Leaf(&e.digest)
			e.chain = head.Next(origin, &leaf).Chain
		}
		if head.End >= c.verified.End {
			t.ahead += delivery.Cost(e.Event.Event)
		}
		t.add(e)
		rest, head = rest[len(e.Event.Event):], lane.Head{End: head.End + 1, Chain: e.chain}
	}
	return head
}

// seen returns another track's entry for the event at the start of b, if one has the
// same history, origin and bytes. Comparing costs a tenth of hashing.
func (c *cursor) seen(before *lane.Head, origin lane.Origin, b []byte) *entry {
	for _, t := range c.tracks {
		if before.End < c.verified.End || before.End >= t.known {
			continue
		}
		e := &t.entries[before.End-c.verified.End]
		if *t.chainAt(before.End) == before.Chain && e.Origin == origin && bytes.HasPrefix(b, e.Event.Event) {
			return e
		}
	}
	return nil
}

// add takes the event at known.
func (t *track) add(e *entry) {
	if t.known < t.cursor.verified.End {
		t.base = e.chain
	} else {
		t.entries = append(t.entries, *e)
	}
	if t.receipt != nil {
		t.receipt.Add(&e.digest)
	}
	t.known++
}

// note keeps the receipt for a head that known has just reached.
func (t *track) note(m *mark) {
	if t.receipt != nil {
		t.shown = shown{m.head.End, t.receipt.Sum(), m.seal}
	}
}

// adopt backs the heads of a track that sends no bytes with another's events, and
// reports whether the two disagree.
func (t *track) adopt(other *track) (disputed bool) {
	verified := t.cursor.verified.End
	for i := range t.marks {
		m := &t.marks[i]
		if m.head.End <= t.known || m.head.End > other.known {
			continue
		}
		if *other.chainAt(t.known) != *t.chainAt(t.known) || *other.chainAt(m.head.End) != m.head.Chain {
			return true
		}
		for t.known < m.head.End {
			t.add(&other.entries[t.known-verified])
		}
		t.note(m)
	}
	return false
}

func (t *track) notice(n *wire.FeedNotice) error {
	c := t.cursor
	switch reason := n.Reason.(type) {
	case *wire.FeedNotice_Needs:
		if reason.Needs > delivery.MaxCost {
			return errProtocol
		}
		t.needs, t.denied = reason.Needs, false
		c.grant()
		return nil
	case *wire.FeedNotice_Trimmed:
		t.trimmedTo = reason.Trimmed
	}
	if t.outrunFrom.IsZero() {
		t.outrunFrom = c.fetcher.loop.Now()
	}
	t.denied = true
	c.checkTrimmed()
	c.fetcher.reviewUrgently()
	return nil
}
