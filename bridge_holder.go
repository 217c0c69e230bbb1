package tallylog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// HolderConfig says which group to join. All but the topics, Name and Memory is required. The functions are
// called one at a time, and one call may stand for several changes.
type HolderConfig struct {
	Group string
	// Topic, if set, must be the group's, or Hold fails with ErrNotFound.
	Topic string
	// Topics takes its place for a group of several, and must name them all. A holder gets each topic's events apart, in no order across them.
	Topics []string
	// Name is shown to all who describe the group.
	Name string
	// Memory, if set, is shared with other holders. Otherwise each has 64 MiB for reading ahead.
	Memory *HolderMemory
	// OnChange says that a lane was granted, wanted back, committed or lost, or that the holder stopped.
	OnChange func()
	// OnEvents says that some lane may have more to give.
	OnEvents func()
}

// HolderMemory bounds what any number of holders read ahead, of one client or several. Its zero value is ready for use.
type HolderMemory struct{ commons fetch.Commons }

// Holder is a worker with no handler, for bridges to other systems: its caller pulls
// events, commits offsets and gives lanes back. Most programs want a [Worker].
// It is safe for concurrent use.
type Holder struct {
	client  *Client
	config  HolderConfig
	group   joinable
	room    *room
	lanes   atomic.Pointer[heldLanes]
	stopped chan struct{}
	err     error // set before stopped closes

	// These belong to the client's loop.
	core       *worker.Holder
	held       heldLanes
	publishing bool
	closing    bool
}

// Hold joins a group. Like a worker, the holder waits out outages, and joins again if its session ends.
func (c *Client) Hold(ctx context.Context, config HolderConfig) (*Holder, error) {
	if config.OnChange == nil || config.OnEvents == nil {
		return nil, fmt.Errorf("%w: a holder needs OnChange and OnEvents", ErrInvalid)
	}
	if err := checkWorkerName(config.Name); err != nil {
		return nil, err
	}
	group, err := c.awaitGroup(ctx, config.Group, config.Topic, config.Topics, false)
	if err != nil {
		return nil, err
	}
	return c.hold(ctx, config, group)
}

func (c *Client) hold(ctx context.Context, config HolderConfig, group joinable) (*Holder, error) {
	queue := new(blocking.Callbacks)
	config.OnChange, config.OnEvents = queue.Signal(config.OnChange), queue.Signal(config.OnEvents)
	h := &Holder{client: c, config: config, group: group, stopped: make(chan struct{}), held: heldLanes{}}
	h.room = newRoom(c.conn.Loop, config.OnEvents, h.committing)
	if config.Memory != nil {
		h.room.commons = &config.Memory.commons
	}
	h.lanes.Store(new(heldLanes))
	return blocking.Await(ctx, c.conn, h.join)
}

func (h *Holder) join(done func(*Holder, error)) (cancel func()) {
	var answer sync.Once
	observer := worker.Observer{
		Joined: func(wire.WorkerID) { answer.Do(func() { done(h, nil) }) },
		Stopped: func(err error) {
			h.err = err
			close(h.stopped)
			answer.Do(func() { done(nil, err) })
			h.publishSoon()
		},
	}
	config := h.group.join(h.client, h.config.Name, observer)
	config.Commons = h.room.commons
	h.core = worker.Hold(config, (*holderUser)(h))
	h.core.StateSpeed()
	return func() { h.core.Stop(ErrClosed) }
}

// heldLanes has a holder's, by topic and number.
type heldLanes map[string]map[int]*HeldLane

// Lanes returns the lanes now held in a group of one topic, by number. The map must not be changed.
func (h *Holder) Lanes() map[int]*HeldLane {
	if all := h.LanesByTopic(); len(all) == 1 {
		for _, lanes := range all {
			return lanes
		}
	}
	return nil
}

// LanesByTopic is Lanes for any group. Every topic has the same numbers.
func (h *Holder) LanesByTopic() map[string]map[int]*HeldLane { return *h.lanes.Load() }

// Err returns nil while the holder is in its group, and then the reason that it is not.
func (h *Holder) Err() error {
	select {
	case <-h.stopped:
		if h.err != nil {
			return h.err
		}
	case <-h.client.conn.Done():
	default:
		return nil
	}
	return ErrClosed
}

// Close releases every lane and leaves the group. It returns nil only if all the lanes that it
// still held were handed over with their commits. If the group takes one first, the error matches
// ErrFenced. If ctx ends before the handover is known, it stops as a kill would, and the error matches ErrUnknown.
func (h *Holder) Close(ctx context.Context) error {
	h.client.conn.Loop.Post(func() {
		h.closing = true
		h.core.Leave()
	})
	defer context.AfterFunc(ctx, func() { h.client.conn.Loop.Post(func() { h.core.StopWaiting(ErrClosed) }) })()
	select {
	case <-h.stopped:
		if !errors.Is(h.err, ErrClosed) {
			return h.err
		}
	case <-h.client.conn.Done():
	}
	return fmt.Errorf("%w: lanes were not handed over: %w", ErrUnknown, cmp.Or(ctx.Err(), ErrClosed))
}

func (h *Holder) committing() bool {
	for _, lanes := range h.held {
		for _, l := range lanes {
			if l.core.Next() > l.core.Committed() {
				return true
			}
		}
	}
	return false
}

