package worker

import "github.com/tallyway/tallylog/internal/client/fetch"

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
	short := map[uint32]uint64{}
	for _, l := range s.vouching[0].lanes {
		short[l.Number] = l.committed + 1
	}
	s.sendResults(s.vouching[0], fetch.Vouched{Short: short})
	return true
}

// Unvouched reports whether the last commit was refused for its vouchers.
func (h *Holder) Unvouched() bool { return h.session != nil && h.session.unvouched }
