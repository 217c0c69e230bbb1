package tallylog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// likelyLanes is what a reader counts for until it opens one, or the first of a crowd would each take all the memory.
const likelyLanes = 32

// Reader streams a changing set of one topic's lanes, outside any group. For a fixed
// set, [Client.Read] is simpler. A client's readers share the memory for reading ahead. It is safe for concurrent use.
type Reader struct {
	client   *Client
	topic    *wire.Topic
	room     *room
	buffered atomic.Int64
	begun    func() // stops counting likelyLanes for it

	// These belong to the client's loop.
	fetcher  *fetch.Fetcher // nil once closed
	streams  map[uint32]*Stream
	unwatch  func()
	weighing bool
}

// OpenReader returns a reader with no lane open. It calls onEvents whenever a stream may
// have more to give, one call at a time.
func (c *Client) OpenReader(ctx context.Context, topicName string, onEvents func()) (*Reader, error) {
	if onEvents == nil {
		return nil, fmt.Errorf("%w: a reader needs onEvents", ErrInvalid)
	}
	if err := c.mayRead(); err != nil {
		return nil, err
	}
	c.conn.ReaderLanes.Add(likelyLanes)
	begun := sync.OnceFunc(func() { c.conn.ReaderLanes.Add(-likelyLanes) })
	// The client may have slept through a recovery that gave the topic's id to another.
	o, err := c.conn.AnyOutline(ctx, topicName)
	if err != nil {
		begun()
		return nil, err
	}
	r := &Reader{client: c, topic: o.Topic, begun: begun, streams: map[uint32]*Stream{}}
	r.room = newRoom(c.conn.Loop, new(blocking.Callbacks).Signal(onEvents), func() bool { return false })
	c.conn.Loop.Post(func() {
		r.fetcher = fetch.New(fetch.Config{
			Client: c.conn.Core, Topic: wire.TopicID(o.Topic.Id), History: fetch.HistoryFrom(o.Basis), Ready: r.ready,
			Failed:    func(strand wire.Strand, err error) { r.end(lane.NumberOf(strand), err) },
			Receiving: r.weighSoon, AllLanes: c.conn.ReaderLanes.Load,
		})
		r.unwatch = c.conn.Core.WatchWelcome(func(err error) { r.endAll(blocking.Refused(err)) })
	})
	return r, nil
}

// Open starts a lane at an offset, and ends any earlier stream of that lane. The stream
// fails with ErrTrimmed if its next event is no longer kept. A lane of a split that came after OpenReader
// is found once the client has described the cluster. Nothing orders it after its parent.
func (r *Reader) Open(lane int, from uint64) (*Stream, error) {
	if err := checkLane(r.topic, lane); err != nil && checkLane(r.client.conn.Cluster().TopicNamed(r.topic.Name), lane) != nil {
		return nil, err
	}
	s := &Stream{client: r.client, lane: uint32(lane), start: from, next: from, room: r.room}
	s.feed = readerLane{r, s}
	r.client.conn.Loop.Post(func() {
		if r.fetcher == nil {
			s.fail(ErrClosed)
			return
		}
		r.end(s.lane, ErrClosed)
		r.streams[s.lane] = s
		r.client.conn.ReaderLanes.Add(1)
		r.begun()
		r.fetcher.Open(fetch.SoleStrand(s.lane), 0, from)
		s.fill()
	})
	return s, nil
}

// readerLane is the feed of a reader's stream, which calls it with its lock held.
type readerLane struct {
	reader *Reader
	stream *Stream
}

func (l readerLane) Ready() (cost, share uint64) {
	return l.reader.fetcher.Ready(fetch.SoleStrand(l.stream.lane))
}

func (l readerLane) Take() (uint64, []fetch.Event) {
	l.reader.weighSoon()
	return l.reader.fetcher.Take(fetch.SoleStrand(l.stream.lane))
}

func (l readerLane) Rewind() bool {
	l.reader.fetcher.Open(fetch.SoleStrand(l.stream.lane), 0, l.Next())
	return true
}

func (l readerLane) Next() uint64 { return l.stream.start }

func (readerLane) Owes() bool { return false }

// Buffered returns about how many bytes of events the reader holds. It calls onEvents when that has changed.
func (r *Reader) Buffered() int64 { return r.buffered.Load() }

func (r *Reader) weighSoon() {
	if r.weighing {
		return
	}
	r.weighing = true
	r.client.conn.Loop.Post(func() {
		var total int64
		for lane, s := range r.streams {
			ready, _ := r.fetcher.Ready(fetch.SoleStrand(lane))
			s.mu.Lock()
			total += int64(ready) + int64(s.bytes)
			s.mu.Unlock()
		}
		total -= total % streamBytes
		if r.weighing = false; r.buffered.Swap(total) != total {
			r.room.notify()
		}
	})
}

// Drop ends a lane's stream with ErrClosed.
func (r *Reader) Drop(lane int) { r.client.conn.Loop.Post(func() { r.end(uint32(lane), ErrClosed) }) }

// Close ends every stream and the reader's connections, and lets go of their events.
func (r *Reader) Close() {
	r.begun()
	r.client.conn.Loop.Post(func() {
		streams := slices.Collect(maps.Values(r.streams))
		r.endAll(ErrClosed)
		for _, s := range streams {
			s.mu.Lock()
			s.drop()
			s.mu.Unlock()
		}
		if r.fetcher != nil {
			r.unwatch()
			r.fetcher.Close()
			r.fetcher = nil
		}
	})
}

func (r *Reader) ready(strand wire.Strand) {
	if s := r.streams[lane.NumberOf(strand)]; s != nil {
		s.fill()
	}
}

func (r *Reader) endAll(err error) {
	for lane := range r.streams {
		r.end(lane, err)
	}
}

func (r *Reader) end(lane uint32, err error) {
	if s := r.streams[lane]; s != nil {
		delete(r.streams, lane)
		r.client.conn.ReaderLanes.Add(-1)
		r.fetcher.Drop(fetch.SoleStrand(lane))
		s.fail(err)
	}
}
