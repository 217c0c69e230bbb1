package queries

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// archived is the history with the archive below it, for one member.
type archived struct {
	History
	archive datadir.Archive
	member  wire.MemberID
}

func (a archived) HeightBefore(topic wire.TopicID, time int64) (uint64, error) {
	height, err := a.History.HeightBefore(topic, time)
	return a.heightShortOf(height, err, lane.ID{Topic: topic}, datadir.Reaching(a.Since(time)))
}

func (a archived) HeightBeforeEvent(id lane.ID, offset uint64) (uint64, error) {
	height, err := a.History.HeightBeforeEvent(id, offset)
	return a.heightShortOf(height, err, id, datadir.PastOffset(offset))
}

// heightShortOf takes what the folder gave, which is 0 if that does not reach back so far.
func (a archived) heightShortOf(height uint64, err error, id lane.ID, met datadir.Goal) (uint64, error) {
	if height == 0 && err == nil {
		err = a.archive.Find(a.member, id, met, func(s datadir.ArchivedStep) error {
			height = s.After
			return within(s, met)
		})
	}
	return height, err
}

// within gives ErrTrimmed if a goal was met before the archive's first step.
func within(s datadir.ArchivedStep, met datadir.Goal) error {
	if !met.Holds(s.Extent) {
		return datadir.ErrTrimmed
	}
	return nil
}

func (a archived) Records(topic wire.TopicID, above uint64) (records []*wire.GroupRecord, through uint64, err error) {
	if records, through, err = a.History.Records(topic, above); !errors.Is(err, datadir.ErrTrimmed) {
		return records, through, err
	}
	err = a.archive.Find(a.member, lane.ID{Topic: topic}, func(_ lane.Head, height uint64, _ int64) bool { return height > above }, func(s datadir.ArchivedStep) error {
		if through = s.Height; s.After > above {
			return datadir.ErrTrimmed
		}
		encoded, err := s.Records()
		if err == nil {
			records, err = encoded.Decode()
		}
		return err
	})
	return slices.DeleteFunc(records, func(r *wire.GroupRecord) bool { return r.Height <= above }), through, err
}

func (a archived) HeadAt(id lane.ID, offset uint64) (head lane.Head, err error) {
	if head, err = a.History.HeadAt(id, offset); !errors.Is(err, datadir.ErrTrimmed) {
		return head, err
	}
	err = a.archive.Find(a.member, id, datadir.PastOffset(offset), func(s datadir.ArchivedStep) error {
		run, err := s.Run()
		if err = cmp.Or(within(s, datadir.PastOffset(offset)), err); err == nil {
			head = run.Head(int(offset - s.Start.End))
		}
		return err
	})
	return head, err
}

// offsetAt is OffsetAt for a time that retention has passed. A time of 0 finds where the archive begins.
func (a archived) offsetAt(id lane.ID, time int64) (offset uint64, err error) {
	since, undated := a.Since(time), false
	err = a.archive.Find(a.member, id, datadir.Reaching(since), func(s datadir.ArchivedStep) error {
		offset = s.Start.End
		begun := time == 0 || since(s.After, s.Since)
		if !begun {
			run, err := s.Run()
			if err != nil {
				return err
			}
			for i, e := range run.Entries {
				if e.Event != nil && !since(cmp.Or(e.Origin.Height, s.Height), e.Origin.Time) {
					offset = s.Start.End + uint64(i) + 1
				}
			}
			rest := run.Entries[offset-s.Start.End:]
			undated = len(rest) > 0 && rest[0].Event == nil
		}
		if time != 0 && offset > 0 && offset == s.Start.End && (begun || s.Cut) {
			return datadir.ErrTrimmed
		}
		return nil
	})
	if err == nil && undated {
		err = datadir.ErrUndated
	}
	return offset, err
}

