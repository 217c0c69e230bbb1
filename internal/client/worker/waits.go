package worker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/host/measure"
)

// A worker notes, once a period of its gauge, what each lane's first uncommitted event waits for. So it can say why a lane stalled.

// wait is one step on the way from a broker to the ledger.
type wait uint8

const (
	forEvents wait = iota
	forCopies
	forHandler
	forTimer
	forVouchers
	forResult
	kindsOfWait
)

func (w wait) String() string {
	return [kindsOfWait]string{"any source to send", "matching copies", "the handler", "its next commit", "vouchers", "a commit's result"}[w]
}

// keptPeriods is somewhat over a stall age.
const keptPeriods = 24

// waits is a lane's latest ones.
type waits struct {
	latest  [keptPeriods]wait
	periods int
	// For so many periods running, the lane has had events to handle, and has been held up by its sources.
	busy, starved int
	// midway is what its sources had sent by the middle of a long wait for them. By the stall they may have caught up.
	midway   string
	midwayAt time.Time
	standing int    // periods without a commit
	at       uint64 // the offset that they stood at
}

func (l *Lane) waitsFor(standing fetch.Standing) wait {
	s := l.session
	switch {
	case l.advanced() && slices.ContainsFunc(s.holder.commitsOnTheWay, func(c *commit) bool { return slices.Contains(c.lanes, l) }):
		return forResult
	case standing.Unvouched:
		return forVouchers
	case l.advanced():
		return forTimer
	case standing.Verified > l.done:
		return forHandler
	case standing.Claimed:
		return forCopies
	}
	return forEvents
}

func (l *Lane) noteWait() {
	standing := l.session.fetcher.Standing(l.strand)
	w, now, busy := &l.waits, l.waitsFor(standing), standing.Verified > l.done
	if w.busy++; !busy {
		w.busy = 0
	}
	if w.starved++; !standing.Unvouched && (busy || !standing.Claimed) {
		w.starved = 0
	}
	w.latest[w.periods%keptPeriods], w.periods = now, w.periods+1
	if w.standing++; l.committed != w.at {
		w.at, w.standing = l.committed, 0
	}
	if w.standing == keptPeriods/2 && now != forEvents { // a quiet lane waits for those for ever
		w.midway, w.midwayAt = standing.Explain(), l.session.pulse.now()
	}
}

// logStall is for a lane that is asked back for stalling, or else taken at a deadline.
func (l *Lane) logStall() {
	s, w, standing := l.session, &l.waits, l.session.fetcher.Standing(l.strand)
	period, now := group.PacePeriod(s.holder.Client.Trust.Cluster().Group(s.holder.Group)), s.pulse.now()
	var totals [kindsOfWait]int
	var spells []string
	for i, length := max(0, w.periods-keptPeriods), 1; i < w.periods; i, length = i+1, length+1 {
		kind := w.latest[i%keptPeriods]
		if totals[kind]++; i+1 == w.periods || w.latest[(i+1)%keptPeriods] != kind {
			spells, length = append(spells, fmt.Sprintf("%v for %v", time.Duration(length)*period, kind)), 0
		}
	}
	details := []any{
		"group", s.holder.Group, "worker", s.holder.Name, "lane", l.Number, "epoch", l.Epoch,
		"committed", l.committed, "handled", l.done, "verified", standing.Verified,
		"waited", strings.Join(spells, ", "), "sources", standing.Explain(),
	}
	if ago := now.Sub(w.midwayAt); w.midway != "" && ago < keptPeriods*period {
		details = append(details, "earlier", ago.Round(time.Millisecond), "sources_then", w.midway)
	}
	longest := wait(slices.Index(totals[:], slices.Max(totals[:])))
	s.holder.Client.Loop.Measures().Changed(now, measure.Stalled, "it waited longest for "+longest.String(), details...)
}
