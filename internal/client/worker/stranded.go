package worker

import (
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// A worker is stranded while it reaches too few brokers to work. Its heartbeats say so, and the brokers
// decide whether that ends its session. One that reaches all honest brokers is never stranded.

const (
	// A session has been of use once it could work at so many heartbeats.
	usefulBeats = 8
	maxRest     = time.Minute
	lookEvery   = 50 * time.Millisecond
)

// reach counts an echo as an answer, since brokers give no lease until the worker stops saying that it is stranded.
func (p *pulse) reach() wire.Heartbeat_Reach {
	since := p.now().Add(-leaseTenths * p.tenth)
	replying := quorum.Count(p.brokers, func(word brokerWord) bool {
		return word.promised.sent.After(since) || p.now().Sub(word.promised.sent) < word.promised.lasts || word.echoed.After(since) && word.version <= p.version
	})
	if replying < p.links.client.Trust.Cluster().Quorum() {
		return wire.Heartbeat_STRANDED
	}
	return p.served()
}

func (s *session) reach() wire.Heartbeat_Reach {
	switch {
	case !s.holder.Client.InReach() || s.unanswered() || s.fetcher != nil && s.fetcher.Stranded():
		return wire.Heartbeat_STRANDED
	case s.fetcher == nil:
		return wire.Heartbeat_UNSAID
	}
	return wire.Heartbeat_ENOUGH
}

// unanswered reports whether commits get no result, as on connections that are open and carry no requests.
func (s *session) unanswered() bool {
	return !s.owedSince.IsZero() && s.pulse.now().Sub(s.owedSince) >= requestDeadline
}

// noteSilenced lengthens the rest after each try that was stranded from the start, since
// connections that open may still carry nothing, and each such session holds lanes up.
func (ls *links) noteSilenced(p *pulse) {
	if p.retry && p.echoed && p.ableBeats < usefulBeats {
		ls.rest = loop.Backoff(ls.rest, 20*p.tenth, maxRest)
	} else {
		ls.rest = 0
	}
}

// whenInReach keeps a worker whose session ended by silence from joining, and so from being granted lanes, until it could work.
func (ls *links) whenInReach(join func()) {
	if !ls.silenced {
		join()
		return
	}
	c, cluster := ls.client, ls.client.Trust.Cluster()
	var sources []*transport.Link
	for broker := range cluster.Seats() {
		sources = append(sources, c.Keep(delivery.Channel, broker, func(transport.Conn) transport.Handler { return transport.Handler{} }))
	}
	up := func(link *transport.Link) bool { return link.Conn() != nil }
	rested := c.Loop.Now().Add(ls.rest)
	lacked := false
	look := loop.Every(c.Loop, lookEvery, func() {
		reached := quorum.Count(ls.links, up)
		lacked = lacked || reached < len(ls.links)
		// The last link's return ends the rest. Liars cannot bring that about while an honest broker is out of reach.
		mended := lacked && reached == len(ls.links)
		if (mended || !c.Loop.Now().Before(rested)) && reached >= cluster.Quorum() && quorum.Count(sources, up) >= cluster.Witnesses() {
			ls.stopWaiting()
			join()
		}
	})
	ls.stopWaiting = func() {
		ls.stopWaiting = nil
		look.Stop()
		for _, link := range sources {
			link.Close()
		}
	}
}
