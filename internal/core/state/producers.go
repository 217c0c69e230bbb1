package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const (
	// SessionIdle is the elapsed time without an append or a renewal after which a session is away.
	SessionIdle = 10 * time.Minute

	// endedWindowLife is how long an ended session still answers repeats.
	endedWindowLife = time.Minute
	// namesPerProducer times max_producers bounds a member's producer names.
	namesPerProducer = 4
)

// producers is every producer session and name.
type producers struct {
	last     wire.SessionID
	sessions map[wire.SessionID]*session
	inOrder  []*session // the same, by rising id
	names    map[nameKey]name
	members  wire.PerMember[memberUse]
	// savedNames is the names' part of a snapshot. It is nil from any change of them until the next is taken.
	savedNames func() []byte
}

// session is one opening of a producer. Nothing that it points to is ever overwritten,
// so a plain copy is a snapshot.
type session struct {
	id      wire.SessionID
	holder  *identity.Peer
	name    string
	next    uint64
	cursor  []byte
	active  int64         // elapsed time of its last append, or of its end
	ended   *wire.Refusal // what its later batches get
	results [][]byte      // of the sequences just below next
	// suspended is set by a recovery, until the holder says how far it had come. Anyone may
	// have a copy of a batch that was given up, and whose events have since been sent again.
	suspended bool
	// turnedBack says that its last batch was made for former readers.
	turnedBack bool
	// away is set after SessionIdle, until the holder renews it.
	away bool
	// begun is the height at which its opening began.
	begun uint64
	// forgotten is the running hash of the results before those that it keeps. Only one that has begun has it.
	forgotten proof.Hash
	// unanswered counts its batches that the block in hand has appended beyond next.
	unanswered uint64
	// newest is the hash of its last result, or zero if that is yet to be worked out.
	newest proof.Hash
	// saved is its id, holder and name, as a snapshot has them.
	saved []byte
}

func (s *session) hold(holder identity.Peer) {
	s.holder, s.saved = &holder, wire.Encode(&wire.SessionSnapshot{Id: uint64(s.id), Holder: holder.Wire(), Name: s.name})
}

func (s *session) expected() uint64 { return s.next + s.unanswered }

type nameKey struct {
	member wire.MemberID
	name   string
}

type name struct {
	session wire.SessionID // the latest
	cursor  []byte         // as of the end of the last session that has ended
}

// memberUse is what counts against one member's limits.
type memberUse struct {
	open, names, windowBytes int
	// ended sessions, oldest first, are kept so that their later batches get a refusal
	// and not an unknown outcome.
	ended []*session
	// away has those of the open sessions that are, quietest first.
	away       []*session
	unanswered []unanswered
}

func newProducers() producers {
	return producers{sessions: map[wire.SessionID]*session{}, names: map[nameKey]name{}}
}

func (p *producers) placeOf(s *session) int {
	at, _ := slices.BinarySearchFunc(p.inOrder, s.id, func(s *session, id wire.SessionID) int { return cmp.Compare(s.id, id) })
	return at
}

func (p *producers) add(s *session) {
	p.sessions[s.id], p.inOrder = s, slices.Insert(p.inOrder, p.placeOf(s), s)
}

func (p *producers) remove(s *session) {
	at := p.placeOf(s)
	delete(p.sessions, s.id)
	p.inOrder = slices.Delete(p.inOrder, at, at+1)
}

// noteName makes a session the latest of its name.
func (p *producers) noteName(s *session) {
	p.names[s.nameKey()], p.savedNames = name{s.id, s.cursor}, nil
}

func (s *session) nameKey() nameKey { return nameKey{s.holder.Member, s.name} }

// oldest returns the lowest sequence whose result is kept.
func (s *session) oldest() uint64 { return s.next - uint64(len(s.results)) }

func byEnd(a, b *session) int {
	return cmp.Or(cmp.Compare(a.active, b.active), cmp.Compare(a.id, b.id))
}

func insertByEnd(sorted []*session, s *session) []*session {
	at, _ := slices.BinarySearchFunc(sorted, s, byEnd)
	return slices.Insert(sorted, at, s)
}

