package kafka

import (
	"context"
	"sync"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/internal/kafka/records"
)

// A client that hangs up sends its batches again, or has given them up. Numbered ones go on all the same, since no
// retry can double them, and a client that hangs up sooner than an append takes would otherwise never store any.
// But in an outage they give way to their producer's next try. If that is of a new epoch, they would have it refused.

// senders has the connection on which each idempotent producer last sent. It is safe for concurrent use.
type senders struct {
	mu   sync.Mutex
	last map[int64]sender
}

type sender struct {
	*conn
	heard int64 // the time of the cluster's latest answer by then
}

// lifeOf returns the context that a request's appends end with. It belongs to the reading goroutine.
func (c *conn) lifeOf(q *kmsg.ProduceRequest) context.Context {
	n := records.Unnumbered
	for _, t := range q.Topics {
		for _, p := range t.Partitions {
			if n = records.NumberingOf(p.Records); !n.Numbered() {
				return c.link
			}
		}
	}
	if !n.Numbered() {
		return c.link
	}
	s, heard := &c.senders, c.Clients.LastHeard()
	s.mu.Lock()
	defer s.mu.Unlock()
	if before := s.last[n.ProducerID]; before.conn != nil && before.conn != c && before.heard == heard {
		context.AfterFunc(before.link, before.giveUp)
	}
	s.forget(c)
	s.last[n.ProducerID], c.producer = sender{c, heard}, n.ProducerID
	return c.afterlife
}

func (s *senders) forget(c *conn) {
	if s.last[c.producer].conn == c {
		delete(s.last, c.producer)
	}
}

// finishAppends follows the end of the link.
func (c *conn) finishAppends() {
	defer context.AfterFunc(c.stopping, c.giveUp)()
	c.appending.Wait()
	c.appends.Close()
	c.senders.mu.Lock()
	defer c.senders.mu.Unlock()
	c.senders.forget(c)
}
