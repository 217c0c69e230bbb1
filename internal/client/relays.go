package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// quorumGrace is how long f+1 answers wait for those of n-f, which silent liars and one
// broken link would keep away for ever.
const quorumGrace = time.Second

// RelayNews is what the brokers say of relays. No f of them can make up any of it.
type RelayNews struct {
	// Streams are those that f+1 brokers list as open, by rising id.
	Streams []*wire.StreamInfo
	// Complete says that n-f answered, so liars cannot have left a stream out.
	Complete bool
	// Delay is the time from a bundle's arrival at a broker to its execution.
	Delay time.Duration
}

// relayQuery is one call of AskOfRelay.
type relayQuery struct {
	query   *wire.RelayQuery
	answers []*wire.RelayNews // by broker
	grace   *loop.Alarm
	done    func(RelayNews)
}

// AskOfRelay calls done once a relay, which may be nil, cannot be waiting for the cluster: each
// broker that answered has none of its bundles, or has executed a block since it was asked.
// Nothing is ordered or signed, and each broker is asked once a connection, however long that takes.
func (c *Client) AskOfRelay(relay *wire.StreamInfo, done func(RelayNews)) (cancel func()) {
	c.Connect()
	c.troubled = c.Loop.Now()
	c.lastPoll++
	q := &relayQuery{
		query:   &wire.RelayQuery{Number: c.lastPoll, Member: relay.GetMember(), Address: relay.GetAddress()},
		answers: make([]*wire.RelayNews, len(c.brokers)), done: done,
	}
	q.grace = loop.NewAlarm(c.Loop, func() { c.endQuery(q) })
	c.queries = append(c.queries, q)
	for id, b := range c.brokers {
		q.sendTo(wire.Seat(id), b.link.Conn())
	}
	return func() { c.forgetQuery(q) }
}

func (q *relayQuery) sendTo(id wire.Seat, conn transport.Conn) {
	if conn != nil && q.answers[id] == nil {
		transport.Send(conn, &wire.FrontCall{Call: &wire.FrontCall_Relays{Relays: q.query}})
	}
}

func (q *relayQuery) answered() int {
	return quorum.Count(q.answers, func(a *wire.RelayNews) bool { return a != nil })
}

func (c *Client) heardOfRelays(id wire.Seat, news *wire.RelayNews) {
	i := slices.IndexFunc(c.queries, func(q *relayQuery) bool { return q.query.Number == news.Number })
	if i < 0 {
		return
	}
	q, cluster := c.queries[i], c.Trust.Cluster()
	if q.answers[id] = news; q.answered() >= cluster.Quorum() {
		c.endQuery(q)
	} else if q.answered() >= cluster.Witnesses() {
		q.grace.Within(quorumGrace)
	}
}

func (c *Client) forgetQuery(q *relayQuery) {
	q.grace.Stop()
	c.queries = slices.DeleteFunc(c.queries, func(other *relayQuery) bool { return other == q })
}

func (c *Client) endQuery(q *relayQuery) {
	c.forgetQuery(q)
	cluster := c.Trust.Cluster()
	delays := make([]time.Duration, len(q.answers))
	for id, a := range q.answers {
		delays[id] = max(time.Duration(a.GetDelay()), 0)
	}
	q.done(RelayNews{
		Streams:  listedBy(cluster.Witnesses(), q.answers),
		Complete: q.answered() >= cluster.Quorum(),
		Delay:    quorum.Reached(cluster.Witnesses(), delays),
	})
}

// listedBy returns the streams that enough brokers describe alike.
func listedBy(enough int, answers []*wire.RelayNews) (streams []*wire.StreamInfo) {
	type description struct {
		id       uint64
		member   uint32
		address  string
		embedded bool
	}
	listers := map[description][]int{}
	for broker, a := range answers {
		for _, s := range a.GetStreams() {
			d := description{s.Id, s.Member, s.Address, s.Embedded}
			if slices.Contains(listers[d], broker) {
				continue
			}
			if listers[d] = append(listers[d], broker); len(listers[d]) == enough {
				streams = append(streams, s)
			}
		}
	}
	slices.SortFunc(streams, func(a, b *wire.StreamInfo) int { return cmp.Compare(a.Id, b.Id) })
	return streams
}
