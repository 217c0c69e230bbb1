// Package query asks brokers about their history: offsets by time, and a group's
// records. Nothing is ordered, so a query names a height, and the client believes
// an answer once f+1 brokers have given it.
//
// Take the height from the result of any request: it then covers all that was
// acknowledged before that request.
package query

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/identity"
	"github.com/tallyway/tallylog/internal/loop"
	"github.com/tallyway/tallylog/internal/transport"
	"github.com/tallyway/tallylog/internal/wire"
)

// Channel carries wire.Query up and wire.QueryReply down.
var Channel = transport.Channel{
	Name:    "tallylog/query/1",
	Callers: identity.Clients,
	Server:  identity.Broker,
	Up:      transport.Limits{Head: 256 << 10, Queue: 16 << 20},
	Down:    transport.Limits{Head: 1 << 20, Queue: 16 << 20},
}

const (
	firstRetry = 20 * time.Millisecond
	maxRetry   = 500 * time.Millisecond
)

// Client asks queries. Call it on the loop of the client that it was made from.
type Client struct {
	core    *client.Client
	links   []*transport.Link // by broker, from the first query on
	pending []*inquiry
	lastID  uint64
}

// inquiry is one query, until it is answered or given up.
type inquiry struct {
	query *wire.Query
	done  func(*wire.QueryAnswer, error)
	timer loop.Timer
	// brokers are those to ask: f+1 at first, and all once that has taken too long.
	brokers []int
	asked   []bool              // by broker
	answers []*wire.QueryAnswer // by broker
}

// NewClient dials nothing until it is asked something.
func NewClient(core *client.Client) *Client { return &Client{core: core} }

func (c *Client) connect() {
	for id := wire.MemberID(len(c.links)); int(id) < c.core.Trust.Cluster().Size(); id++ {
		target := func() transport.Target { return c.core.Target(id) }
		c.links = append(c.links, transport.Keep(c.core.Loop, c.core.Network, Channel, target, func(transport.Conn) transport.Handler {
			for _, q := range c.pending {
				q.asked[id] = false
				c.send(q)
			}
			return transport.Handler{Receive: transport.Decoding(func(reply *wire.QueryReply, _ []byte) (func(), error) {
				return func() { c.replied(id, reply) }, nil
			})}
		}))
	}
}

// Ask takes the query over. Unless cancelled, done runs once, by the deadline.
func (c *Client) Ask(query *wire.Query, deadline time.Duration, done func(*wire.QueryAnswer, error)) (cancel func()) {
	c.connect()
	c.lastID++
	query.Id = c.lastID
	l, n := c.core.Loop, len(c.links)
	all := l.Rand().Perm(n)
	q := &inquiry{
		query: query, done: done, brokers: all[:c.core.Trust.Cluster().Witnesses()],
		asked: make([]bool, n), answers: make([]*wire.QueryAnswer, n),
	}
	c.pending = append(c.pending, q)
	end := l.Now().Add(deadline)
	var try func(wait time.Duration)
	try = func(wait time.Duration) {
		c.send(q)
		q.timer = l.After(min(wait, end.Sub(l.Now())), func() {
			if !l.Now().Before(end) {
				c.forget(q)
				done(nil, errors.New("too few brokers gave the same answer in time"))
				return
			}
			q.brokers = all
			try(min(2*wait, maxRetry))
		})
	}
	try(firstRetry)
	return func() { c.forget(q) }
}

func (c *Client) send(q *inquiry) {
	for _, id := range q.brokers {
		if conn := c.links[id].Conn(); conn != nil && !q.asked[id] {
			q.asked[id] = true
			transport.Send(conn, q.query)
		}
	}
}

func (c *Client) replied(from wire.MemberID, reply *wire.QueryReply) {
	i := slices.IndexFunc(c.pending, func(q *inquiry) bool { return q.query.Id == reply.Id })
	if i < 0 {
		return
	}
	q, answer := c.pending[i], reply.Answer
	if answer == nil {
		q.asked[from] = false
		return
	}
	q.answers[from] = answer
	matching := 0
	for _, other := range q.answers {
		if proto.Equal(other, answer) {
			matching++
		}
	}
	if matching < c.core.Trust.Cluster().Witnesses() {
		return
	}
	c.forget(q)
	if answer.Trimmed {
		q.done(nil, fmt.Errorf("that history is %w", client.ErrTrimmed))
		return
	}
	q.done(answer, client.RefusalError(answer.Refusal))
}

func (c *Client) forget(q *inquiry) {
	q.timer.Stop()
	c.pending = slices.DeleteFunc(c.pending, func(other *inquiry) bool { return other == q })
}
