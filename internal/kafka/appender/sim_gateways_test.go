package appender_test

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/kafka/appender"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// requestWait is the gateways' timeout.
const requestWait = 700 * time.Millisecond

// gateway stands in for all of one but its sessions and their client.
type gateway struct {
	*simhost.Process
	core *client.Client
}

// startGateway lets all but the first read.
func (s *sim) startGateway(n int) *gateway {
	roles := identity.Producer
	if n > 0 {
		roles |= identity.Reader
	}
	core, process := s.Client(0, roles)
	return &gateway{process, core}
}

// connection keeps each way in order, however long that delays a message.
type connection struct {
	*sim
	client   *kafkaClient
	gateway  *gateway
	session  *appender.Session
	up, down time.Duration // when the last message arrives
	// These belong to the gateway.
	unanswered []*request
	// mute loses all answers from now on.
	mute bool
}

type request struct {
	appender.Request
	done     bool
	answered func()
}

func (s *sim) dial(c *kafkaClient) *connection {
	g := s.gateways[s.Rand().IntN(len(s.gateways))]
	return &connection{sim: s, client: c, gateway: g, session: appender.NewSession(g.core, func() error { return nil }, g.compare)}
}

// compare goes by the values, since each record has its own.
func (g *gateway) compare(topic string, events []lane.Fields, stored []batch.KeptRun, done func(error)) {
	if len(stored) == 0 {
		done(nil)
		return
	}
	if !g.core.Credential.Peer.Roles.Has(identity.Reader) {
		g.Loop.Post(func() { done(kerr.UnknownServerError) })
		return
	}
	k := stored[0]
	reader := fetch.NewReader(g.core, 1, []fetch.Span{{Lane: events[0].Lane.Number, From: k.Offset, To: k.Offset + uint64(k.Events)}})
	var refusal error
	var take func([]fetch.Batch, error)
	take = func(batches []fetch.Batch, err error) {
		for _, b := range batches {
			for _, e := range b.Events {
				if _, value := e.Event.KeyValue(); slices.ContainsFunc(events, func(sent lane.Fields) bool { return bytes.Equal(sent.Value, value) }) {
					refusal = kerr.UnknownServerError
				}
			}
		}
		if len(batches) > 0 {
			reader.Next(take)
		} else if err = cmp.Or(refusal, err); err != nil {
			done(err)
		} else {
			g.compare(topic, events, stored[1:], done)
		}
	}
	reader.Next(take)
}

func (c *connection) carry(last *time.Duration, arrive func()) {
	*last = max(*last, c.Elapsed()) + time.Duration(1+c.Rand().IntN(1000))*time.Microsecond
	c.After(*last-c.Elapsed(), arrive)
}

func (c *connection) toGateway(arrive func()) {
	// A process's loop keeps order, even while it is frozen.
	c.carry(&c.up, func() { c.gateway.Loop.Post(arrive) })
}

func (c *connection) request(runs []*appender.Run, answered func()) {
	c.toGateway(func() {
		q := &request{Request: appender.Request{Runs: runs}, answered: answered}
		q.Done = func() {
			q.done = true
			c.answer()
		}
		for _, r := range runs {
			if c.writerOf(r.ProducerID).Claim(r, false); c.producing && c.Rand().IntN(30) == 0 {
				r.Err = kerr.CorruptMessage
			}
		}
		c.unanswered = append(c.unanswered, q)
		c.plant.taking(&q.Request)
		c.session.Take(&q.Request)
		c.gateway.Loop.After(requestWait, func() { c.session.Abandon(&q.Request, context.DeadlineExceeded) })
	})
}

func (c *connection) answer() {
	for ; len(c.unanswered) > 0 && c.unanswered[0].done; c.unanswered = c.unanswered[1:] {
		q := c.unanswered[0]
		if c.plant.answering(&q.Request); !c.mute {
			c.carry(&c.down, func() {
				if c.client.conn == c {
					q.answered()
				}
			})
		}
	}
}

func (c *connection) hangUp() {
	if c.Rand().IntN(2) == 0 { // the gateway is slow to notice
		c.up = max(c.up, c.Elapsed()) + requestWait
	}
	c.toGateway(func() {
		for _, q := range c.unanswered {
			c.session.Abandon(&q.Request, context.Canceled)
		}
		c.session.Close(func() {})
	})
}

// writerOf spares the slow hash.
func (s *sim) writerOf(id int64) *appender.Writer {
	if s.writers[id] == nil {
		s.writers[id] = appender.NewWriter(s.Keys.Cluster, id)
	}
	return s.writers[id]
}

// fault strikes once. What it does ends within two seconds.
func (s *sim) fault() {
	random := s.Rand()
	n, c, lasts := random.IntN(len(s.gateways)), s.clients[random.IntN(len(s.clients))], time.Duration(random.Int64N(int64(2*time.Second)))
	switch g := s.gateways[n]; random.IntN(12) {
	case 0, 1:
		g.Kill()
		s.gateways[n] = s.startGateway(n)
		for _, c := range s.clients {
			if c.conn != nil && c.conn.gateway == g {
				c.hangUp()
			}
		}
	case 2:
		g.Freeze()
		s.After(lasts, g.Thaw)
	case 3:
		s.Partition(g.Machine)
		s.After(lasts, s.Heal)
	case 4: // an outage
		s.Partition(s.Nodes[0].Machine, s.Nodes[1+random.IntN(3)].Machine)
		s.After(lasts, s.Heal)
	case 5:
		g.Machine.Reset(1)
	case 6, 7:
		if c.conn != nil {
			c.conn.mute = true
		}
	case 8, 9: // its requests arrive after it has gone to another gateway
		if c.conn != nil {
			c.conn.up = max(c.conn.up, s.Elapsed()+lasts)
			s.After(50*time.Millisecond, func() {
				if c.hangUp(); c.habit == renumbers {
					c.renumber()
				}
			})
		}
	default:
		c.hangUp()
	}
}
