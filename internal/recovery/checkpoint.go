package recovery

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/control"
	"github.com/tallyway/tallylog/internal/wire"
)

// maxOffered is several times the checkpoints that a broker offers.
const maxOffered = 16

// chooseCheckpoint names the highest checkpoint that some broker offers and f+1 have signed
// for. Fewer than f+1 may still hold it, but the lost ones' word survives in the last reports.
func (p *Plan) chooseCheckpoint(reports []*wire.Signed) {
	type signedFor struct {
		broker     wire.MemberID
		checkpoint *wire.OfferedCheckpoint
	}
	var offers, words []signedFor
	for id, a := range p.Accounts {
		for _, c := range a.GetCheckpoints()[:min(len(a.GetCheckpoints()), maxOffered)] {
			offers = append(offers, signedFor{wire.MemberID(id), c})
		}
	}
	for _, signed := range reports {
		var r wire.Report
		if p.Cluster.Open(control.DomainReport, signed, &r) == nil {
			words = append(words, signedFor{wire.MemberID(signed.GetBroker()), &wire.OfferedCheckpoint{Height: r.GetCheckpoint(), Hash: r.GetCheckpointHash()}})
		}
	}
	words = append(words, offers...)
	count := func(all []signedFor, agrees func(*wire.OfferedCheckpoint) bool) int {
		brokers := map[wire.MemberID]bool{}
		for _, w := range all {
			if agrees(w.checkpoint) {
				brokers[w.broker] = true
			}
		}
		return len(brokers)
	}

	s, mostHolders := p.Statement, 0
	for _, offer := range offers {
		c := offer.checkpoint
		signers := count(words, func(d *wire.OfferedCheckpoint) bool {
			return d.GetHeight() == c.GetHeight() && bytes.Equal(d.GetHash(), c.GetHash())
		})
		// Reports give no size, so of two sizes the one with more holders wins.
		holders := count(offers, func(d *wire.OfferedCheckpoint) bool { return proto.Equal(c, d) })
		better := cmp.Or(cmp.Compare(c.GetHeight(), s.GetCheckpoint().GetHeight()), cmp.Compare(holders, mostHolders)) > 0
		if better && signers >= p.Cluster.Witnesses() && c.GetHeight() <= s.GetHeight() {
			s.Checkpoint, mostHolders = c, holders
		}
	}
}
