package sim

import (
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// rotOldVotes damages, on every sound broker, a vote that a checkpoint and a later decision
// have made needless, and then cuts all power. The cluster must go on by itself.
func rotOldVotes(r *run, lasts time.Duration) string {
	var strikes []func()
	for _, b := range r.soundBrokers() {
		// Whatever else is in the vote's frame was synced by now, and so is at or below top.
		vote, top, _ := b.syncedVotes()
		// A later certificate may repeat the signature, in a frame that is still needed.
		own := b.find("votes-", vote)
		strikes = append(strikes, func() {
			_, _, decided := b.syncedVotes()
			if vote != nil && b.alive() && min(decided, b.broker.Status().Checkpoint) > top && b.find("votes-", vote) == own {
				b.flipIn("votes-", vote, 0)
			}
		})
	}
	r.After(1500*time.Millisecond, func() {
		if !r.calm {
			for _, strike := range strikes {
				strike()
			}
			blackout(r, min(lasts, 300*time.Millisecond))
		}
	})
	return "every sound broker"
}

// syncedVotes returns the signature of the last vote in the synced log, the highest height
// there, and the highest that is decided.
func (b *brokerNode) syncedVotes() (signature []byte, top, decided uint64) {
	s, err := b.openCopy((*simhost.Disk).Synced)
	if err != nil {
		return nil, 0, 0
	}
	for record, err := range s.Votes.Scan(0) {
		var m wire.Agreement
		if err != nil || wire.Decode(record.Data, &m) != nil {
			return nil, 0, 0
		}
		top = max(top, record.Height)
		if claim, err := agree.Peek(&m); m.Vote != nil {
			signature = m.Vote.Signature
		} else if err == nil && claim.Kind == agree.Accept {
			decided = max(decided, record.Height)
		}
	}
	return signature, top, decided
}
