package recovery

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// MaxOffered is well above the checkpoints that a broker keeps.
const MaxOffered = 8

// Backers is, for each checkpoint, the brokers that have signed for it.
type Backers map[control.Checkpoint]map[wire.Seat]bool

// Expect adds a checkpoint, with no broker for it yet.
func (b Backers) Expect(c control.Checkpoint) {
	if b[c] == nil {
		b[c] = map[wire.Seat]bool{}
	}
}

// Add counts a broker for a checkpoint.
func (b Backers) Add(c control.Checkpoint, broker wire.Seat) {
	b.Expect(c)
	b[c][broker] = true
}

// AddReports counts the reports in a block that name one of the checkpoints added so far.
func (b Backers) AddReports(keys *identity.Cluster, encodedBlock []byte) {
	var block wire.Block
	_ = wire.Decode(encodedBlock, &block) // each report proves itself
	for _, signed := range block.GetReports() {
		var r wire.Report
		_ = wire.Decode(signed.GetBody(), &r) // Open refuses it too
		hash, _ := proof.ToHash(r.GetCheckpointHash())
		backers, broker := b[control.Checkpoint{Height: r.GetCheckpoint(), Hash: hash}], wire.Seat(signed.GetBroker())
		for then := range keys.Eras() {
			if backers != nil && !backers[broker] && then.Open(control.DomainReport, signed, &r) == nil {
				backers[broker] = true
			}
		}
	}
}

// chooseCheckpoints names every checkpoint that some broker offers and f+1 have signed for. Fewer
// than f+1 may still hold it, but the lost ones' word survives in the blocks' reports.
//
// One would not do, since its only holder may withhold it. Nobody has signed for a size
// either, so each that is offered stands, and brokers try the smallest first.
func (p *Plan) chooseCheckpoints() {
	backers := Backers{}
	var offers []control.Offer
	for _, id := range p.heard() {
		for _, o := range OffersOf(first(MaxOffered, p.Accounts[id].GetCheckpoints())) {
			if backers.Add(o.Checkpoint, id); !slices.Contains(offers, o) {
				offers = append(offers, o)
			}
		}
	}
	for _, id := range p.brokers(p.isCurrent) {
		for _, block := range first(MaxOffered, p.Accounts[id].GetBacking()) {
			backers.AddReports(p.Cluster.In(p.parent), block)
		}
	}
	slices.SortStableFunc(offers, func(a, b control.Offer) int {
		return cmp.Or(cmp.Compare(a.Size, b.Size), cmp.Compare(b.Height, a.Height))
	})
	for _, o := range offers {
		if len(backers[o.Checkpoint]) >= p.Cluster.Witnesses() && o.Height <= p.Statement.GetHeight() && o.Size <= control.MaxCheckpointBytes {
			p.Statement.Checkpoints = append(p.Statement.Checkpoints, o.Wire())
		}
	}
}

func first[T any](n int, all []T) []T { return all[:min(n, len(all))] }

// OffersOf leaves out offers that are malformed.
func OffersOf(offered []*wire.OfferedCheckpoint) (offers []control.Offer) {
	for _, c := range offered {
		if hash, ok := proof.ToHash(c.GetHash()); ok {
			offers = append(offers, control.Offer{Checkpoint: control.Checkpoint{Height: c.GetHeight(), Hash: hash}, Size: c.GetSize()})
		}
	}
	return offers
}
