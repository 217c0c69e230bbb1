package order

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// synced is how far the configuration had come by the last decision that is synced here.
type synced struct {
	stage     identity.Stage
	confirmed []*wire.MembersChange // before the fifth rules
}

// MembersChanges returns the proof of each change of keys, addresses or roster in this era whose block is synced here.
// Whoever learns of one may retire the old key, without which that block could not be decided again.
func (o *Order) MembersChanges() []*wire.MembersChange {
	s, chain := o.synced.Load(), o.cfg.Trust.Chain()
	changes := s.confirmed
	for _, link := range chain.Since(identity.Stage{Serial: s.stage.Serial}) {
		if change := link.GetChange(); change == nil || change.Version > s.stage.Version {
			break
		} else if !identity.BeforeEras(change) {
			changes = append(changes, change)
		}
	}
	return changes
}

// showChanges adds to the chain and to MembersChanges, once the last decision is synced.
func (o *Order) showChanges(certified ...*wire.MembersChange) {
	s := &synced{o.state.Cluster().Stage(), o.state.MembersChanges()}
	o.log.afterDecision(o.state.Height(), func() {
		_ = o.cfg.Trust.Follow(identity.Links(slices.Concat(s.confirmed, certified)...)...) // Trust may be in a later era
		if s.stage.Serial == o.era().Serial {
			o.synced.Store(s)
		}
		o.keepChain(func() {})
	})
}

// certify returns the proof that a block makes with its ACCEPTs, if it is a boundary. An era's certificate stands for that of a carried one.
func certify(decided *control.Decided, accepts []*wire.Signed) []*wire.MembersChange {
	if decided.Boundary == nil || len(accepts) == 0 {
		return nil
	}
	decided.Boundary.Confirmations = accepts
	return []*wire.MembersChange{decided.Boundary}
}

// decideProved takes the ACCEPTs in the proof of a change for the block that is locked here. Liars may alone have
// seen those, and a broker that has started with its new key from their proof cannot cast its own again.
func (o *Order) decideProved() {
	if !o.state.AtBoundary() || !o.core.Stage().Locked || !o.isInformed() {
		return
	}
	if links := o.cfg.Trust.Chain().Since(o.state.Cluster().Stage()); len(links) > 0 && len(links[0].GetChange().GetHeader()) > 0 {
		if m, err := o.open(o.state.Cluster(), &wire.Agreement{Block: o.core.Locks()[0].Block.Bytes, Certificate: links[0].GetChange().GetConfirmations()}); err == nil {
			o.step(m)
		}
	}
}

// keepChain calls done once the chain is on disk. No checkpoint holds a boundary's ACCEPTs, since brokers have different ones.
func (o *Order) keepChain(done func()) {
	e, chain := &o.eras, o.cfg.Trust.Chain()
	if chain == e.kept || chain.Cluster().Rules() < identity.FifthRules || chain.Cluster() == chain.Start() {
		done()
		return
	}
	e.chainFile.keep(wire.Encode(&wire.Links{Links: chain.Links()}), func() {
		e.kept = chain
		done()
	})
}

// showLink sends a peer whose chain is shorter the next certificate, for each of its pings. One that has the
// last recovery's is sent that again whenever it has gained a vote.
func (o *Order) showLink(p *peer, known *wire.ChainStage) {
	chain := o.cfg.Trust.Chain()
	if known == nil || chain.Cluster().Rules() < identity.FifthRules {
		return
	}
	link := chain.LastRecovery()
	if links := chain.Since(identity.StageOf(known)); len(links) > 0 {
		link = links[0]
	} else if link != nil && link != p.link.recovery {
		p.link.recovery = link
	} else {
		return
	}
	frame := &wire.OrderFrame{Content: &wire.OrderFrame_Link{Link: link}}
	p.meter.Charge(proto.Size(frame) / bytesPerWork)
	o.send(p.id, frame)
}

// endorse signs the certificate of the broker's era, and keeps what peers have added to the chain.
func (o *Order) endorse() {
	e, era := &o.eras, o.era()
	if e.stored != era.Serial || o.cfg.Trust.Chain().Cluster().Era().ID != era.ID {
		return
	}
	if e.endorsed != era.Serial {
		e.endorsed = era.Serial
		o.cfg.Trust.Endorse(era, o.cfg.Notary)
	}
	if link := o.cfg.Trust.Chain().LastRecovery(); link != e.recovery {
		e.recovery = link
		o.keepChain(func() {})
	}
}

// ownRestatement returns the broker's signature of its configuration if the chain lacks that, which is rare, and otherwise nil.
func (o *Order) ownRestatement() *wire.Signed {
	e, c := &o.eras, o.state.Cluster()
	// In a first era that earlier releases recovered, clients would take it for a change that was given up.
	if o.synced.Load().stage != c.Stage() || o.rejoin.past == nil || o.sealed() || o.state.OpensEra() || !o.cfg.Trust.Chain().Lacks(c) {
		return nil
	}
	if e.restated != c {
		e.restated, e.restatement = c, c.Restatement(o.cfg.Notary)
	}
	return e.restatement.Confirmations[0]
}

// takeRestatement adds a link to the chain once enough peers have signed the same as this broker.
func (o *Order) takeRestatement(from *peer, signed *wire.Signed) {
	if signed == nil {
		return
	}
	own := o.ownRestatement()
	if own == nil || !bytes.Equal(signed.Body, own.Body) || len(signed.Signature) != len(own.Signature) || proto.Equal(signed, from.restatement) {
		return
	}
	from.restatement = signed
	change := &wire.MembersChange{Version: o.eras.restatement.Version, Rebased: o.eras.restatement.Rebased, Confirmations: []*wire.Signed{own}}
	for _, p := range o.peers {
		if bytes.Equal(p.restatement.GetBody(), own.Body) {
			change.Confirmations = append(change.Confirmations, p.restatement)
		}
	}
	from.meter.Charge(signatureWork*len(change.Confirmations) + proto.Size(change)/bytesPerWork)
	if o.cfg.Trust.Follow(identity.Links(change)...) == nil {
		o.cfg.Log.Info("a quorum have signed the configuration into the chain of certificates", "version", change.Version)
		o.keepChain(func() {})
	}
}
