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

// Chain takes rows that hold their events' leaves, and puts running hashes in their place. The origin has
// the block's time and height. Each hash needs the one before, so lanes take turns.
func Chain(m *proof.Many, stretches []Stretch, origin Origin) {
	type turn struct {
		before *proof.Hash
		offset uint64
		rows   []Row
	}
	turns := make([]turn, 0, proof.Width)
	for len(stretches)+len(turns) > 0 {
		for ; len(stretches) > 0 && len(turns) < proof.Width; stretches = stretches[1:] {
			s := &stretches[0]
			turns = append(turns, turn{&s.Before.Chain, s.Before.End, s.Rows})
		}
		for i := len(turns) - 1; i >= 0; i-- {
			t := &turns[i]
			row := &t.rows[0]
			origin.Member, origin.Producer = row.Member, row.Producer
			origin.link(m.Room(&row.Chain, origin.linkSize()), t.before, t.offset, &row.Chain)
			if t.before, t.offset, t.rows = &row.Chain, t.offset+1, t.rows[1:]; len(t.rows) == 0 {
				*t, turns = turns[len(turns)-1], turns[:len(turns)-1]
			}
		}
		m.Flush()
	}
}
