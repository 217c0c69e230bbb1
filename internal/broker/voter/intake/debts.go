package intake

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// participantsCredit is how far a participant may run ahead of its allowance of bytes.
const participantsCredit = time.Second

// debts counts what participants append through all relays, since each relay sees only its own part. Only
// appended batches count, so no relay can put one in debt by repeating them. It goes by blocks' steady
// time, which is right during a replay too.
type debts struct {
	unpaid map[wire.MemberID]float64 // bytes
	steady int64
	list   []uint32 // of those past their credit; immutable
}

func (d *debts) note(o *state.Outcome) {
	passed := time.Duration(max(o.Steady-d.steady, 0)) // a recovery can put it back
	rate := func(m wire.MemberID) float64 { return float64(o.Cluster.Allowance(m).GetBytes()) }
	for member, bytes := range d.unpaid {
		if d.unpaid[member] = bytes - rate(member)*passed.Seconds(); d.unpaid[member] <= 0 || rate(member) == 0 {
			delete(d.unpaid, member)
		}
	}
	for member, bytes := range o.Participants {
		d.unpaid[member] += float64(bytes)
	}
	d.steady, d.list = o.Steady, nil
	for member, bytes := range d.unpaid {
		if bytes > rate(member)*participantsCredit.Seconds() {
			d.list = append(d.list, uint32(member))
		}
	}
	slices.Sort(d.list)
}
