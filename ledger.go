package tallylog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lost"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// HistoryFilter picks entries of a group's history. Only Group must be set.
type HistoryFilter struct {
	Group string
	// Topic must be set too if the group has several, since its history in each is kept with that topic's events.
	Topic string
	// GroupID picks one of the groups that have had the name, even a deleted one. Without it, entries
	// are those of the present one, and a start from the time of an earlier one is ErrNotFound.
	GroupID *uint64
	Lane    *int
	// Offset keeps the commit or rejection that covers it, or the moves at it. Use it with Lane. If none is
	// found for an event that retention has removed, that is ErrTrimmed.
	Offset *uint64
	Worker uint64
	Member string
	// After goes on from an entry's Position, with the filter that gave it. If a recovery may
	// have given that entry up, that is ErrHistoryLost.
	After HistoryPosition
	// Since and FromHeight skip older entries, and make the search quicker. If retention has passed
	// where they or After start, that is ErrTrimmed. With none, it starts at the oldest entry kept.
	// It is ErrTrimmed too if retention overtakes a search that has already given an entry.
	// A recovery can use heights again, so on a cluster that has had one, a FromHeight above 1 is ErrInvalid.
	Since      time.Time
	FromHeight uint64
}

// HistoryEntry is what every entry of a group's history has.
type HistoryEntry struct {
	Group   string `json:"group"`
	GroupID uint64 `json:"group_id"` // as in GroupInfo
	// Topic is set if the group has several.
	Topic  string `json:"topic,omitempty"`
	Height uint64 `json:"height"`
	// Position is what to keep in order to go on from this entry.
	Position HistoryPosition `json:"position"`
	Time     time.Time       `json:"time"`
	Lane     int             `json:"lane"`
	Epoch    uint64          `json:"epoch"`
	Worker   uint64          `json:"worker"`
	Member   string          `json:"member"` // of the worker
}

// LedgerEntry credits a worker with the offsets [From, To). Each committed offset is in exactly one of its group's.
// One that a vote rejected has no Worker or Member, and credits nobody, whatever its Epoch.
type LedgerEntry struct {
	HistoryEntry
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Request is the id of the commit, and Signature the worker's on it. Prove fetches what was signed.
	Request   []byte `json:"request"`
	Signature []byte `json:"signature"`
}

// RejectedEvent is an event that a handler passed over.
type RejectedEvent struct {
	HistoryEntry
	Offset uint64 `json:"offset"`
	Reason string `json:"reason"`
	// Approvers names the members that voted for it, with commas between, if no worker rejected it.
	Approvers string `json:"approvers,omitempty"`
}

// LaneMove is a lane passing from Previous to Worker. Either is 0 for no owner.
type LaneMove struct {
	HistoryEntry
	Previous uint64 `json:"previous"`
	Offset   uint64 `json:"offset"`
	Cause    Cause  `json:"cause"`
}

// Ledger yields a group's accepted commits, oldest first, up to at least the moment
// of the call. It takes a role of worker, reader or admin, at a member that may read
// all the group's topics. Entries are kept as long as their events. If some may have
// gone with events that are voted lost, it yields all the others, and then [ErrLost].
func (c *Client) Ledger(ctx context.Context, filter HistoryFilter) iter.Seq2[LedgerEntry, error] {
	return history(ctx, c, filter, wire.GroupRecord_COMMIT, newLedgerEntry)
}

// Rejected yields the events that a group's handlers rejected, as Ledger does commits.
func (c *Client) Rejected(ctx context.Context, filter HistoryFilter) iter.Seq2[RejectedEvent, error] {
	return history(ctx, c, filter, wire.GroupRecord_REJECTION, newRejectedEvent)
}

// Moves yields a group's changes of owner, as Ledger does commits. A filter's Worker
// matches either side of a move.
func (c *Client) Moves(ctx context.Context, filter HistoryFilter) iter.Seq2[LaneMove, error] {
	return history(ctx, c, filter, wire.GroupRecord_MOVE, newLaneMove)
}

// foundEntry is one entry of a record. Events that were rejected for one reason share a record.
type foundEntry struct {
	*wire.GroupRecord
	offset   uint64
	position HistoryPosition
}

