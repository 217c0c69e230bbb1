package presence

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// debts gathers what the member's feeds owe workers, for the next statement.
type debts struct {
	byWorker map[wire.WorkerID]*wire.Debt
	statedAt time.Time
	owing    bool // by the last statement, which counts for longer unless another follows
}

// Owes takes the owners that one feed keeps waiting. It must be told again while they do. It is safe from any loop.
func (p *Presence) Owes(owed *wire.Debts) {
	p.config.Loop.Post(func() {
		for _, debt := range owed.Workers {
			if _, live := p.workers.Get(wire.WorkerID(debt.Worker)); live {
				p.debts.byWorker[wire.WorkerID(debt.Worker)] = debt
			}
		}
	})
}

// state returns the encoded debts if a statement is due, and forgets them. Members share a statement
// evenly, so that none can crowd out another's.
func (d *debts) state(now time.Time, cluster *identity.Cluster, workers group.Workers) (encoded []byte, due bool) {
	if len(d.byWorker) == 0 && !d.owing || now.Sub(d.statedAt) < restateEvery || cluster.Rules() < identity.SeventhRules {
		return nil, false
	}
	type ranked struct {
		*wire.Debt
		rank int // its member's lanes, up to and with its own
	}
	var list []ranked
	lanes := map[wire.MemberID]int{}
	for _, id := range slices.Sorted(maps.Keys(d.byWorker)) {
		if w, live := workers.Get(id); live {
			lanes[w.Member] += len(d.byWorker[id].Lanes)
			list = append(list, ranked{d.byWorker[id], lanes[w.Member]})
		}
	}
	slices.SortStableFunc(list, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	stated, room := &wire.Debts{}, group.MaxDebts
	for _, debt := range list {
		if len(debt.Lanes) <= room {
			stated.Workers, room = append(stated.Workers, debt.Debt), room-len(debt.Lanes)
		}
	}
	clear(d.byWorker)
	d.statedAt, d.owing = now, len(stated.Workers) > 0 && cluster.Rules() >= identity.EighthRules
	return wire.Encode(stated), len(stated.Workers) > 0 || cluster.Rules() >= identity.EighthRules
}
