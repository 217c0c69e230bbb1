package queries

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// A page of records ends at pageBytes, or after pageReads reads of the history.
const (
	pageBytes = 256 << 10
	pageReads = 32
)

func refuse(code wire.Refusal_Code, reason string) *wire.QueryAnswer {
	return &wire.QueryAnswer{Refusal: wire.Refuse(code, "%s", reason)}
}

// deny returns nil if the peer may ask about the topic.
func (s *Server) deny(peer identity.Peer, topic wire.TopicID, roles identity.Roles) *wire.QueryAnswer {
	return denyIn(s.cfg.Trust.Cluster(), peer, topic, roles)
}

func denyIn(c *identity.Cluster, peer identity.Peer, topic wire.TopicID, roles identity.Roles) *wire.QueryAnswer {
	switch {
	case !peer.Roles.Has(roles):
		return refuse(wire.Refusal_DENIED, "that takes one of these roles: "+roles.String())
	case topic != 0 && c.Topic(topic) == nil:
		return &wire.QueryAnswer{Refusal: identity.TopicAbsence(c.Config, topic)}
	case !c.MayRead(peer.Member, topic):
		return refuse(wire.Refusal_DENIED, "the member may not read the topic")
	}
	if denial := c.TopicDenial(peer, topic); denial != nil {
		return &wire.QueryAnswer{Refusal: denial}
	}
	return nil
}

// recalling returns the cluster with its forgotten topics.
func (s *Server) recalling() (*identity.Cluster, error) {
	c, last := s.cfg.Trust.Cluster(), s.last.Load()
	if len(c.Config.Topics) == int(identity.LastTopic(c.Config)) {
		return c, nil
	} else if last == nil {
		return nil, datadir.ErrMissing
	}
	return last.topics().RecalledIn(c), nil
}

const historyRoles = identity.Reader | identity.Worker | identity.Admin

func (s *Server) ends(peer identity.Peer, height uint64, q *wire.OffsetsQuery) (*wire.QueryAnswer, error) {
	if denial := s.deny(peer, wire.TopicID(q.GetTopic()), historyRoles); denial != nil {
		return denial, nil
	}
	return s.offsets(s.cfg.History, q, func(id lane.ID) (uint64, error) { return s.cfg.History.EndAt(id, height) })
}

func (s *Server) offsets(h History, q *wire.OffsetsQuery, lookUp func(lane.ID) (uint64, error)) (*wire.QueryAnswer, error) {
	topic := wire.TopicID(q.Topic)
	lanes := s.cfg.Trust.Cluster().Topic(topic).GetLanes()
	answer := &wire.QueryAnswer{}
	for i, r := range q.Lanes {
		if r.Lane >= lanes || i > 0 && r.Lane <= q.Lanes[i-1].Lane {
			return refuse(wire.Refusal_INVALID, "the lanes must be the topic's, in rising order"), nil
		}
		id := lane.ID{Topic: topic, Number: r.Lane}
		offset, err := lookUp(id)
		if err != nil {
			return nil, err
		}
		offset = min(max(offset, r.From), r.To)
		if answer.Offsets = append(answer.Offsets, offset); q.Chains {
			head, err := h.HeadAt(id, offset)
			if err != nil {
				return nil, err
			}
			answer.Chains = append(answer.Chains, head.Chain[:])
		}
	}
	return answer, nil
}

func offsetAt(h History, q *wire.OffsetsQuery, id lane.ID) (offset uint64, err error) {
	switch a, ok := h.(archived); {
	case !q.Archived:
		offset, err = h.OffsetAt(id, q.Time)
	case ok && q.Exact && q.Time == 0:
		offset, err = a.archive.Start(a.member, id)
	case ok:
		offset, err = a.offsetAt(id, q.Time)
	default:
		err = datadir.ErrTrimmed
	}
	if errors.Is(err, datadir.ErrUndated) && !q.Exact { // a read that starts there is told of them all
		err = nil
	}
	return offset, err
}

func (s *Server) event(h History, peer identity.Peer, q *wire.EventQuery, bundle *fetch) (*wire.QueryAnswer, error) {
	id := lane.ID{Topic: wire.TopicID(q.Topic), Number: q.Lane}
	if denial := s.deny(peer, id.Topic, identity.Reader); denial != nil {
		return denial, nil
	}
	if _, gone := s.cfg.Trust.Cluster().Lost().At(id, q.Offset); gone {
		return nil, datadir.ErrLost
	}
	facts, err := factsOf(h, id, q.Offset, bundle)
	if err != nil {
		return nil, err
	}
	if !q.Indexed {
		facts.Index = nil
	}
	facts.TopicName = s.cfg.Trust.Cluster().Topic(id.Topic).GetName()
	if q.InputTopic != 0 {
		cluster, err := s.recalling()
		if err != nil {
			return nil, err
		}
		facts.InputTopic = &wire.Topic{Id: q.InputTopic, Name: cluster.Topic(wire.TopicID(q.InputTopic)).GetName()}
	}
	if number, _ := lane.Event(facts.Event).Packing(); number > 0 {
		if facts.Dictionary, err = s.dictionary(&wire.Dictionary{Number: uint32(number)}); err != nil {
			return nil, err
		}
	}
	return &wire.QueryAnswer{Event: facts}, nil
}

