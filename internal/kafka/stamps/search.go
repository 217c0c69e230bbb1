// Package stamps finds records by their producers' timestamps. Producers stamp events as they like, and brokers index
// only when each was appended. But the cluster notes when a topic got events that were stamped ahead, so a search
// reads just those stretches, and the events that were appended from its own time on.
package stamps

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// A search reads firstWidth events of each lane, and then widening times as many, up to maxWidth. That bounds how far it reads past its answer.
const firstWidth, widening, maxWidth = 16, 16, 4 * stretchEvents

// ErrLost says that the answer may be an event that was voted lost.
var ErrLost = errors.New("was voted lost, and may have had so late a timestamp")

// Topic is what a search needs.
type Topic struct {
	Client *tallylog.Client
	Name   string
	Index  *Index
	// Ranges returns the lanes', from a read that begins now.
	Ranges func(context.Context) ([]tallylog.LaneRange, error)
}

// Found is a record's offset and timestamp.
type Found struct{ Offset, Millis int64 }

type search struct {
	Topic
	hunts map[int]*hunt
}

// hunt is the search of one lane.
type hunt struct {
	kept   span
	within []span // outside these, all events are stamped before millis
	millis int64
	next   uint64
	found  *Found
	// amidLost says that found is the first of some lost events that end at next.
	amidLost bool
}

// First returns the first kept record of some lanes that is stamped at or after a time. A lane may have none.
// A lost event may have had any timestamp, so none is passed. It is the answer if it comes just before that record
// or ends the lane, and otherwise the search fails.
func (t Topic) First(ctx context.Context, lanes []int, millis int64) (map[int]Found, error) {
	for { // again if retention overtakes it
		kept, err := t.kept(ctx, lanes)
		if err != nil {
			return nil, err
		}
		t.Index.keep(kept)
		s, found := &search{Topic: t, hunts: map[int]*hunt{}}, map[int]Found{}
		for lane, all := range kept {
			if all.from < all.to {
				s.hunts[lane] = &hunt{kept: all, millis: millis, next: all.from}
			}
		}
		if len(s.hunts) == 0 {
			return found, nil
		}
		if err = s.narrow(ctx, millis); err == nil {
			err = s.run(ctx)
		}
		if errors.Is(err, tallylog.ErrTrimmed) {
			continue
		}
		for lane, h := range s.hunts {
			if h.found != nil {
				found[lane] = *h.found
			}
		}
		return found, err
	}
}

// Archived reports whether a topic has archives.
func Archived(client *tallylog.Client, topic string) bool {
	return len(blocking.Of(client).Cluster().TopicNamed(topic).GetArchives()) > 0
}

// kept reaches as far back as the archives go.
func (t Topic) kept(ctx context.Context, lanes []int) (map[int]span, error) {
	ranges, err := t.Ranges(ctx)
	if err != nil {
		return nil, err
	}
	var archived []uint64
	if Archived(t.Client, t.Name) {
		if archived, err = t.Client.OffsetsAt(ctx, t.Name, time.Unix(0, 1)); err != nil && !errors.Is(err, tallylog.ErrTrimmed) {
			return nil, err
		}
	}
	kept := map[int]span{}
	for _, lane := range lanes {
		if lane < min(len(ranges), len(archived)) {
			kept[lane] = span{min(ranges[lane].Start, archived[lane]), ranges[lane].End}
		} else if lane < len(ranges) {
			kept[lane] = span{ranges[lane].Start, ranges[lane].End}
		}
	}
	return kept, nil
}

// read passes on the events of each lane's span, and reports whether any had one.
func (s *search) read(ctx context.Context, spanOf func(int, *hunt) span, see func(*hunt, *tallylog.Record) error) (more bool, _ error) {
	all := tallylog.Span{Topic: s.Name, From: map[int]uint64{}, To: map[int]uint64{}}
	for lane, h := range s.hunts {
		if one := spanOf(lane, h); one.from < one.to {
			all.From[lane], all.To[lane] = one.from, one.to
		}
	}
	if all.Lanes = slices.Collect(maps.Keys(all.From)); all.Lanes == nil {
		return false, nil
	}
	for record, err := range s.Client.Read(ctx, all) {
		if err == nil {
			err = see(s.hunts[record.Lane], &record)
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

func (s *search) run(ctx context.Context) (err error) {
	for width, more := uint64(firstWidth), true; more && err == nil; width = min(widening*width, maxWidth) {
		more, err = s.read(ctx, func(lane int, h *hunt) span {
			if h.isOver() {
				return span{}
			}
			for from := uint64(math.MaxUint64); from != h.next && !h.amidLost; {
				from = h.next
				h.next = s.Index.skip(lane, h.enter(), h.millis)
			}
			return span{h.next, min(h.next+width, h.kept.to)}
		}, func(h *hunt, r *tallylog.Record) error {
			if width >= stretchEvents {
				s.Index.see(r)
			}
			return h.judge(r)
		})
	}
	return err
}

func (h *hunt) isOver() bool { return h.found != nil && !h.amidLost }

// enter returns the first offset from the next on that the hunt must look at, or else the lane's end.
func (h *hunt) enter() uint64 {
	first := max(h.kept.to, h.next)
	for _, one := range h.within {
		if max(one.from, h.next) < one.to {
			first = min(first, max(one.from, h.next))
		}
	}
	return first
}

func (h *hunt) judge(r *tallylog.Record) error {
	lost, millis := errors.Is(r.Err, tallylog.ErrLost), r.Timestamp.UnixMilli()
	switch h.next = r.Offset + 1; {
	case h.isOver():
	case lost && !h.amidLost:
		h.found, h.amidLost = &Found{int64(r.Offset), h.millis}, true
	case lost:
	case millis >= h.millis && h.amidLost:
		h.amidLost = false
	case millis >= h.millis:
		h.found = &Found{int64(r.Offset), millis}
	case h.amidLost:
		return fmt.Errorf("offset %d of lane %d %w", h.found.Offset, r.Lane, ErrLost)
	}
	return nil
}
