package consumer

import (
	"math"
	"time"
)

// slowCommit is the least time since its last commit for which a consumer's loss of a lane is put down to its pace.
const slowCommit = 2 * time.Second

// portion bounds the records of each topic in each answer to a consumer that lost its lanes before it could commit. Some clients commit only
// between polls, so with answers as large as before it would never get further. The bound always grows, so it cripples no quick one.
type portion struct {
	most      int // 0 for any number
	committed time.Time
}

// commit takes how many handled records a request came too late for.
func (p *portion) commit(now time.Time, wasted uint64) {
	if wasted > 0 && now.Sub(p.committed) >= slowCommit {
		p.most = int(min(wasted, math.MaxInt32))/4 + 1
	}
	p.committed = now
}

// NoteCommit takes the offsets, by strand, that one request could not commit.
func (c *Consumer) NoteCommit(refused map[int32]uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wasted, topics := uint64(0), uint64(len(c.Topics))
	for lane, offset := range refused {
		wasted += c.state.Uncommitted(lane, offset)
	}
	c.portion.commit(time.Now(), (wasted+topics-1)/topics)
}

// Served follows an answer with so many records.
func (all Alike) Served(count int) {
	for _, c := range all {
		c.mu.Lock()
		if p := &c.portion; p.most > 0 && count >= p.most {
			p.most += p.most/8 + 1
		}
		c.mu.Unlock()
	}
}