func factsOf(h History, id lane.ID, offset uint64, bundle *fetch) (*wire.EventFacts, error) {
	source, err := h.SourceOf(id, offset)
	switch a, ok := h.(archived); {
	case errors.Is(err, datadir.ErrTrimmed) && ok:
		return a.facts(id, offset)
	case errors.Is(err, datadir.ErrElsewhere) && bundle.found == nil:
		bundle.wanted = []payloads.Part{source.Elsewhere}
	case errors.Is(err, datadir.ErrElsewhere):
		source, err = source.In(bundle.found[0])
	}
	if err != nil {
		return nil, err
	}
	return extract.Appended{Batch: source.Batch, Member: source.Origin.Member, Block: extract.Block{Height: source.Height, Time: source.Origin.Time}}.Facts(source.Index), nil
}

// dictionary finds one by its number, or else by its hash. They are public.
func (s *Server) dictionary(asked *wire.Dictionary) (*wire.Dictionary, error) {
	if last := s.last.Load(); last != nil {
		all := last.versions.Dictionaries
		if found := cmp.Or(all.Numbered(lane.DictionaryNumber(asked.GetNumber())), all.Hashed(asked.GetHash())); found != nil {
			return found, nil
		}
	}
	return nil, datadir.ErrMissing
}

func (s *Server) records(h History, peer identity.Peer, height uint64, q *wire.RecordsQuery) (*wire.QueryAnswer, error) {
	topic := wire.TopicID(q.Topic)
	if denial := s.deny(peer, topic, historyRoles); denial != nil {
		return denial, nil
	}
	if denial := peer.HistoryDenial(q.Group); denial != nil {
		return &wire.QueryAnswer{Refusal: denial}, nil
	}
	above, err := heightBefore(h, q)
	if err != nil {
		return nil, err
	}
	cluster, err := s.recalling()
	if err != nil {
		return nil, err
	}
	closed := func(id uint32) bool { return denyIn(cluster, peer, wire.TopicID(id), historyRoles) != nil }
	// A record of the first rules names no topic, so a deleted group's may be of any.
	mayGetUnnamed := sync.OnceValue(func() bool {
		for id := identity.LastTopic(cluster.Config); id > 0 && cluster.Group(q.Group).GetTopic() != q.Topic; id-- {
			if closed(id) {
				return false
			}
		}
		return true
	})
	p, since := page{query: q, answer: &wire.QueryAnswer{}}, h.Since(q.Since)
	for reads := 0; above < height; reads++ {
		if reads == pageReads {
			p.answer.Next = &wire.RecordsPlace{Height: above + 1}
			break
		}
		records, through, err := h.Records(topic, above)
		if err != nil {
			return nil, err
		}
		for _, r := range records {
			switch _, old := h.(archived); {
			case old && r.Height <= height && passes(q, r):
				return p.answer, nil
			case r.Height > height || !since(r.Height, r.Time) || !matches(q, r):
			case r.Topic == 0 && !mayGetUnnamed():
				return refuse(wire.Refusal_DENIED, "a deleted group's records from the first rules are only for those who may read every topic"), nil
			case slices.ContainsFunc(r.Topics, closed): // a commit tells of all its group's topics
				return refuse(wire.Refusal_DENIED, "the history of a group of several topics is only for those who may read them all"), nil
			case !p.add(r):
				return p.answer, nil
			}
		}
		above = through
	}
	return p.answer, nil
}

// heightBefore returns a height at or below which no record matches a query.
func heightBefore(h History, q *wire.RecordsQuery) (uint64, error) {
	var byTime, byEvent uint64
	var timeErr, eventErr error
	if q.Since > 0 {
		byTime, timeErr = h.HeightBefore(wire.TopicID(q.Topic), q.Since)
	}
	if q.Lane != nil && q.Offset != nil {
		byEvent, eventErr = h.HeightBeforeEvent(lane.ID{Topic: wire.TopicID(q.Topic), Number: *q.Lane}, *q.Offset)
	}
	return max(max(q.From.GetHeight(), 1)-1, byTime, byEvent), errors.Join(timeErr, eventErr)
}

// page is an answer being filled with records.
type page struct {
	query  *wire.RecordsQuery
	answer *wire.QueryAnswer
	bytes  int
	// The height of the last record offered, and how many of that height came before it.
	height uint64
	index  uint32
}

