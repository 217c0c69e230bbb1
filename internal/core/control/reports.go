package control

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// smallReport is a size at which a report costs less to send than to try leaving out.
const smallReport = 4 << 10

// Counts reports whether the next block may hold a report. Its signer may since have
// lost its disk, so a report ends with age, when that broker rejoins, and with a recovery.
func (s *State) Counts(r *Report) bool {
	if !r.Current(s.cluster) {
		return false
	}
	height := r.Body.GetHeight()
	fresh := height >= s.reportsFrom[r.Broker()] && s.height-min(height, s.height) < ReportLife
	fresh = fresh && !s.recoveries.Outdate(r)
	return !r.padded && (fresh || s.firstRules())
}

// counting returns those of some reports that count.
func (s *State) counting(reports []*Report) []*Report {
	return slices.DeleteFunc(slices.Clone(reports), func(r *Report) bool { return r == nil || !s.Counts(r) })
}

// voidReports ends the reports that a broker made before the block in hand.
func (s *State) voidReports(broker wire.Seat) {
	if !s.firstRules() {
		s.reportsFrom[broker] = s.height
	}
	if s.isReady(broker) {
		s.ready[broker] = 0
	}
}

// HasRejoined reports whether a block after the first may have ordered a rejoin of that broker.
// The first block ends all brokers' reports, and so does leaving the first rules, which keep no record of rejoins.
func (s *State) HasRejoined(broker wire.Seat) bool {
	return s.reportsFrom[broker] > 1 || s.cluster.Era().Parent != nil
}

// checkReports says why the next block may not have these reports, if it may not.
func (s *State) checkReports(reports []*Report) error {
	for i, r := range reports {
		switch {
		case !s.Counts(r):
			return fmt.Errorf("report %d of the block is padded, too old, or from before broker %d rejoined", i, r.Broker())
		case s.firstRules():
		case hasReport(reports[:i], r):
			return errors.New("block has one report twice")
		case !r.small() && s.worth(without(reports, i)) == s.worth(reports):
			return fmt.Errorf("report %d of the block is large, and achieves nothing", i)
		}
	}
	if !s.firstRules() && crowded(reports) {
		return fmt.Errorf("block has more than %d reports of one broker", reportsPerBroker)
	}
	return nil
}

func (r *Report) small() bool { return len(r.Signed.GetBody()) < smallReport }

func hasReport(reports []*Report, r *Report) bool {
	return slices.ContainsFunc(reports, func(other *Report) bool {
		return other.Broker() == r.Broker() && slices.Equal(other.Signed.GetBody(), r.Signed.GetBody())
	})
}

func without(reports []*Report, i int) []*Report { return slices.Concat(reports[:i], reports[i+1:]) }

// crowded reports whether one broker has more of the reports than a block may hold.
func crowded(reports []*Report) bool {
	counts := map[wire.Seat]int{}
	return slices.ContainsFunc(reports, func(r *Report) bool {
		counts[r.Broker()]++
		return counts[r.Broker()] > reportsPerBroker
	})
}
