// Package session keeps a connection's fetch session, by which a client names only the partitions
// that have changed, and is told only of those with news. One that dials again is told to begin another.
package session

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
)

const (
	// A client that names more than this gets no session.
	maxPartitions, maxTopics, maxName = lane.MaxGroupTopics * identity.MaxLanes, 256, 249

	// In a request, these epochs ask for a new session, and for none.
	opening, closing = 0, -1
)

// Session is ready for use as it is. It is not safe for concurrent use.
type Session struct {
	id     int32 // 0 if there is none
	epoch  int32 // of the next request
	topics []*topic
}

type topic struct {
	name  string
	asked []kmsg.FetchRequestTopicPartition // in order
	told  map[int32]marks                   // of each
}

// marks is what an answer says of a partition beside its records.
type marks struct{ start, end int64 }

// untold differs from any that an answer has.
var untold = marks{math.MinInt64, math.MinInt64}

// Expand makes a request name all that its session has. It returns the function that then cuts its answer down to the news.
func (s *Session) Expand(q *kmsg.FetchRequest) (trim func(*kmsg.FetchResponse), errorCode int16) {
	const firstWithSessions = 7
	whole := q.SessionEpoch == opening
	switch {
	case q.Version < firstWithSessions || q.SessionEpoch <= closing:
		*s = Session{}
		return func(*kmsg.FetchResponse) {}, 0
	case whole:
		*s = Session{id: 1 + rand.Int32N(math.MaxInt32)}
	case s.id == 0 || q.SessionID != s.id:
		return nil, kerr.FetchSessionIDNotFound.Code
	case q.SessionEpoch != s.epoch:
		return nil, kerr.InvalidFetchSessionEpoch.Code
	}
	s.epoch = q.SessionEpoch%math.MaxInt32 + 1
	if !s.update(q) {
		if *s = (Session{}); !whole {
			return nil, kerr.FetchSessionIDNotFound.Code
		}
		return func(*kmsg.FetchResponse) {}, 0
	}
	if !whole {
		q.Topics = nil
		for _, t := range s.topics {
			q.Topics = append(q.Topics, kmsg.FetchRequestTopic{Topic: t.name, Partitions: t.asked})
		}
	}
	return func(r *kmsg.FetchResponse) { s.trim(r, whole) }, 0
}

func (s *Session) find(name string) *topic {
	if i := slices.IndexFunc(s.topics, func(t *topic) bool { return t.name == name }); i >= 0 {
		return s.topics[i]
	}
	return nil
}

func (t *topic) place(partition int32) (int, bool) {
	return slices.BinarySearchFunc(t.asked, partition, func(p kmsg.FetchRequestTopicPartition, number int32) int { return cmp.Compare(p.Partition, number) })
}

// update reports whether the session stays within its bounds.
func (s *Session) update(q *kmsg.FetchRequest) bool {
	for _, forgotten := range q.ForgottenTopics {
		if t := s.find(forgotten.Topic); t != nil {
			for _, number := range forgotten.Partitions {
				delete(t.told, number)
			}
		}
	}
	count := 0
	s.topics = slices.DeleteFunc(s.topics, func(t *topic) bool {
		t.asked = slices.DeleteFunc(t.asked, func(p kmsg.FetchRequestTopicPartition) bool {
			_, kept := t.told[p.Partition]
			return !kept
		})
		count += len(t.asked)
		return len(t.asked) == 0
	})
	for _, named := range q.Topics {
		t := s.find(named.Topic)
		if t == nil {
			t = &topic{name: named.Topic, told: map[int32]marks{}}
			if s.topics = append(s.topics, t); len(s.topics) > maxTopics || len(t.name) > maxName {
				return false
			}
		}
		for _, p := range named.Partitions {
			p.UnknownTags = kmsg.Tags{}
			if i, known := t.place(p.Partition); known {
				t.asked[i] = p
			} else if count++; count > maxPartitions || uint32(p.Partition) >= identity.MaxLanes {
				return false
			} else {
				t.asked = slices.Insert(t.asked, i, p)
			}
			t.told[p.Partition] = untold
		}
	}
	return true
}

func (s *Session) trim(r *kmsg.FetchResponse, whole bool) {
	r.SessionID = s.id
	for i := range r.Topics {
		t := s.find(r.Topics[i].Topic)
		r.Topics[i].Partitions = slices.DeleteFunc(r.Topics[i].Partitions, func(p kmsg.FetchResponseTopicPartition) bool {
			last, now := t.told[p.Partition], marks{p.LogStartOffset, p.HighWatermark}
			if t.told[p.Partition] = now; p.ErrorCode != 0 {
				t.told[p.Partition] = untold
			}
			return !whole && now == last && p.ErrorCode == 0 && len(p.RecordBatches) == 0
		})
	}
	if !whole {
		r.Topics = slices.DeleteFunc(r.Topics, func(t kmsg.FetchResponseTopic) bool { return len(t.Partitions) == 0 })
	}
}
