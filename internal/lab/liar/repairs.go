package liar

import (
	"slices"

	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// answerRepairs changes each answer to a peer's repair, and sends it unless change returns false.
func (l *liar) answerRepairs(change func(m *wire.RepairAnswer, body *[]byte) bool) {
	open := func(c link) tap {
		if !c.served {
			return tap{}
		}
		return tap{out: func(f transport.Frame) {
			var m wire.RepairAnswer
			if wire.Decode(f.Head, &m) == nil && change(&m, &f.Body) {
				transport.Send(c, &m, f.Body)
			}
		}}
	}
	l.tap(repair.Channel, open)
	l.tap(repair.FollowerChannel, open)
}

// forgeRepairs offers, with its gang, a checkpoint far ahead that never was, beside the true
// ones. It serves data with its first or last byte changed, or what was asked for before.
func forgeRepairs(l *liar, told func()) {
	var stale []byte
	turn := 0
	l.answerRepairs(func(m *wire.RepairAnswer, body *[]byte) bool {
		var offer wire.CheckpointOffer
		if m.Offer != nil && wire.Decode(m.Offer.Body, &offer) == nil {
			forged := &wire.OfferedCheckpoint{Height: 1 << 40, Hash: make([]byte, 32), Size: 1 << 40}
			offer.Checkpoints = append(offer.Checkpoints, forged, forged, forged)
			offer.Settled = forged.Height
			m.Offer = l.notary().Sign(repair.DomainOffer, &offer)
		}
		if len(*body) == 0 {
			return true
		}
		told()
		switch turn++; turn % 3 {
		case 0:
			*body = stale
		case 1:
			(*body)[0] ^= 1 // of a bundle, this is the signature that its hash leaves out
		default:
			stale = slices.Clone(*body)
			(*body)[len(*body)-1] ^= 1
		}
		return true
	})
}

// stallRepairs offers its checkpoints, and then never sends any data.
func stallRepairs(l *liar, told func()) {
	l.answerRepairs(func(m *wire.RepairAnswer, _ *[]byte) bool {
		if m.Offer == nil {
			told()
		}
		return m.Offer != nil
	})
}