// openSession returns nil for a session that has ended or never was.
func (p *producers) openSession(id wire.SessionID) *session {
	if s := p.sessions[id]; s != nil && s.ended == nil {
		return s
	}
	return nil
}

// open starts a session, and fences the last one of the same name.
func (p *producers) open(env group.Env, holder identity.Peer, op *wire.OpenProducer) (*wire.OpenedProducer, *wire.Refusal) {
	if denial := holder.Denial(identity.KindProducer, op.GetName()); denial != nil {
		return nil, denial
	}
	key, use := nameKey{holder.Member, op.GetName()}, p.members.Of(holder.Member)
	last, known := p.names[key]
	most := env.Cluster.MaxProducers(holder.Member)
	if key.name != "" && !known {
		if err := identity.CheckName("producer", key.name); err != nil {
			return nil, wire.Refuse(wire.Refusal_INVALID, "%v", err)
		}
		if limit := namesPerProducer * most; use.names >= limit {
			return nil, wire.Refuse(wire.Refusal_LIMIT, "the member already has %d producer names; run tallylog producer forget, or raise max_producers", limit)
		}
	}
	if old := p.openSession(last.session); old != nil {
		if op.GetUnlessOpen() && !old.away {
			return nil, wire.Refuse(wire.Refusal_CONFLICT, "producer %s is open: close it first, or wait %v after its process has died", key.name, SessionIdle)
		}
		// Its caller may have given it up and tried again. One that still waits asks anew.
		if begun(env, op) < old.begun {
			return nil, wire.Refuse(wire.Refusal_FENCED, "producer %s was opened by a later request", key.name)
		}
		p.end(env, old, wire.Refuse(wire.Refusal_FENCED, "producer %s was opened again", key.name))
	} else if !p.makePlace(env, use, most) {
		setting := "max_producers"
		if env.Cluster.Participant(holder.Member) {
			setting = "member allow --producers"
		}
		return nil, wire.Refuse(wire.Refusal_LIMIT, "the member already has its %d open producers (%s)", most, setting)
	}
	p.last++
	use.open++
	s := &session{id: p.last, name: key.name, cursor: p.names[key].cursor, active: env.Elapsed, begun: begun(env, op)}
	s.hold(holder)
	p.add(s)
	if key.name != "" {
		p.noteName(s)
		if !known {
			use.names++
		}
	}
	return &wire.OpenedProducer{Session: uint64(s.id), Cursor: s.cursor, Turn: uint32(use.live())}, nil
}

// begun returns the height at which an opening began, which is the present one unless it names an earlier.
func begun(env group.Env, op *wire.OpenProducer) uint64 {
	if env.Cluster.Rules() < identity.FourthRules {
		return 0
	}
	return min(cmp.Or(op.GetBegun(), env.Height), env.Height)
}

// held returns a session if the peer has the key that opened it.
func (p *producers) held(id uint64, peer identity.Peer) (*session, *wire.Refusal) {
	s := p.sessions[wire.SessionID(id)]
	if s == nil {
		return nil, wire.Refuse(wire.Refusal_NOT_FOUND, "there is no producer session %d", id)
	}
	if s.holder.Member != peer.Member || s.holder.Key != peer.Key {
		return nil, wire.Refuse(wire.Refusal_DENIED, "producer session %d was opened with another key", id)
	}
	return s, peer.Denial(identity.KindProducer, s.name)
}

// heldWhole is held for a request that may say how many batches were acknowledged, and how. It ends a session that has fewer, or other results.
func (p *producers) heldWhole(env group.Env, id uint64, peer identity.Peer, acked *uint64, told []byte) (*session, *wire.Refusal) {
	s, refusal := p.held(id, peer)
	switch {
	case acked == nil || id > env.IDFloor:
	case refusal.GetCode() == wire.Refusal_NOT_FOUND:
		return nil, wire.Refuse(wire.Refusal_HISTORY_LOST, "the cluster no longer knows the producer's session")
	case refusal == nil && (*acked > s.next || s.toldOtherwise(*acked, told)):
		if s.ended == nil {
			p.end(env, s, lostSends())
		}
		return nil, lostSends()
	}
	return s, refusal
}

