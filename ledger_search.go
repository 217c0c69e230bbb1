package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// search is a query for a filter's records, with what retention may have taken from its answer.
type search struct {
	query *wire.Query
	// gap is set if records that the filter asks for may be gone. It is the answer at once or,
	// if the filter names one event, unless that event's record is found.
	gap      error
	oneEvent bool
	// archived, if set, is the query that would close the gap, if brokers' archives go back so far.
	archived *wire.Query
}

// newSearch asks for the filter's kept records, up to the present or to the end of their group.
func (c *Client) newSearch(ctx context.Context, filter HistoryFilter, kind wire.GroupRecord_Kind) (search, error) {
	g, err := c.findGroup(ctx, filter)
	if err != nil {
		return search{}, err
	}
	cluster := c.conn.Cluster()
	place := slices.IndexFunc(g.topics, func(id wire.TopicID) bool { return g.terms[id] != nil && g.terms[id].Name == filter.Topic })
	if place < 0 {
		if place, err = placeOf(cluster.Config, filter.Group, g.topics, filter.Topic); err != nil {
			return search{}, invalid(err)
		}
	}
	if cluster.Topic(g.topics[place]) == nil {
		return search{}, client.RefusalError(identity.TopicAbsence(cluster.Config, g.topics[place]))
	}
	q, err := filter.query(cluster, g.topics[place], kind)
	if err != nil {
		return search{}, err
	}
	var kept *wire.TopicInfo
	if g.deleted || place > 0 || !filter.Since.IsZero() || filter.Offset != nil {
		described, err := c.describeTopicSince(ctx, q.Topic, filter.Since)
		if err != nil {
			return search{}, err
		}
		kept, g.described.Floor = described.GetTopic(), described.Floor
	}
	floor, id := g.described.Floor, g.described.GetGroup().GetInfo().GetIdentity().GetId()
	from := filter.firstHeight()
	q.From.Height = max(from, floor+1)
	follows, err := c.keepToPresentGroup(ctx, g.described, q)
	if err != nil {
		return search{}, err
	}
	// A poll by height asks for the one after its last entry's.
	last := max(filter.After.height+1, filter.FromHeight) - 1
	// An id of 0 may be that of several groups under the first rules, so it pins none.
	if pinned := filter.GroupID != nil && id != 0; !pinned && from != 0 && follows != 0 && last <= follows {
		return search{}, fmt.Errorf("%w: the group %q of height %d %w: a later one has a ledger of its own", ErrRefused, filter.Group, from, ErrNotFound)
	}
	s := search{
		query:    &wire.Query{Height: g.described.Height, Question: &wire.Query_Records{Records: q}},
		oneEvent: filter.Lane != nil && filter.Offset != nil && kind != wire.GroupRecord_MOVE,
	}
	reachesFloor := max(from, id+1) <= floor && q.From.Height == floor+1
	if allGone := g.deleted && g.described.Height <= floor; reachesFloor && filter.wantsRemoved(kept, allGone) {
		s.gap = fmt.Errorf("the history of group %q up to height %d is %w", filter.Group, floor, ErrTrimmed)
		if c.conn.Cluster().Archived(g.topics[place]) {
			s.archived = proto.CloneOf(s.query)
			s.archived.GetRecords().From.Height = max(from, firstHeight(id, follows))
		}
	}
	return s, nil
}

// wantsRemoved is for a search whose heights reach below a topic's floor. One that names no
// start asks only for what is kept, so long as some of the group's time is.
func (f HistoryFilter) wantsRemoved(kept *wire.TopicInfo, allGone bool) bool {
	if !f.Since.IsZero() && !kept.GetRemovedSince() {
		return false
	}
	if f.Offset == nil {
		return f.firstHeight() != 0 || !f.Since.IsZero() || allGone
	}
	starts := kept.GetStarts()
	if f.Lane != nil {
		starts = starts[*f.Lane:][:1]
	}
	return *f.Offset < slices.Max(starts) // a commit is kept as long as its events
}

// foundGroup is one of the groups that have had a name.
type foundGroup struct {
	topics lane.Topics
	// described has its identity, and the height of its deletion or else the present one.
	described *wire.Result
	deleted   bool
	terms     identity.LastTerms // if it is deleted
}

func (c *Client) findGroup(ctx context.Context, filter HistoryFilter) (foundGroup, error) {
	version := c.conn.Cluster().Version()
	now, err := c.describeGroup(ctx, filter.Group)
	if filter.GroupID != nil && (err == nil && now.GetGroup().GetInfo().GetIdentity().GetId() != *filter.GroupID ||
		errors.Is(err, ErrNotFound) || errors.Is(err, ErrDenied)) {
		return c.findDeletedGroup(ctx, filter.Group, *filter.GroupID, err)
	}
	if err != nil {
		return foundGroup{}, err
	}
	// A description names no topic, and the name may pass to a group of another, before it or after.
	if _, err := c.conn.Describe(ctx); err != nil {
		return foundGroup{}, err
	}
	cluster := c.conn.Cluster()
	same := cluster.Version() == version
	if identity.OwnerOf(filter.Group) != "" {
		same = cluster.OwnGroup(filter.Group).GetId() == now.GetGroup().GetInfo().GetIdentity().GetId()
	}
	if same && cluster.Group(filter.Group) == nil {
		return foundGroup{}, fmt.Errorf("%w: group %q %w", ErrRefused, filter.Group, ErrNotFound)
	} else if same {
		return foundGroup{topics: lane.TopicsOf(cluster.Group(filter.Group)), described: now}, nil
	}
	return c.findGroup(ctx, filter)
}

// findDeletedGroup may fail, if there is no such group, with why the name could not be described.
func (c *Client) findDeletedGroup(ctx context.Context, name string, id uint64, undescribed error) (foundGroup, error) {
	lives, terms, err := c.pastLives(ctx, name)
	if err != nil {
		return foundGroup{}, err
	}
	for _, l := range lives {
		if id == l.id || l.id == 0 && id == l.follows {
			return foundGroup{topics: l.topics, described: l.described(id), deleted: true, terms: terms}, nil
		}
	}
	if undescribed != nil {
		return foundGroup{}, undescribed
	}
	return foundGroup{}, fmt.Errorf("%w: a group %q with id %d %w", ErrRefused, name, id, ErrNotFound)
}
