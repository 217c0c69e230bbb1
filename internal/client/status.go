package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// A failed dial has no callback, so a poll looks for those this often.
const pollEvery = 20 * time.Millisecond

// poll is one call of Status.
type poll struct {
	number   uint64
	deadline time.Time
	cluster  *identity.Cluster    // as known when it began
	statuses []*wire.BrokerStatus // by broker
	asked    []time.Time          // by broker
	askedAt  []string             // by broker, the address
	followed int                  // how many times it has had a broker asked for changes of keys and addresses
	ticker   loop.Timer
	done     func([]*wire.BrokerStatus)
}

// Status asks every broker about itself. It gives one status for each, in order, as soon as all have
// answered or are known to be out of reach and Trust has the configuration that they follow, or at the deadline.
func (c *Client) Status(deadline time.Duration, done func([]*wire.BrokerStatus)) {
	c.Connect()
	c.lastPoll++
	p := &poll{
		number: c.lastPoll, deadline: c.Loop.Now().Add(deadline), done: done, cluster: c.Trust.Cluster(),
		statuses: make([]*wire.BrokerStatus, identity.MaxSeats),
		asked:    make([]time.Time, identity.MaxSeats),
		askedAt:  make([]string, identity.MaxSeats),
		ticker:   loop.Every(c.Loop, pollEvery, c.settlePolls),
	}
	c.polls = append(c.polls, p)
	for id, b := range c.brokers {
		if conn := b.link.Conn(); conn != nil {
			c.ask(p, wire.Seat(id), conn)
		}
	}
}

func (c *Client) ask(p *poll, id wire.Seat, conn transport.Conn) {
	if address := c.brokers[id].link.Address(); address != p.askedAt[id] {
		p.askedAt[id], p.statuses[id] = address, nil
	}
	p.asked[id] = c.Loop.Now()
	transport.Send(conn, &wire.FrontCall{Call: &wire.FrontCall_Status{Status: p.number}})
}

func (c *Client) polled(id wire.Seat, number uint64, status *wire.BrokerStatus) {
	if i := slices.IndexFunc(c.polls, func(p *poll) bool { return p.number == number }); i >= 0 {
		trip := c.Loop.Now().Sub(c.polls[i].asked[id])
		ahead := time.Unix(0, status.Clock).Sub(c.Loop.Wall().Add(-trip / 2))
		status.Broker, status.RoundTrip, status.ClockAhead = uint32(id), int64(trip), int64(ahead)
		c.polls[i].statuses[id] = status
		c.settlePolls()
	}
}

func (c *Client) settlePolls() {
	for _, p := range slices.Clone(c.polls) {
		if statuses := c.outcome(p); statuses != nil {
			p.ticker.Stop()
			c.polls = slices.DeleteFunc(c.polls, func(other *poll) bool { return other == p })
			p.done(statuses)
		}
	}
}

// outcome returns nil while some broker may yet answer, or a newer configuration may yet come.
func (c *Client) outcome(p *poll) []*wire.BrokerStatus {
	statuses, late := slices.Clone(p.statuses[:len(c.brokers)]), !c.Loop.Now().Before(p.deadline)
	if c.isStale() && !late && !c.closed {
		return nil
	}
	for id := range statuses {
		var problem string
		switch address := c.Target(wire.Seat(id)).Address; {
		case address == "":
			problem = transport.ErrEmptySeat.Error()
		case statuses[id] != nil && p.askedAt[id] == address:
			continue
		case statuses[id] != nil && late:
			problem = fmt.Sprintf("it answers at its former address %s, and not at %s", p.askedAt[id], address)
		case statuses[id] != nil: // its link is about to move
			return nil
		case c.closed:
			problem = "the client is closed"
		case c.brokers[id].link.Err() != nil && (late || c.knewMember(p, wire.Seat(id))):
			problem = c.brokers[id].link.Err().Error()
		case late:
			problem = "it did not answer in time"
		default:
			return nil
		}
		statuses[id] = &wire.BrokerStatus{Broker: uint32(id), Problem: problem}
	}
	if !late && !c.closed && c.mayLearnOfChanges(p) {
		return nil
	}
	return statuses
}

// mayLearnOfChanges has each broker asked once before a poll gives up on a quorum, since
// the dials may have failed only because the keys or addresses that it knows are old.
func (c *Client) mayLearnOfChanges(p *poll) bool {
	if quorum.Count(p.statuses, func(s *wire.BrokerStatus) bool { return s != nil }) >= p.cluster.Quorum() {
		return false
	}
	if !c.follower.asking && p.followed < p.cluster.Roster().Size() {
		p.followed++
		c.follow()
	}
	return c.follower.asking
}

// Stale reports whether the brokers follow a later configuration than Trust has.
func (c *Client) Stale() bool { return c.isStale() }

// knewMember reports whether the poll began with a member's current CA and address.
// If not, a failed dial says nothing about its broker.
func (c *Client) knewMember(p *poll, id wire.Seat) bool {
	now := c.Trust.Cluster()
	m := now.Roster().RunnerAt(id)
	return p.cluster.Member(m) == nil || now.Issuer(m) == p.cluster.Issuer(m) && now.Member(m).Address == p.cluster.Member(m).Address
}
