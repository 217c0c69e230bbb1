package kafka

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// datingPause is the least time between two requests for the cluster's height.
const datingPause = 500 * time.Millisecond

// reach is how far clients were told that a topic's lanes go. Its owner must guard it.
type reach struct {
	ends map[uint32]uint64
	by   *moment // comes after they were told
}

// moment is a time that is given a height soon after. A recovery that cannot have replaced that block has kept all
// that was known by then, which the brokers cannot say once retention has passed it.
type moment struct {
	order  uint64
	height atomic.Uint64 // 0 until it is known
}

// raise notes that a client is being told of an offset.
func (r *reach) raise(lane uint32, offset uint64, by func() *moment) {
	if offset <= r.ends[lane] {
		return
	}
	if r.ends == nil {
		r.ends = map[uint32]uint64{}
	}
	r.ends[lane] = offset
	if m := by(); r.by == nil || m.order > r.by.order {
		r.by = m
	}
}

// cover raises r to another.
func (r *reach) cover(other reach) {
	for lane, end := range other.ends {
		r.raise(lane, end, func() *moment { return other.by })
	}
}

func (r *reach) clone() reach { return reach{maps.Clone(r.ends), r.by} }

// soon returns a moment that has yet to come.
func (c *catalog) soon() *moment {
	m := c.coming.Load()
	select {
	case c.awaited <- struct{}{}:
	default:
	}
	return m
}

// date gives moments their heights until ctx ends. It follows any recovery that comes before it can.
func (c *catalog) date(ctx context.Context) {
	pause := func() bool {
		select {
		case <-time.After(datingPause):
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	for {
		select {
		case <-c.awaited:
		case <-ctx.Done():
			return
		}
		m := c.coming.Load()
		for m.height.Load() == 0 && pause() {
			c.coming.CompareAndSwap(m, &moment{order: m.order + 1})
			asking, cancel := context.WithTimeout(ctx, c.info.timeout)
			if height, err := c.lastingHeight(asking); err == nil && c.follow(asking) == nil {
				m.height.Store(height)
			}
			cancel()
		}
	}
}

// lastingHeight returns the cluster's present height, once a recovery that loses nothing could not replace that block.
func (c *catalog) lastingHeight(ctx context.Context) (height uint64, err error) {
	for range 1 + control.Redecided { // each is in a later block than the last
		result, err := blocking.Of(c.client).Submit(ctx, &wire.Request{Op: &wire.Request_DescribeCluster{DescribeCluster: &wire.DescribeCluster{}}})
		if err != nil {
			return 0, err
		}
		height = cmp.Or(height, result.GetHeight())
	}
	return height, nil
}

// lostOf says what the recoveries after a term gave up of a reach in the topic with some number, or is
// empty. The topic that now has its name may be nil.
func (c *catalog) lostOf(ctx context.Context, r reach, number uint32, term uint64, now *topic) (how string, err error) {
	if len(r.ends) == 0 {
		return "", nil
	}
	conn := blocking.Of(c.client)
	first, descends := conn.Core.KnownRecoveries().After(term)
	switch {
	case now == nil || now.number != number || first == nil:
		return "had used a topic of that name whose creation was given up", nil
	case !descends:
		return "had used it after a recovery that was itself given up", nil
	}
	return r.lostTo(first, number, func(q *wire.Query) (*wire.QueryAnswer, error) {
		found, err := conn.Ask(ctx, q)
		if found == nil {
			return nil, err
		}
		return cmp.Or(found.GetAnswer(), &wire.QueryAnswer{}), err
	})
}

// lostTo is lostOf for the first recovery since. If too few brokers answer, ask returns no answer.
func (r reach) lostTo(first *wire.Recovery, number uint32, ask func(*wire.Query) (*wire.QueryAnswer, error)) (how string, err error) {
	kept := first.GetHeight() - 1
	// Later blocks may have been decided again, with other events at the same offsets and of any date.
	sure := max(kept-min(kept, control.Redecided), first.GetDecided())
	if height := r.by.height.Load(); height != 0 && height <= sure {
		return "", nil
	}
	if how, err = r.beyond(kept, number, ask); how != "" || err != nil || sure >= kept {
		return how, err
	}
	if how, err = r.beyond(sure, number, ask); how == "" {
		return "", err
	}
	return fmt.Sprintf("may have had events from after block %d, which the recovery may have replaced with others", sure), nil
}

// beyond says how a reach passes, or may pass, where its lanes ended at a height. It is empty if it does not.
func (r reach) beyond(height uint64, number uint32, ask func(*wire.Query) (*wire.QueryAnswer, error)) (how string, err error) {
	var lanes []*wire.LaneRange
	for _, lane := range slices.Sorted(maps.Keys(r.ends)) {
		lanes = append(lanes, &wire.LaneRange{Lane: lane, To: r.ends[lane]})
	}
	found, err := ask(&wire.Query{Height: height, Question: &wire.Query_Ends{Ends: &wire.OffsetsQuery{Topic: number, Lanes: lanes}}})
	if found == nil {
		return "", err
	}
	ends := found.GetOffsets()
	if err != nil || len(ends) != len(lanes) {
		return fmt.Sprintf("may have got past block %d, and the brokers cannot say where its lanes ended there (%v)", height, err), nil
	}
	for i, lane := range lanes {
		if ends[i] < lane.To {
			return fmt.Sprintf("had reached offset %d of lane %d, and the cluster went on from offset %d", lane.To, lane.Lane, ends[i]), nil
		}
	}
	return "", nil
}
