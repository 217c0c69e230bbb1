package control

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// DomainReport is the domain of a broker's signature on a wire.Report.
const DomainReport identity.Domain = "tallylog/report/1"

const (
	// Window is how far past a stream's next number a broker holds and reports bundles.
	Window = 256
	// MaxReportHashes bounds the bundles of one report.
	MaxReportHashes = 2048
	// MaxHoldings bounds its runs.
	MaxHoldings = 512
	// MaxReportBytes bounds a report's encoded body.
	MaxReportBytes = MaxReportHashes*proof.Size + MaxHoldings*32 + 512
	// ReportLife is for how many blocks after its signer's height a report counts.
	ReportLife = 512
)

// Report is a broker's report with a checked signature. It is immutable.
type Report struct {
	Signed *wire.Signed
	Body   *wire.Report
	key    identity.PublicKey // that signed it
	era    proof.Hash         // that the signature names
	padded bool               // it has bytes that say nothing
}

// OpenReport checks an untrusted report's form and signature.
func OpenReport(c *identity.Cluster, signed *wire.Signed) (*Report, error) {
	if size := len(signed.GetBody()); size > MaxReportBytes {
		return nil, fmt.Errorf("report of %d bytes is over the limit of %d", size, MaxReportBytes)
	}
	body := new(wire.Report)
	if err := c.Open(DomainReport, signed, body); err != nil {
		return nil, fmt.Errorf("report: %w", err)
	}
	if err := checkHoldings(body.GetHoldings()); err != nil {
		return nil, err
	}
	if err := checkConfirmation(c, signed.GetBroker(), body.GetConfirmation()); err != nil {
		return nil, err
	}
	r := newReport(c, signed, body)
	r.padded = padded(signed.GetBody(), body)
	return r, nil
}

// padded reports whether a report's bytes are not the one encoding of its body, or have
// a field that is longer than it can mean.
func padded(encoded []byte, body *wire.Report) bool {
	return !bytes.Equal(wire.Encode(body), encoded) ||
		max(len(body.GetRoot()), len(body.GetCheckpointHash())) > proof.Size ||
		len(body.GetConfirmation().GetBody()) > confirmationBytes
}

// SignReport makes the notary's own report, with as many of the body's holdings as fit.
// They must be sorted.
func SignReport(c *identity.Cluster, notary *identity.Notary, body *wire.Report) *Report {
	body.Holdings = fitHoldings(body.GetHoldings())
	return newReport(c, notary.Sign(DomainReport, body), body)
}

func newReport(c *identity.Cluster, signed *wire.Signed, body *wire.Report) *Report {
	key, _ := c.BrokerKey(wire.Seat(signed.GetBroker()))
	return &Report{Signed: signed, Body: body, key: key, era: c.Era().ID}
}

// Broker returns who made the report.
func (r *Report) Broker() wire.Seat { return wire.Seat(r.Signed.GetBroker()) }

// Follows reports whether its broker made it after another, which may be nil.
func (r *Report) Follows(other *Report) bool {
	return other == nil || cmp.Or(cmp.Compare(r.Body.Height, other.Body.Height), cmp.Compare(r.Body.Steady, other.Body.Steady)) > 0
}

// Current reports whether the key that signed the report is still its broker's, and its era the cluster's.
func (r *Report) Current(c *identity.Cluster) bool {
	key, held := c.BrokerKey(r.Broker())
	return held && r.key == key && r.era == c.Era().ID
}

func count(h *wire.Holding) int { return len(h.GetHashes()) / proof.Size }

func end(h *wire.Holding) uint64 { return h.GetFirst() + uint64(count(h)) }

func checkHoldings(holdings []*wire.Holding) error {
	var last *wire.Holding
	hashes := 0
	for _, h := range holdings {
		if len(h.GetHashes())%proof.Size != 0 || end(h) <= h.GetFirst() {
			return errors.New("report has a malformed holding")
		}
		if h.GetStream() < last.GetStream() || h.GetStream() == last.GetStream() && h.GetFirst() < end(last) {
			return errors.New("report has holdings out of order")
		}
		last, hashes = h, hashes+count(h)
	}
	if len(holdings) > MaxHoldings || hashes > MaxReportHashes {
		return fmt.Errorf("report is over the limit of %d bundles in %d runs", MaxReportHashes, MaxHoldings)
	}
	return nil
}

// fitHoldings cuts sorted holdings down to the limits of a report. Every stream keeps
// its lowest numbers, and the fullest lose most, so no relay can crowd out another.
func fitHoldings(holdings []*wire.Holding) []*wire.Holding {
	holdings = slices.DeleteFunc(slices.Clone(holdings), func(h *wire.Holding) bool { return count(h) == 0 })
	for share := Window; share > 0 && checkHoldings(holdings) != nil; share = share * 3 / 4 {
		holdings = keepLowest(holdings, share)
	}
	return holdings[:min(len(holdings), MaxHoldings)]
}

// keepLowest keeps each stream's first share hashes, in at most a quarter as many runs.
func keepLowest(holdings []*wire.Holding, share int) []*wire.Holding {
	var kept []*wire.Holding
	var hashes, runs int
	for i, h := range holdings {
		if i == 0 || h.GetStream() != holdings[i-1].GetStream() {
			hashes, runs = share, max(share/4, 1)
		}
		if n := min(count(h), hashes); n > 0 && runs > 0 {
			kept = append(kept, &wire.Holding{Stream: h.GetStream(), First: h.GetFirst(), Hashes: h.GetHashes()[:n*proof.Size]})
			hashes, runs = hashes-n, runs-1
		}
	}
	return kept
}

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
	padded := r.padded || r.Body.GetSureOfClock() && s.cluster.Rules() < identity.SixthRules // as it is to their releases
	return !padded && (fresh || s.firstRules())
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
