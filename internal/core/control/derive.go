package control

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// claim is one broker's holding.
type claim struct {
	broker  wire.Seat
	holding *wire.Holding
}

// bundlesIn returns the bundles that a next block with these reports orders: for each
// open stream, the next consecutive numbers that n-f brokers hold with one hash.
func (s *State) bundlesIn(reports []*Report) []batch.Ref { return s.bundlesAfter(s.streams, reports) }

// bundlesAfter is bundlesIn for the streams as some undecided blocks would leave them.
func (s *State) bundlesAfter(streams Streams, reports []*Report) []batch.Ref {
	var refs []batch.Ref
	var claims []claim
	reports = slices.SortedStableFunc(slices.Values(reports), func(a, b *Report) int { return cmp.Compare(a.Broker(), b.Broker()) })
	passed := make([]int, len(reports)) // holdings of earlier streams, for each report
	for _, stream := range streams.open {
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
			hash, ok := agreedHash(claims, number, s.cluster.Quorum())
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
		last    wire.Seat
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