func lostSends() *wire.Refusal {
	return wire.Refuse(wire.Refusal_HISTORY_LOST, "a recovery gave up sends that were acknowledged to this producer")
}

// suspend follows a recovery.
func (p *producers) suspend() {
	for _, s := range p.inOrder {
		s.suspended = s.ended == nil
	}
}

// renew puts an open session under a newer certificate for the same key, brings it back if it is away, and may end its suspension.
func (p *producers) renew(env group.Env, peer identity.Peer, op *wire.RenewProducer) *wire.Refusal {
	s, refusal := p.heldWhole(env, op.GetSession(), peer, op.Acked, op.GetTold())
	if refusal != nil {
		return refusal
	}
	p.acknowledge(s, op.GetHad())
	if s.ended == nil {
		p.clearAway(s)
		s.hold(peer)
		s.active, s.suspended = env.Elapsed, s.suspended && op.Acked == nil
	}
	return s.ended
}

// close ends a session at its holder's wish.
func (p *producers) close(env group.Env, peer identity.Peer, op *wire.CloseProducer) *wire.Refusal {
	s, refusal := p.heldWhole(env, op.GetSession(), peer, op.Acked, op.GetTold())
	if refusal != nil {
		return refusal
	}
	p.acknowledge(s, op.GetAcked())
	if s.ended == nil {
		p.end(env, s, wire.Refuse(wire.Refusal_FENCED, "the producer was closed"))
	}
	if !op.GetForgetName() {
		return nil
	}
	if p.names[s.nameKey()].session != s.id {
		return wire.Refuse(wire.Refusal_FENCED, "producer session %d no longer has a name to forget", s.id)
	}
	delete(p.names, s.nameKey())
	p.savedNames = nil
	p.members.Of(peer.Member).names--
	return nil
}

// end refuses an open session's later batches for good. Its cursor stays with its name.
func (p *producers) end(env group.Env, s *session, why *wire.Refusal) {
	p.answer(env, p.members.Of(s.holder.Member))
	if s.name != "" {
		p.noteName(s)
	}
	p.clearAway(s)
	s.ended, s.active, s.cursor = why, env.Elapsed, nil
	use := p.members.Of(s.holder.Member)
	use.open--
	use.ended = insertByEnd(use.ended, s)
	for len(use.ended) > env.Cluster.MaxProducers(s.holder.Member) {
		oldest := use.ended[0]
		p.forget(oldest, len(oldest.results))
		p.remove(oldest)
		use.ended = use.ended[1:]
	}
}

// endRevoked ends the sessions of revoked certificates, for the members that have no place left.
func (p *producers) endRevoked(env group.Env) {
	var full []wire.MemberID
	for member, use := range p.members.All() {
		if use.live() >= env.Cluster.MaxProducers(member) {
			full = append(full, member)
		}
	}
	if len(full) == 0 { // as is usual, and each session's holder would miss the cache
		return
	}
	var revoked []*session
	for _, s := range p.inOrder {
		if s.ended == nil && slices.Contains(full, s.holder.Member) && env.Cluster.Revoked(*s.holder) {
			revoked = append(revoked, s)
		}
	}
	slices.SortFunc(revoked, byEnd)
	for _, s := range revoked {
		p.end(env, s, wire.Refuse(wire.Refusal_DENIED, "the producer's certificate is revoked"))
	}
}

// sweep finds idle sessions and frees old windows. The order of visits changes nothing.
func (p *producers) sweep(env group.Env) {
	if env.Cluster.Rules() >= identity.SixthRules {
		p.endRevoked(env)
	}
	for _, s := range p.sessions { // and not the list, which an end can shorten
		quiet := time.Duration(env.Elapsed - s.active)
		switch {
		case s.ended == nil && !s.away && quiet >= SessionIdle:
			p.idled(env, s)
		case s.ended != nil && quiet >= endedWindowLife:
			p.forget(s, len(s.results))
		}
	}
	for member := range p.members.All() {
		p.fitWindows(env, member)
	}
}