// add takes the next matching record, or reports that the page is full.
func (p *page) add(r *wire.GroupRecord) bool {
	p.index++
	if r.Height != p.height {
		p.height, p.index = r.Height, 0
	}
	if from := p.query.From; r.Height == from.GetHeight() && p.index < from.GetSkip() {
		return true
	}
	if p.bytes >= pageBytes {
		p.answer.Next = &wire.RecordsPlace{Height: p.height, Skip: p.index}
		return false
	}
	p.bytes += proto.Size(r)
	p.answer.Records = append(p.answer.Records, r)
	return true
}

func matches(q *wire.RecordsQuery, r *wire.GroupRecord) bool {
	// An earlier group of the name may have been of a topic that the asker may not read.
	return r.Group == q.Group && (r.Topic == q.Topic || r.Topic == 0) && r.Kind == q.Kind &&
		(q.Lane == nil || r.Lane == *q.Lane) &&
		(q.Member == nil || r.Worker != 0 && r.Member == *q.Member) &&
		(q.Offset == nil || r.From <= *q.Offset && *q.Offset < r.To) &&
		(len(q.Request) == 0 || bytes.Equal(r.Request, q.Request)) &&
		(q.Worker == 0 || r.Worker == q.Worker || r.Previous == q.Worker)
}

// lastBlock is what some questions need of the last executed block. It holds on to no payloads.
type lastBlock struct {
	height     uint64
	cluster    *identity.Cluster
	lanes      *state.LaneView
	versions   control.Versions
	steady     int64
	recoveries control.Recoveries
	archives   [][]*wire.ArchiveStanding
	time       int64
	steps      control.Steps
	topics     func() identity.LastTerms // found once for each configuration
}

// Outlined takes the lanes as of each block. It is safe from any loop.
func (s *Server) Outlined(o *state.Outcome) {
	next := &lastBlock{o.Height, o.Cluster, o.Lanes, o.Versions, o.Steady, o.Recoveries, o.Archives, o.Time, o.Steps, nil}
	if last := s.last.Load(); last != nil && last.cluster == o.Cluster {
		next.topics = last.topics
	} else {
		next.topics = sync.OnceValue(o.Versions.LastTerms)
	}
	s.last.Store(next)
	s.notePing(o.Answers)
}

// outline describes a topic as of the last executed block, so that a read can start without a quorum.
func (s *Server) outline(peer identity.Peer, name string) (*wire.QueryAnswer, error) {
	last := s.last.Load()
	if last == nil {
		return nil, datadir.ErrMissing
	}
	topic := last.cluster.TopicNamed(name)
	id := wire.TopicID(topic.GetId())
	if denial := s.deny(peer, id, historyRoles); denial != nil {
		return denial, nil
	}
	info := &wire.TopicInfo{Splits: last.lanes.Splits(id)}
	for number := range topic.GetLanes() {
		l := lane.ID{Topic: id, Number: number}
		info.Starts, info.Ends = append(info.Starts, last.lanes.Start(l)), append(info.Ends, last.lanes.End(l))
	}
	return &wire.QueryAnswer{Topic: topic, Lanes: &wire.Result{Height: last.height, Value: &wire.Result_Topic{Topic: info}}}, nil
}

// readership answers once the broker has executed the event that names the version. It leaves
// out the latest version and the time, so that brokers at different heights agree.
func (s *Server) readership(peer identity.Peer, q *wire.ReadershipQuery) (*wire.QueryAnswer, error) {
	id := lane.ID{Topic: wire.TopicID(q.Event.GetTopic()), Number: q.Event.GetLane()}
	cluster, err := s.recalling()
	if err != nil {
		return nil, err
	} else if denial := denyUnlessArchiver(cluster, peer, id.Topic); denial != nil {
		return denial, nil
	}
	last := s.last.Load()
	if last == nil || !last.hasExecuted(id, q.Event.GetOffset()) {
		return nil, datadir.ErrMissing
	}
	answer := &wire.QueryAnswer{Recovery: last.recoveries.Term()}
	if readers := last.versions.Readership(id.Topic, q.Version); q.Version <= readers.LatestVersion {
		answer.Readership = &wire.Readership{Keys: readers.Keys, Generations: readers.Generations, Beacon: readers.Beacon, LatestVersion: q.Version}
	}
	return answer, nil
}

// hasExecuted holds for any event of a topic that has been forgotten, which archives and proofs may still have.
func (b *lastBlock) hasExecuted(id lane.ID, offset uint64) bool {
	topic := b.cluster.Topic(id.Topic)
	if topic == nil {
		return uint32(id.Topic) < identity.LastTopic(b.cluster.Config)
	}
	return id.Number < topic.Lanes && offset < b.lanes.End(id)
}
