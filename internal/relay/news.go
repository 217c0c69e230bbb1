package relay

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// The member's producers keep no connections to the brokers while their relay speaks for those. Thousands that
// dialled at once would take the voters' processors, so past the first few, each has a turn.
const promptProducers, turnEach = 32, 5 * time.Millisecond

// news is the configuration that the member's producers have been told of.
type news struct {
	cluster *identity.Cluster
	urgent  bool // a topic has become private, so none may wait its turn
}

// passOnNews tells producers of a new configuration. While results are overdue it tells each to wait until its turn.
func (r *Relay) passOnNews() {
	was, cluster, now := r.news.cluster, r.Client.Trust.Cluster(), r.loop.Now()
	changed := cluster.Stage() != was.Stage()
	if changed {
		r.news = news{cluster, slices.ContainsFunc(cluster.Config.Topics, func(t *wire.Topic) bool {
			return cluster.Private(wire.TopicID(t.Id)) && was.Topic(wire.TopicID(t.Id)) != nil && !was.Private(wire.TopicID(t.Id))
		})}
	}
	var quiet time.Duration
	if s := r.stream; s != nil && r.Client.InReach() {
		quiet = min(s.waited(), now.Sub(s.lastResult))
	}
	for _, m := range r.members.All() {
		senders := 0
		for place, p := range m.producers {
			p.turn, p.sendersAhead = time.Duration(max(place-promptProducers, 0))*turnEach, senders
			if p.sending(now) {
				senders++
			}
		}
	}
	for _, p := range r.host.producers {
		if changed {
			r.tell(p)
		} else if p.held > 0 && quiet >= tickEvery && quiet < p.turn && now.Sub(p.told) >= quiet/2 {
			r.tellToWait(p, max(quiet, wordEvery))
		}
	}
}
