package order

import "github.com/tallyway/tallylog/internal/core/agree"

// Accepted returns a height above which the broker has sent no ACCEPT. It cannot say unless it votes,
// since its log may be old. Any quorum has an honest broker for which that is at least the last decided height.
func (o *Order) Accepted() (height uint64, known bool) {
	known = o.view.Load().voting
	return o.accepted.Load(), known
}

// noteAccept must come before a message is sent.
func (o *Order) noteAccept(m *agree.Message) {
	if m.Vote != nil && m.Vote.Kind == agree.Accept && m.Vote.Height > o.accepted.Load() {
		o.accepted.Store(m.Vote.Height)
	}
}

// assumeAccepts allows for those of an earlier run.
func (o *Order) assumeAccepts() { o.accepted.Store(o.height() + agree.MaxInFlight) }
