package appender

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/internal/kafka/trace"
)

// A writer with no entry in a lane may have stored runs there all the same. The cluster may have forgotten
// them, or a gateway from before the fifth rules may have counted them in a named producer's cursor.

var errForgotten = fmt.Errorf("the cluster has no note of the producer's last batches, and this may be one of them. "+
	"Look in the topic before sending its records again, through a new producer: %w", kerr.UnknownServerError)

const (
	// maxRecalled bounds the partitions of a memory, and its keys.
	maxRecalled = 1 << 16
	// Nothing that was stored lately can have been forgotten, even if clocks differ by as much again.
	lately = state.WriterGrace / 2
)

// memory is what a gateway has seen of producers' partitions. It is safe for concurrent use.
type memory struct {
	forgotten  *lru.Cache[partition, struct{}]   // by the cluster
	begun      *lru.Cache[partition, time.Time]  // with sequence 0
	debuts     *lru.Cache[senderLane, time.Time] // when a sender first named a lane that a split made
	directKeys *lru.Cache[senderKey, struct{}]   // that were sent soon after those
	overflows  *lru.Cache[senderLane, time.Time] // when one of those keys was last dropped
	traced     *lru.Cache[trace.Trace, *ownTrace]
	prints     *prints
}

func newMemory() (m memory) {
	m.forgotten, _ = lru.New[partition, struct{}](maxRecalled) // they fail only for no size
	m.begun, _ = lru.New[partition, time.Time](maxRecalled)
	m.debuts, _ = lru.New[senderLane, time.Time](maxRecalled)
	m.overflows, _ = lru.New[senderLane, time.Time](maxRecalled)
	m.directKeys, _ = lru.NewWithEvict(maxRecalled, func(k senderKey, _ struct{}) { m.overflows.Add(k.senderLane, time.Now()) })
	m.traced, _ = lru.New[trace.Trace, *ownTrace](maxRecalled)
	m.prints = newPrints()
	return m
}

// see takes each numbered run, since those behind a first one that is refused meet no entry either.
func (m memory) see(r *Run) {
	if r.Sequence == 0 && len(r.Topic) <= math.MaxUint8 { // as any topic's name is
		m.begun.Add(r.partition(), time.Now())
	}
}

func datedLately(e lane.Fields) bool {
	return time.Since(time.UnixMilli(records.Millis(&e))).Abs() < lately
}

// mayBeForgotten reports whether a run, if it meets no entry, may have been stored so long ago that the cluster has forgotten it.
func (m memory) mayBeForgotten(r *Run) bool {
	if datedLately(r.Events[0]) {
		return false
	}
	if r.ProducerID&randomBit == 0 || r.writer.rules >= identity.SixthRules {
		return true // the cluster will say if it is enrolled, and any other can be replaced by one that is
	}
	// A client that is refused sends its other unanswered records again from sequence 0.
	began, _ := m.begun.Peek(r.partition())
	return time.Since(began) > lately || m.forgotten.Contains(r.partition())
}

// isEarlier reports whether a producer's id is a time in nanoseconds, as gateways gave out before the fifth rules.
func isEarlier(producer int64) bool { return !isRandom(producer) && producer > 1<<59 }

// cursor is what those kept of a producer's stripe of a topic's lanes. It is big-endian, and version 1 lacks the second line:
//
//	u8 version, u64 producer id, u16 producer epoch, u64 hash of the topic's name, u16 stripe
//	five u64 of sessions, i64 newest timestamp, two u64 about other producers
//	for each lane, the next sequence: u32 in version 1, and u24 in version 2
type cursor struct {
	producer, newest int64
	epoch            int16
	topic            uint64
	stripe           uint16
	next             [stripeLanes]uint32
}

const stripeLanes = 57

func parseCursor(b []byte) (c cursor, ok bool) {
	r := kbin.Reader{Src: b}
	version, sequence := r.Int8(), r.Uint32
	c.producer, c.epoch, c.topic, c.stripe, c.newest = r.Int64(), r.Int16(), uint64(r.Int64()), r.Uint16(), math.MaxInt64
	if version == 2 {
		r.Span(5 * 8)
		c.newest, sequence = r.Int64(), func() uint32 { return uint32(uint8(r.Int8()))<<16 | uint32(r.Uint16()) }
		r.Span(2 * 8)
	}
	for i := range c.next {
		c.next[i] = sequence()
	}
	return c, (version == 1 || version == 2) && r.Ok() && len(r.Src) == 0
}

// mayCount reports whether the cursor may have counted one of a run's records.
func (c *cursor) mayCount(r *Run) bool {
	const sequences, mostBehind = 1 << 24, 1 << 20
	if c.topic != xxhash.Sum64String(r.Topic) || int32(c.stripe) != r.Partition/stripeLanes {
		return false
	}
	if c.epoch != r.ProducerEpoch {
		return slices.ContainsFunc(r.Events, func(e lane.Fields) bool { return records.Millis(&e) <= c.newest })
	}
	behind := (c.next[r.Partition%stripeLanes] - uint32(r.Sequence)) % sequences
	return 0 < behind && behind < mostBehind
}

// cursorsOf returns a producer's. It ends their sessions, so that nothing more of those can be appended.
func (p *port) cursorsOf(ctx context.Context, producer int64) ([]*cursor, error) {
	listed, err := p.client.Producers(ctx, p.client.Member())
	if err != nil {
		return nil, err
	}
	cursors := []*cursor{}
	for _, info := range listed {
		c, ok := parseCursor(info.Cursor)
		if !ok || c.producer != producer || !strings.HasPrefix(info.Name, "kafka.") {
			continue
		}
		if info.Open {
			successor, err := p.client.OpenProducer(ctx, info.Name)
			if err != nil {
				return nil, err
			}
			if last, ok := parseCursor(successor.Cursor()); ok && last.producer == producer {
				c = last
			}
			_ = successor.Close(ctx) // the cluster frees an idle one by itself
		}
		cursors = append(cursors, &c)
	}
	return cursors, nil
}

// doubt sets whether a claimed run needs an entry.
func (c *Conn) doubt(ctx context.Context, r *Run) (err error) {
	if !isEarlier(r.ProducerID) {
		r.needsEntry = isRandom(r.ProducerID) && c.appender.mayBeForgotten(r)
		return nil
	}
	if c.cursors == nil {
		c.cursors, err = c.port.cursorsOf(ctx, r.ProducerID)
	}
	r.needsEntry = slices.ContainsFunc(c.cursors, func(one *cursor) bool { return one.mayCount(r) })
	return err
}