// publishSoon shows all the changes of one assignment at once.
func (h *Holder) publishSoon() {
	if h.publishing {
		return
	}
	h.publishing = true
	h.client.conn.Loop.Post(func() {
		h.publishing = false
		shown := heldLanes{}
		for topic, lanes := range h.held {
			shown[topic] = maps.Clone(lanes)
		}
		h.lanes.Store(&shown)
		h.config.OnChange()
	})
}

// holderUser is the side of a Holder that package worker calls.
type holderUser Holder

func (u *holderUser) Wake(core *worker.Lane) {
	h := (*Holder)(u)
	l := h.held[core.TopicName()][int(core.Number)]
	if l == nil {
		if l = newHeldLane(h, core); h.held[l.Topic] == nil {
			h.held[l.Topic] = map[int]*HeldLane{}
		}
		h.held[l.Topic][l.Lane] = l
		h.publishSoon()
	}
	if h.closing {
		core.Release()
	} else if core.Wanted() && !l.wanted.Swap(true) {
		h.publishSoon()
	}
	l.fill()
	h.config.OnEvents() // its lease may have been renewed
}

func (u *holderUser) Drop(core *worker.Lane, cause wire.Cause) {
	h := (*Holder)(u)
	l := h.held[core.TopicName()][int(core.Number)]
	delete(h.held[l.Topic], l.Lane)
	l.lost.Store(true)
	l.fail(Loss{fenceOf(core, core.Next()), causeOf(cause)})
	h.publishSoon()
}

// HeldLane is one epoch of a lane. Its Offset is where the epoch began, and its Stream
// ends with a [Loss].
type HeldLane struct {
	Fence
	*Stream

	core         *worker.Lane
	wanted, lost atomic.Bool
	committed    atomic.Uint64
}

func newHeldLane(h *Holder, core *worker.Lane) *HeldLane {
	l := &HeldLane{Fence: fenceOf(core, core.From), core: core}
	l.Stream = &Stream{client: h.client, lane: core.Number, start: core.From, next: core.From, feed: core, room: h.room, held: true, opened: core.From}
	l.committed.Store(core.From)
	core.OnAccepted = func() {
		l.committed.Store(core.Committed())
		if l.rewindDue {
			l.fill()
		}
		h.publishSoon()
	}
	return l
}

// Leased reports whether work on the lane's events may start now. Check it before each
// piece of work. When a lapsed lease is renewed, OnEvents is called.
func (l *HeldLane) Leased() bool { return !l.Lost() && l.core.Lease().Holds(l.client.conn.Loop) }

// Left returns how many events from an offset on the epoch may be given. It stops at the group's end,
// and before an event that the members have rejected.
func (l *HeldLane) Left(offset uint64) uint64 { return l.core.Left(offset) }

// Lost reports whether the epoch has ended.
func (l *HeldLane) Lost() bool { return l.lost.Load() }

// Wanted reports whether the caller should commit its work in hand and call Release.
// After the group's handoff deadline the lane is taken.
func (l *HeldLane) Wanted() bool { return l.wanted.Load() }

// Commit starts to commit every event below an offset, but none that the stream has yet
// to receive or to open. Those with a [Record.Err] are listed as rejected. Committed shows when that is done.
func (l *HeldLane) Commit(offset uint64) { l.CommitPast(offset, nil, "") }

// Rewind has the stream give its events again, from the offset that was last given to Commit.
// OnEvents is called once Peek accepts that.
func (l *HeldLane) Rewind() {
	l.client.conn.Loop.Post(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.passed = nil; l.start > l.core.Next() {
			l.drop()
			l.start = l.core.Next()
			l.room.notify()
		}
	})
}

// Gap is the offsets [From, To) of events that were passed over.
type Gap struct{ From, To uint64 }

type passedGap struct {
	Gap
	reason string
}

// CommitPast is Commit for a caller that passed over some events. Those below the offset are listed as
// rejected, with the reason, by this commit or by the later one that reaches them. The gaps must be in order.
func (l *HeldLane) CommitPast(offset uint64, gaps []Gap, reason string) {
	var passed []passedGap
	for _, gap := range gaps {
		passed = append(passed, passedGap{Gap{min(gap.From, offset), min(gap.To, offset)}, reason})
	}
	l.client.conn.Loop.Post(func() {
		l.mu.Lock()
		l.passed = slices.DeleteFunc(append(l.passed, passed...), func(gap passedGap) bool { return gap.To <= l.core.Next() })
		slices.SortStableFunc(l.passed, func(a, b passedGap) int { return cmp.Compare(a.From, b.From) })
		l.passed = slices.Compact(l.passed)
		l.mu.Unlock()
		end, unreadable := l.settle(offset)
		finish := func(to uint64) {
			for ; len(unreadable) > 0 && unreadable[0].Offset < to; unreadable = unreadable[1:] {
				if e := unreadable[0]; e.Offset >= l.core.Next() { // or else a gap has listed it
					l.core.Finish(e.Offset)
					l.core.Reject(e.Reason)
				}
			}
			l.core.Finish(to)
		}
		for _, gap := range l.passed {
			to := min(gap.To, end)
			finish(min(gap.From, end))
			for range to - min(max(gap.From, l.core.Next()), to) {
				l.core.Reject(gap.reason)
			}
		}
		finish(end)
		l.core.Hurry()
		if l.core.Owes() {
			l.fill()
		}
	})
}

// Committed returns the offset that the group is known to have accepted.
func (l *HeldLane) Committed() uint64 { return l.committed.Load() }

// Release hands the lane back in all the group's topics, along with any commit that has started.
func (l *HeldLane) Release() { l.client.conn.Loop.Post(l.core.Release) }