// entriesOf yields those of a record that was read in an era, if they match the filter's offset.
func (f HistoryFilter) entriesOf(era *identity.Era, r *wire.GroupRecord) iter.Seq[foundEntry] {
	offsets := slices.Values([]uint64{r.From})
	if r.Kind == wire.GroupRecord_REJECTION {
		offsets = r.Rejection().Offsets()
	}
	return func(yield func(foundEntry) bool) {
		for offset := range offsets {
			if (r.Kind == wire.GroupRecord_COMMIT || f.Offset == nil || offset == *f.Offset) && !yield(entryAt(era, r, offset)) {
				return
			}
		}
	}
}

func newHistoryEntry(cluster *identity.Cluster, r foundEntry) HistoryEntry {
	entry := HistoryEntry{
		Group: r.Group, GroupID: r.GroupId, Height: r.Height, Time: time.Unix(0, r.Time), Lane: int(r.Lane), Epoch: r.Epoch, Worker: r.Worker, Position: r.position,
	}
	if len(r.Topics) > 0 {
		entry.Topic = identity.TopicName(cluster.Config, wire.TopicID(r.Topic))
	}
	if r.Worker != 0 {
		entry.Member = cluster.Member(wire.MemberID(r.Member)).GetName()
	}
	return entry
}

func newLedgerEntry(cluster *identity.Cluster, r foundEntry) LedgerEntry {
	return LedgerEntry{newHistoryEntry(cluster, r), r.From, r.To, r.Request, r.Signature}
}

func newRejectedEvent(cluster *identity.Cluster, r foundEntry) RejectedEvent {
	var approvers []string
	for _, member := range r.Approvers {
		approvers = append(approvers, cluster.Member(wire.MemberID(member)).GetName())
	}
	return RejectedEvent{newHistoryEntry(cluster, r), r.offset, r.Reason, strings.Join(approvers, ",")}
}

func newLaneMove(cluster *identity.Cluster, r foundEntry) LaneMove {
	return LaneMove{newHistoryEntry(cluster, r), r.Previous, r.From, causeOf(r.Cause)}
}

func history[T any](ctx context.Context, c *Client, filter HistoryFilter, kind wire.GroupRecord_Kind, convert func(*identity.Cluster, foundEntry) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		resumed := resumption{after: filter.After}
		err := c.scanRecords(ctx, filter, kind, func(era *identity.Era, r *wire.GroupRecord) bool {
			for entry := range filter.entriesOf(era, r) {
				if resumed.admits(entry.position) && !yield(convert(c.conn.Cluster(), entry), nil) {
					return false
				}
			}
			return !resumed.seeking || r.Height == filter.After.height
		})
		if err == nil && resumed.seeking {
			err = errOtherFilter
		}
		if err != nil {
			var none T
			yield(none, err)
		}
	}
}

// scanRecords visits the matching records, with the era in which they are read, until visit returns false.
func (c *Client) scanRecords(ctx context.Context, filter HistoryFilter, kind wire.GroupRecord_Kind, visit func(*identity.Era, *wire.GroupRecord) bool) error {
	for tryArchives := true; ; {
		var begun bool
		var givenUp error
		s, basis, err := blocking.InOneHistory(ctx, c.conn, func(ctx context.Context) (search, error) { return c.newSearch(ctx, filter, kind) })
		if s.archived != nil && tryArchives {
			s.query, s.gap, tryArchives = s.archived, nil, false
		}
		if basis.Era != nil && (err == nil || errors.Is(err, ErrNotFound)) { // a recovery may have given the group up too
			err = cmp.Or(filter.checkStart(basis.Era, c.conn.Core.Recovery() != ""), err)
		}
		if err == nil && (s.gap == nil || s.oneEvent) {
			basis.Height = s.query.Height
			err = c.scanPages(ctx, s.query, func(page *wire.Attested) bool {
				if givenUp = c.conn.CheckKept(basis); givenUp != nil {
					return false
				}
				begun = begun || len(page.Answer.Records) > 0
				return !slices.ContainsFunc(page.Answer.Records, func(r *wire.GroupRecord) bool { return !visit(basis.Era, r) })
			})
			if err != nil {
				givenUp = c.conn.CheckKept(basis)
			}
		}
		if givenUp != nil && begun {
			return givenUp
		} else if givenUp != nil {
			continue
		}
		if err == nil && !begun {
			return s.gap
		} else if errors.Is(err, ErrLost) && s.oneEvent && begun {
			return nil
		}
		// Retention may have moved since the query was made. Before the first record, it can be made again.
		if !errors.Is(err, ErrTrimmed) || begun {
			return err
		}
	}
}