func (a archived) facts(id lane.ID, offset uint64) (facts *wire.EventFacts, err error) {
	err = a.archive.Find(a.member, id, datadir.PastOffset(offset), func(s datadir.ArchivedStep) (err error) {
		if err = within(s, datadir.PastOffset(offset)); err == nil {
			facts, err = s.Facts(offset)
		}
		return err
	})
	return facts, err
}

// passes reports whether a commit is beyond the one event that is asked about, so that years of later steps need no search.
func passes(q *wire.RecordsQuery, r *wire.GroupRecord) bool {
	return q.Lane != nil && q.Offset != nil && r.Kind == wire.GroupRecord_COMMIT && r.Group == q.Group && r.Lane == *q.Lane && r.From > *q.Offset
}

// seal gives what the head of an archive rests on. Splits are only ever added, so the latest serve any step.
func (s *Server) seal(peer identity.Peer, topic wire.TopicID, query *wire.Query) (*wire.QueryAnswer, error) {
	last := s.last.Load()
	if last == nil {
		return nil, datadir.ErrMissing
	}
	if denial := denyUnlessArchiver(s.cfg.Trust.Cluster(), peer, topic); denial != nil {
		return denial, nil
	}
	index, listed := identity.TopicIndex(last.cluster.Config, topic)
	if !listed || index >= len(last.archives) {
		return refuse(wire.Refusal_NOT_FOUND, "there is no such topic"), nil
	}
	seal, time, err := s.cfg.History.SealAt(topic, query.Height)
	link := extract.Last(seal)
	info := &wire.TopicInfo{Splits: last.lanes.Splits(topic), Retention: &wire.TopicRetention{}}
	if query.TimeSteps && seal.GetDisk() == 0 { // by which an archive with no step shows that the last has expired
		info.Retention.Next = &wire.ExtractSeal{Since: seal.GetSince()}
	}
	for _, a := range last.archives[index] {
		info.Retention.Archives = append(info.Retention.Archives, &wire.ArchiveStanding{Member: a.Member, From: a.From, Expired: a.Expired})
	}
	return &wire.QueryAnswer{
		Seal: link.Hash[:], Time: time, TimeSteps: last.stepsFor(query, query.Height), Topic: last.cluster.Topic(topic),
		Lanes: &wire.Result{Height: link.Height, Value: &wire.Result_Topic{Topic: info}},
	}, err
}

// stepsFor returns those of block time up to a height, if a query asks for them.
func (b *lastBlock) stepsFor(query *wire.Query, height uint64) control.Steps {
	return slices.DeleteFunc(slices.Clone(b.steps), func(s *wire.TimeStep) bool { return !query.TimeSteps || s.Height > height })
}

// listing lets an archive show that it need go no further. It also says when each was taken off the list.
func (s *Server) listing(peer identity.Peer, query *wire.Query) (*wire.QueryAnswer, error) {
	last, q := s.last.Load(), query.GetListing()
	if last == nil || last.time < q.GetTime() {
		return nil, datadir.ErrMissing
	} else if err := last.cluster.ArchiverDenial(peer); err != nil {
		return refuse(wire.Refusal_DENIED, err.Error()), nil
	}
	answer := &wire.QueryAnswer{Topic: &wire.Topic{}, TimeSteps: last.stepsFor(query, last.height), HasTimeSteps: query.TimeSteps}
	for _, t := range last.cluster.Config.Topics {
		if t.Name == q.GetTopic() { // even if it is deleted
			answer.Topic.Archives = t.Archives
		}
	}
	former := &wire.TopicInfo{Retention: &wire.TopicRetention{Archives: last.versions.Unlistings(q.GetTopic())}}
	answer.Lanes = &wire.Result{Value: &wire.Result_Topic{Topic: former}}
	return answer, nil
}

// denyUnlessArchiver is deny for what an archive keeps beside the events.
func denyUnlessArchiver(c *identity.Cluster, peer identity.Peer, topic wire.TopicID) *wire.QueryAnswer {
	if c.Archives(peer, topic) {
		return nil
	}
	return denyIn(c, peer, topic, historyRoles|identity.Archiver)
}
