package tallylog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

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
	lowest            uint64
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
	place := pollPlace{at, at.Height, at.Height}
	if before, polled := ps.reached[p]; polled && before.Era.ID == at.Era.ID {
		place.Height, place.lowest = max(place.Height, before.Height), min(place.lowest, before.lowest)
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
	if !ahead && c.Judge(passed) == identity.Kept || ps.justFound(p.group, from, present.Era) {
		return nil
	}
	return fmt.Errorf("%w: a recovery may have replaced the entries of group %q below height %d, so read them again from an earlier one", ErrHistoryLost, p.group, from)
}

func (ps *polls) justFound(group string, height uint64, era *identity.Era) bool {
	for p, place := range ps.reached {
		if p.group == group && place.last == height && place.Era.ID == era.ID {
			return true
		}
	}
	return false
}

// given returns the heights of a search's entries so far, and whether its next follows from them, so that check can judge it.
// They may have gone to another part of the program, so a filter's own time is the better witness.
func (ps *polls) given(p poll, filter HistoryFilter, era *identity.Era) (place pollPlace, follows bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	place, from := ps.reached[p], filter.FromHeight
	switch {
	case from == 0 || from == place.Height+1 || ps.justFound(p.group, from, era):
		return place, true
	case filter.Since.IsZero():
		return place, place.lowest <= from && from <= place.Height
	}
	return pollPlace{}, false
}

// checkSkipped refuses a height of no known era if it skips an entry from after a recovery, which its caller may
// never have seen. The filter's time vouches for those up to then.
func (c *Client) checkSkipped(ctx context.Context, s search, filter HistoryFilter, era *identity.Era, given pollPlace) error {
	q := proto.CloneOf(s.query)
	q.Height = min(q.Height, filter.FromHeight-1)
	usedOnce := q.Height
	for e := era.LastRecovery(); e.Parent != nil; e = e.Parent.LastRecovery() {
		usedOnce = min(usedOnce, e.Proven)
	}
	records := q.GetRecords()
	if records.From.Height = max(usedOnce+1, s.first); records.From.Height > q.Height {
		return nil
	} else if records.Since > 0 {
		records.Since++
	}
	var skips bool
	err := c.scanPages(ctx, q, func(page *wire.Attested) bool {
		skips = slices.ContainsFunc(page.Answer.Records, func(r *wire.GroupRecord) bool {
			return r.Height < given.lowest || r.Height > given.Height
		})
		return !skips
	})
	if skips {
		return fmt.Errorf("%w: height %d may be from before a recovery, and would skip later entries of group %q: "+
			"give the Time of the last entry as Since, or read again from an earlier height", ErrHistoryLost, filter.FromHeight, filter.Group)
	} else if errors.Is(err, ErrLost) { // nobody can be given those
		return nil
	}
	return err
}
