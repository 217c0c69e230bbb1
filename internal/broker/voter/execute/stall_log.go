package execute

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
)

// A member's workers may stall hundreds of lanes at once, again and again.
const stallsAtOnce, stallsASecond = 256, 4

// stallLog says how the clock ran of each lane that is asked back for being late.
type stallLog struct {
	log      *slog.Logger
	lines    *rate.Limiter
	unlogged int
}

func newStallLog(log *slog.Logger) stallLog {
	return stallLog{log: log, lines: rate.NewLimiter(stallsASecond, stallsAtOnce)}
}

func (l *stallLog) note(now time.Time, o *state.Outcome) {
	for _, s := range o.Stalls {
		if !l.lines.AllowN(now, 1) {
			l.unlogged++
			continue
		}
		details := []any{
			"group", s.Group, "worker", s.Worker, "member", o.Cluster.Member(s.Member).GetName(), "lane", s.Lane, "epoch", s.Epoch,
			"committed", s.Committed, "end", s.End, "height", o.Height, "reviews", describeReadings(s.Readings),
		}
		if l.unlogged > 0 {
			details, l.unlogged = append(details, "unlogged", l.unlogged), 0
		}
		if s.Queued {
			l.log.Info("a lane has waited long behind its worker's others", details...)
		} else {
			l.log.Info("a lane has stalled", details...)
		}
	}
}

func describeReadings(readings []group.Reading) string {
	var text strings.Builder
	for _, r := range readings {
		fmt.Fprintf(&text, "; age %.1fs, clock %.1fs, %d %v", r.Age.Seconds(), r.Clock.Seconds(), r.Committed, r.Offer)
		for _, debt := range r.Debts {
			if fmt.Fprintf(&text, ", %d owes %d", debt.Seat, debt.Offset); !debt.Counted {
				text.WriteString(" (not counted)")
			}
		}
		if len(r.Short) > 0 {
			fmt.Fprintf(&text, ", %v short", r.Short)
		}
	}
	return strings.TrimPrefix(text.String(), "; ")
}
