package control

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// claim is one broker's holding.
type claim struct {
	broker  wire.MemberID
	holding *wire.Holding
}

// bundlesIn returns the bundles that a next block with these reports orders: for each
// open stream, the next consecutive numbers that 2f+1 brokers hold with one hash.
//
// In this prototype, f+1 do under the third rules. The WRITEs then stand for the other reports.
func (s *State) bundlesIn(reports []*Report) []batch.Ref {
	if s.cluster.Rules() >= identity.ThirdRules {
		return s.heldBy(s.cluster.Witnesses(), reports)
	}
	return s.heldBy(s.cluster.Quorum(), reports)
}

// MayWrite reports whether a broker holds each of a block's bundles that fewer than 2f+1 have reported.
func (s *State) MayWrite(b *Block, holdings []*wire.Holding) bool {
	own := s.heldBy(1, []*Report{{Body: &wire.Report{Holdings: holdings}}})
	known := slices.Concat(own, s.heldBy(s.cluster.Quorum(), b.Reports))
	return !slices.ContainsFunc(s.bundlesIn(b.Reports), func(ref batch.Ref) bool { return !slices.Contains(known, ref) })
}

func (s *State) heldBy(need int, reports []*Report) []batch.Ref {
	var refs []batch.Ref
	var claims []claim
	reports = slices.SortedStableFunc(slices.Values(reports), func(a, b *Report) int { return cmp.Compare(a.Broker(), b.Broker()) })
	passed := make([]int, len(reports)) // holdings of earlier streams, for each report
	for _, stream := range s.streams.open {
		claims = claims[:0]
		for i, r := range reports {
			for _, h := range r.Body.GetHoldings()[passed[i]:] {
				if wire.StreamID(h.GetStream()) > stream.ID {
					break
				}
				passed[i]++
				if wire.StreamID(h.GetStream()) == stream.ID && end(h) > stream.Next {
					claims = append(claims, claim{r.Broker(), h})
				}
			}
		}
		for number := stream.Next; number < stream.Next+Window; number++ {
			hash, ok := agreedHash(claims, number, need)
			if !ok {
				break
			}
			refs = append(refs, batch.Ref{Stream: stream.ID, Number: number, Hash: hash})
		}
	}
	return refs
}

// agreedHash returns the hash that a quorum of brokers claim for a number. The claims
// are sorted by broker, so a broker that repeats itself is counted once.
func agreedHash(claims []claim, number uint64, need int) (proof.Hash, bool) {
	type tally struct {
		hash    proof.Hash
		last    wire.MemberID
		brokers int
	}
	tallies := make([]tally, 0, 4)
	for _, c := range claims {
		if number < c.holding.GetFirst() || number >= end(c.holding) {
			continue
		}
		hash := proof.Hash(c.holding.GetHashes()[(number-c.holding.GetFirst())*proof.Size:])
		i := slices.IndexFunc(tallies, func(t tally) bool { return t.hash == hash })
		if i < 0 {
			i, tallies = len(tallies), append(tallies, tally{hash, c.broker, 1})
		} else if t := &tallies[i]; t.last != c.broker {
			t.last, t.brokers = c.broker, t.brokers+1
		}
		if tallies[i].brokers >= need {
			return hash, true
		}
	}
	return proof.Hash{}, false
}