// keepToPresentGroup makes q pass over the records of earlier groups of the name, given a
// description of the present one. It returns the last height that may be such a group's, or 0.
func (c *Client) keepToPresentGroup(ctx context.Context, described *wire.Result, q *wire.RecordsQuery) (follows uint64, err error) {
	identity := described.GetGroup().GetInfo().GetIdentity()
	if identity.GetId() == 0 {
		return c.keepToPresentGroupOfFirstRules(ctx, described, q)
	}
	q.From.Height = max(q.From.Height, firstHeight(identity.Id, identity.Follows))
	return identity.Follows, nil
}

// firstHeight is where a group's records begin. Under the fifth rules, a vote can pass an event in the block that makes the group.
func firstHeight(id, follows uint64) uint64 { return max(id, follows+1) }

// scanPages visits the pages of a query for records until visit returns false. It goes on past
// steps that are voted lost, and then ends with ErrLost, since they may have had some.
func (c *Client) scanPages(ctx context.Context, q *wire.Query, visit func(*wire.Attested) bool) (gap error) {
	for end, resume := q.Height, uint64(0); ; {
		page, err := c.conn.Ask(ctx, q)
		q = proto.CloneOf(q)
		records := q.GetRecords()
		if errors.Is(err, ErrNotFound) && resume == 0 {
			voted := c.conn.Cluster().Lost().Of(wire.TopicID(records.Topic)).Steps
			if i := slices.IndexFunc(voted, func(s lost.Steps) bool { return records.From.GetHeight() <= s.Height && s.After < end }); i >= 0 {
				q.Height, resume = voted[i].After, voted[i].Height+1
				if gap = (lostRecords{voted[i]}); q.Height == 0 { // they were the oldest on the brokers, but an archive may have earlier ones
					kept, err := c.describeTopicSince(ctx, records.Topic, time.Time{})
					if err != nil {
						return err
					}
					q.Height = min(kept.GetFloor(), voted[i].Height, end)
				}
				continue
			}
		}
		switch {
		case err != nil || !visit(page):
			return err
		case page.Answer.Next != nil:
			records.From = page.Answer.Next
		case resume > 0:
			records.From, q.Height, resume = &wire.RecordsPlace{Height: resume}, end, 0
		default:
			return gap
		}
	}
}

// lostRecords is an ErrLost.
type lostRecords struct{ lost.Steps }

func (lostRecords) Unwrap() error { return ErrLost }

func (e lostRecords) Error() string {
	return fmt.Sprintf("some entries up to height %d may be missing: that part of the history is lost, as the members have voted", e.Height)
}

func (f HistoryFilter) query(cluster *identity.Cluster, id wire.TopicID, kind wire.GroupRecord_Kind) (*wire.RecordsQuery, error) {
	topic := cluster.Topic(id)
	q := &wire.RecordsQuery{
		Group: f.Group, Topic: topic.GetId(), Kind: kind, From: &wire.RecordsPlace{Height: f.firstHeight()}, Offset: f.Offset, Worker: f.Worker,
		Since: wire.Time(f.Since),
	}
	if kind == wire.GroupRecord_MOVE {
		q.Offset = nil // brokers match only a range, and a move's is empty
	}
	if f.Lane != nil {
		if err := checkLane(topic, *f.Lane); err != nil {
			return nil, err
		}
		q.Lane = new(uint32(*f.Lane))
	}
	if f.Member != "" {
		member, err := blocking.MemberNamed(cluster, f.Member)
		if err != nil {
			return nil, err
		}
		q.Member = new(uint32(member))
	}
	return q, nil
}
