package state

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// producersSnapshot is most of a Snapshot when there are thousands. It is encoded in parts, with no message for each.
type producersSnapshot struct {
	last        wire.SessionID
	sessions    []session // by rising id
	names       func() []byte
	resultBytes int // or more
}

func (p *producers) snapshot() producersSnapshot {
	sessions, kept := make([]session, len(p.inOrder)), 0
	for i, s := range p.inOrder {
		sessions[i], kept = *s, kept+len(s.results)
	}
	results := make([][]byte, 0, kept)
	for i := range sessions {
		results = append(results, sessions[i].results...)
		sessions[i].results, results = results, results[len(results):]
	}
	if p.savedNames == nil {
		names := maps.Clone(p.names)
		p.savedNames = sync.OnceValue(func() []byte { return encodeNames(names) })
	}
	const mostResultFraming = 4
	resultBytes := kept * (mostResultFraming - resultOverhead)
	for _, use := range p.members.All() {
		resultBytes += use.windowBytes
	}
	return producersSnapshot{p.last, sessions, p.savedNames, resultBytes}
}

func encodeNames(names map[nameKey]name) []byte {
	list := make([]*wire.ProducerName, 0, len(names))
	for key, n := range names {
		list = append(list, &wire.ProducerName{Member: uint32(key.member), Name: key.name, Session: uint64(n.session), Cursor: n.cursor})
	}
	slices.SortFunc(list, func(a, b *wire.ProducerName) int { return cmp.Compare(a.Session, b.Session) })
	return wire.Encode(&wire.ProducersSnapshot{Names: list})
}

// mostBytes is room for the encoding. More is made if that is too little.
func (p *producersSnapshot) mostBytes() int {
	const usualRest = 72 // of a session's numbers, hash and framing
	bytes := usualRest + p.resultBytes + len(p.names())
	for i := range p.sessions {
		bytes += usualRest + len(p.sessions[i].saved) + len(p.sessions[i].cursor)
	}
	return bytes
}

// append adds the fields of a wire.ProducersSnapshot.
func (p *producersSnapshot) append(b []byte, rules identity.Rules) []byte {
	const sessionsField = 2
	b = wire.Append(b, &wire.ProducersSnapshot{LastSession: uint64(p.last)})
	rest := new(wire.SessionSnapshot)
	for some := range slices.Chunk(p.sessions, warmTogether) {
		warmSaved(some)
		for i := range some {
			s := &some[i]
			*rest = wire.SessionSnapshot{
				Next: s.next, Cursor: s.cursor, Active: s.active, Ended: recorded(rules, s.ended), Results: s.results,
				Suspended: s.suspended, TurnedBack: s.turnedBack, Away: s.away, Begun: s.begun,
			}
			if s.forgotten != (proof.Hash{}) {
				rest.Forgotten = s.forgotten[:]
			}
			b = wire.AppendField(b, sessionsField, func(b []byte) []byte { return wire.Append(append(b, s.saved...), rest) })
		}
	}
	return append(b, p.names()...)
}

func restoreProducers(c *identity.Cluster, saved *wire.ProducersSnapshot) (producers, error) {
	p := newProducers()
	p.last = wire.SessionID(saved.GetLastSession())
	for _, w := range saved.GetSessions() {
		holder := identity.PeerFromWire(w.GetHolder())
		if c.Member(holder.Member) == nil || uint64(len(w.Results)) > w.Next || w.Away && w.Ended != nil {
			return p, errMalformed
		}
		forgotten, _ := proof.ToHash(w.Forgotten) // which is left out while it is zero
		s := &session{
			id: wire.SessionID(w.Id), name: w.Name, next: w.Next, cursor: w.Cursor, active: w.Active, ended: w.Ended, results: w.Results,
			suspended: w.Suspended, turnedBack: w.TurnedBack, away: w.Away, begun: w.Begun, forgotten: forgotten,
		}
		s.hold(holder)
		p.add(s)
		use := p.members.Of(holder.Member)
		for _, result := range s.results {
			use.windowBytes += len(result) + resultOverhead
		}
		if s.ended == nil {
			use.open++
		} else {
			use.ended = append(use.ended, s)
		}
		if s.away {
			use.away = append(use.away, s)
		}
	}
	for _, use := range p.members.All() {
		slices.SortFunc(use.ended, byEnd)
		slices.SortFunc(use.away, byEnd)
	}
	for _, w := range saved.GetNames() {
		member := wire.MemberID(w.Member)
		if c.Member(member) == nil {
			return p, errMalformed
		}
		p.names[nameKey{member, w.Name}] = name{wire.SessionID(w.Session), w.Cursor}
		p.members.Of(member).names++
	}
	return p, nil
}
