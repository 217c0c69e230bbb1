package state

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// listPage bounds the producers in one answer.
const listPage = 1000

// list returns a page of one member's open sessions, and of its names that have none.
// One that is away is listed if it has a name, by which a Kafka gateway must be able to fence it.
// Only those who could open them see their cursors.
func (p *producers) list(env group.Env, asker identity.Peer, op *wire.ListProducers) (*wire.ProducerList, *wire.Refusal) {
	member, after := wire.MemberID(op.GetMember()), wire.SessionID(op.GetAfter())
	if env.Cluster.Member(member) == nil {
		return nil, wire.Refuse(wire.Refusal_NOT_FOUND, "there is no member %d", member)
	}
	var found []*wire.ProducerInfo
	for id, s := range p.sessions {
		if id > after && s.holder.Member == member && s.ended == nil && (!s.away || s.name != "") {
			found = append(found, &wire.ProducerInfo{
				Session: uint64(id), Name: s.name, Cursor: s.cursor,
				Open: true, Away: s.away, Holder: s.holder.Name, Batches: s.next, Idle: env.Elapsed - s.active,
			})
		}
	}
	for key, n := range p.names {
		if n.session > after && key.member == member && p.openSession(n.session) == nil {
			found = append(found, &wire.ProducerInfo{Session: uint64(n.session), Name: key.name, Cursor: n.cursor})
		}
	}
	slices.SortFunc(found, func(a, b *wire.ProducerInfo) int { return cmp.Compare(a.Session, b.Session) })
	list := &wire.ProducerList{Producers: found[:min(len(found), listPage)], More: len(found) > listPage}
	for _, info := range list.Producers {
		if asker.Member != member || !asker.Limits.Allow(identity.KindProducer, info.Name) {
			info.Cursor = nil
		}
	}
	return list, nil
}
