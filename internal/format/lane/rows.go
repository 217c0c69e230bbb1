package lane

import (
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Row finds and checks one event. At is its first byte in a bundle.
type Row struct {
	Bundle, At, Size uint32
	Member           wire.MemberID
	Producer         wire.SessionID
	Chain            proof.Hash // of the head that ends with this event
}

// Stretch is what one block added to a lane, which is at least one event. Its rows index the block's bundles.
type Stretch struct {
	Lane   ID
	Before Head
	Rows   []Row
}

// After returns the lane's head after the block.
func (s *Stretch) After() Head {
	return Head{s.Before.End + uint64(len(s.Rows)), s.Rows[len(s.Rows)-1].Chain}
}

// Chain takes rows that hold their events' leaves, and puts running hashes in their place. The origin has the block's time and height.
func (s *Stretch) Chain(origin Origin) {
	head := s.Before
	for i := range s.Rows {
		row := &s.Rows[i]
		origin.Member, origin.Producer = row.Member, row.Producer
		head = head.Next(origin, &row.Chain)
		row.Chain = head.Chain
	}
}
