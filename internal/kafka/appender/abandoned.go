package appender

import (
	"context"
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/kafka/records"
)

// maxAbandoned bounds the producers whose abandoned records a lane remembers.
const maxAbandoned = 256

type laneKey struct {
	topic uint64
	lane  int
}

// abandoned has one lane's courses whose clients were left without an offset. Such a client may take a new producer id
// and send those records again. It then looks like another producer with equal records, so neither can be served.
// It is safe for concurrent use.
type abandoned struct {
	mu      sync.Mutex
	courses []*course
}

func (a *abandoned) add(c *course) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.courses = slices.DeleteFunc(a.courses, func(other *course) bool { return other == c })
	if a.courses = append(a.courses, c); len(a.courses) > maxAbandoned {
		a.courses = slices.Delete(a.courses, 0, 1)
	}
}

// farthestCopy returns how far back a record's first stored equal lies among the last abandoned records of an older producer, or 0.
func (a *abandoned) farthestCopy(ctx context.Context, producer int64, mark digest, last int) (farthest int, err error) {
	a.mu.Lock()
	courses := slices.Clone(a.courses)
	a.mu.Unlock()
	for _, c := range courses {
		for u, back := range c.abandonedEquals(mark, last) {
			if back <= farthest || u.ProducerID >= producer {
				continue
			}
			if _, err := u.receipt.Wait(ctx); ctx.Err() != nil {
				return 0, ctx.Err()
			} else if !neverStored(err) {
				farthest = back
			}
		}
	}
	return farthest, nil
}

// abandon notes that the client was not told a batch's offsets.
func (c *course) abandon(n records.Numbering) {
	c.mu.Lock()
	i := slices.IndexFunc(c.unanswered, func(u *unanswered) bool { return u.Numbering == n })
	if i >= 0 {
		c.unanswered[i].abandoned = true
	}
	c.mu.Unlock()
	if i >= 0 {
		c.lane.add(c)
	}
}

// abandonedEquals returns the abandoned batches that have a record's equal among the last unanswered records, and how far back the first in each lies.
func (c *course) abandonedEquals(mark digest, last int) map[*unanswered]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	equals, passed := map[*unanswered]int{}, 0
	for _, u := range slices.Backward(c.unanswered) {
		for _, other := range slices.Backward(u.marks[u.from:]) {
			if passed++; u.abandoned && other == mark && passed <= last {
				equals[u] = passed
			}
		}
	}
	return equals
}
