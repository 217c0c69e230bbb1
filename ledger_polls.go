package tallylog

import (
	"fmt"
	"sync"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A recovery that gives up blocks uses their heights again, and FromHeight names no era.
// So a client remembers how far each kind of search has got, and in which era.

// polls is safe for concurrent use.
type polls struct {
	mu      sync.Mutex
	reached map[poll]pollPlace
}

// poll is what stays the same from one call to the next.
type poll struct {
	group, member      string
	kind               wire.GroupRecord_Kind
	lane               int // or -1
	byWorker, byOffset bool
}

type pollPlace struct {
	identity.Position        // of the highest entry given
	last              uint64 // the height of the latest
}

func (f HistoryFilter) poll(kind wire.GroupRecord_Kind) poll {
	p := poll{f.Group, f.Member, kind, -1, f.Worker != 0, f.Offset != nil}
	if f.Lane != nil {
		p.lane = *f.Lane
	}
	return p
}

func (ps *polls) gave(p poll, at identity.Position) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.reached == nil {
		ps.reached = map[poll]pollPlace{}
	}
	place := pollPlace{at, at.Height}
	if before, polled := ps.reached[p]; polled && before.Era.ID == at.Era.ID {
		place.Height = max(place.Height, before.Height)
	}
	ps.reached[p] = place
}

// check refuses a height that follows entries which were given up, unless another search has just found an entry there.
func (ps *polls) check(c *client.Client, p poll, from uint64, present identity.Position) error {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	passed := ps.reached[p].Position
	passed.Height = min(passed.Height, max(from, 1)-1)
	ahead := from > present.Height+1 && c.Recovery() != "" // which a program that was restarted can be told too
	if !ahead && c.Judge(passed) == identity.Kept {
		return nil
	}
	for other, place := range ps.reached {
		if other.group == p.group && place.last == from && place.Era.ID == present.Era.ID {
			return nil
		}
	}
	return fmt.Errorf("%w: a recovery may have replaced the entries of group %q below height %d, so read them again from an earlier one", ErrHistoryLost, p.group, from)
}
