package worker

import (
	"cmp"
	"time"

	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// promise is a broker's word that it will not call the worker silent, less a margin.
type promise struct {
	sent  time.Time // the heartbeat
	lasts time.Duration
}

// tripsPromised leaves room for answers that come ever later.
const tripsPromised = 3

func (p *pulse) timeout() time.Duration { return 10 * p.tenth }

// needs is the promise that a heartbeat asks for. A lease runs from the sending, so a worker that reads its answers
// late needs a long one. One that is prompt asks for a short one, so that its lanes can move soon if it is lost together
// with its member's broker. Only then do brokers make use of that.
func (p *pulse) needs() time.Duration {
	cluster := p.links.client.Trust.Cluster()
	if p.slowFor > 0 {
		trips := make([]time.Duration, max(len(p.brokers), cluster.Witnesses()))
		for i, word := range p.brokers {
			trips[i] = word.trip
		}
		return p.timeout() + tripsPromised*quorum.Reached(cluster.Witnesses(), trips)
	}
	seat, seated := cluster.SeatOf(p.links.client.Credential.Member)
	if seated && int(seat) < len(p.brokers) && p.now().Sub(p.brokers[seat].answered.sent) < (periodTenths+slowTenths)*p.tenth {
		return p.timeout() / 2
	}
	return p.timeout()
}

func (p *pulse) promiseOf(answer *wire.Heartbeat) promise {
	granted := cmp.Or(time.Duration(answer.Promise), p.timeout())
	margin := (10 - leaseTenths) * p.tenth
	if granted < p.timeout() {
		margin /= 4
	}
	return promise{p.began.Add(time.Duration(answer.Stamp)), granted - margin}
}
