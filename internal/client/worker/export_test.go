package worker

import (
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// LoseOutcome reports whether a batch of results was on its way. If so, the worker never hears of it again.
func (h *Holder) LoseOutcome() bool {
	sent := h.outlet.done != nil && h.outlet.producer != nil
	if sent {
		h.outlet.producer.Abandon()
	}
	return sent
}

// VouchForOneEvent reports whether results were waiting for vouchers. If so, it answers that gaps cut each lane after one event.
func (h *Holder) VouchForOneEvent() bool {
	s := h.session
	if s == nil || len(s.vouching) == 0 {
		return false
	}
	s.sendResults(s.vouching[0], fetch.Vouched{Short: afterOneEvent(s.vouching[0])})
	return true
}

// GiveUpAfterOneEvent is VouchForOneEvent with sound vouchers, for results that have waited long enough.
// The releases that follow are a second late, as they may be on their own way to the brokers.
func (h *Holder) GiveUpAfterOneEvent() bool {
	s := h.session
	if s == nil || len(s.vouching) == 0 {
		return false
	}
	c := new(*s.vouching[0])
	s.vouching = []*commit{c}
	s.fetcher.Vouch(c.spans(), func(v fetch.Vouched) {
		for _, l := range c.lanes {
			l.results[0].at = time.Time{}
		}
		s.timer.Stop()
		s.flushDue, s.timer = true, h.Client.Loop.After(time.Second, s.tick)
		s.sendResults(c, fetch.Vouched{Vouchers: v.Vouchers, Short: afterOneEvent(c)})
	})
	return true
}

// VouchForOneLane reports whether results of several lanes were waiting for vouchers. If so, it answers with
// vouchers for them all, and that gaps leave nothing of any but the first.
func (h *Holder) VouchForOneLane() bool {
	s := h.session
	if s == nil || len(s.vouching) == 0 || len(s.vouching[0].lanes) < 2 {
		return false
	}
	c := new(*s.vouching[0])
	s.vouching = []*commit{c}
	s.fetcher.Vouch(c.spans(), func(v fetch.Vouched) {
		for _, l := range c.lanes[1:] {
			v.Short[l.strand] = l.committed
		}
		s.sendResults(c, v)
	})
	return true
}

func afterOneEvent(c *commit) map[wire.Strand]uint64 {
	short := map[wire.Strand]uint64{}
	for _, l := range c.lanes {
		short[l.strand] = l.committed + 1
	}
	return short
}

// Unvouched reports whether the last commit was refused for its vouchers.
func (h *Holder) Unvouched() bool { return h.session != nil && h.session.unvouched }
