package stamps

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// window is the blocks of the times [from, to).
type window struct{ from, to int64 }

// nanosOf takes a timestamp's milliseconds, and stops at the ends of block time.
func nanosOf(millis int64) int64 {
	if millis > math.MaxInt64/int64(time.Millisecond) {
		return math.MaxInt64
	}
	return max(millis, 0) * int64(time.Millisecond)
}

// windowsOf returns where a topic's leads allow for events that are stamped at or after a time.
func windowsOf(leads []*wire.Lead, stamp int64) (windows []window) {
	if len(leads) == 0 { // the cluster's rules keep none
		return []window{{0, math.MaxInt64}}
	}
	for _, l := range leads {
		if from := max(l.GetFrom(), stamp-l.GetAhead()); from <= l.GetThrough() {
			windows = append(windows, window{from, min(l.GetThrough(), math.MaxInt64-1) + 1})
		}
	}
	return windows
}

// narrow confines each lane's hunt to the events that its topic's leads allow to be stamped at or after a time,
// and to those appended from then on. A lane with lost events is left whole, since they may have no date.
func (s *search) narrow(ctx context.Context, millis int64) error {
	conn := blocking.Of(s.Client)
	now, err := conn.BlockTime(ctx) // before the leads, which then tell of any step back
	if err != nil {
		return err
	}
	id := conn.Cluster().TopicNamed(s.Name).GetId()
	described, err := conn.Submit(ctx, &wire.Request{Op: &wire.Request_DescribeTopic{DescribeTopic: &wire.DescribeTopic{Topic: id, Since: 1}}})
	if err != nil {
		return err
	}
	windows := append(windowsOf(described.GetTopic().GetLeads(), nanosOf(millis)), window{onTime(millis), math.MaxInt64})
	cuts, err := s.cuts(ctx, windows, now.UnixNano())
	if err != nil {
		return err
	}
	for number, h := range s.hunts {
		if _, lost := conn.Cluster().Lost().Next(lane.ID{Topic: wire.TopicID(id), Number: uint32(number)}, h.kept.from); lost {
			h.within = []span{h.kept}
			continue
		}
		offset := func(at int64) uint64 {
			switch {
			case at <= 0:
				return 0
			case at > now.UnixNano():
				return math.MaxUint64
			}
			return lane.At(cuts[at], number)
		}
		for _, w := range windows {
			h.within = append(h.within, span{offset(w.from), offset(w.to)})
		}
	}
	return nil
}

// cuts returns the lanes' offsets at each end of some windows, if that is in the past.
func (s *search) cuts(ctx context.Context, windows []window, now int64) (map[int64][]uint64, error) {
	var times []int64
	for _, w := range windows {
		times = append(times, w.from, w.to)
	}
	slices.Sort(times)
	var mu sync.Mutex
	cuts := map[int64][]uint64{}
	asking, ctx := errgroup.WithContext(ctx)
	for _, at := range slices.Compact(times) {
		if at <= 0 || at > now {
			continue
		}
		asking.Go(func() error {
			offsets, err := s.Client.OffsetsAt(ctx, s.Name, time.Unix(0, at))
			mu.Lock()
			defer mu.Unlock()
			if cuts[at] = offsets; errors.Is(err, tallylog.ErrTrimmed) && len(offsets) > 0 { // so all that is kept came later
				return nil
			}
			return err
		})
	}
	return cuts, asking.Wait()
}

// onTime returns the earliest block time of an event that has a timestamp, and of whose lead the cluster made no note.
func onTime(millis int64) int64 { return nanosOf(millis) - int64(state.UsualLead) }
