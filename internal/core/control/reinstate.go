package control

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Members whose change of CA is lost may have nothing left that the old CA signed. If they are more than f, no proposal
// could make the change again. But its proof stands, so a recovery's first block can put it in force. A proof
// holds the whole configuration, so all that was approved before it comes back too. Brokers' keys must stay, since they decide that block.

const (
	maxReinstated      = 256
	maxReinstatedBytes = MaxBlockBytes / 4
)

// Reinstating returns what c becomes by lost changes, skipping those that it has.
func (rs Recoveries) Reinstating(c *identity.Cluster, changes []*wire.MembersChange) (*identity.Cluster, error) {
	size := 0
	for _, change := range changes {
		size += proto.Size(change)
	}
	if len(changes) > maxReinstated || size > maxReinstatedBytes {
		return nil, errors.New("the lost changes are too many for a block")
	}
	for _, change := range changes {
		next, err := rs.Follow(c, change)
		if err != nil {
			return nil, err
		}
		for id, m := range next.Config.GetMembers() {
			if !bytes.Equal(m.GetBrokerKey(), c.Member(wire.MemberID(id)).GetBrokerKey()) {
				return nil, fmt.Errorf("a lost change replaces the broker key of %s", m.GetName())
			}
		}
		c = next
	}
	return c, nil
}

// Reinstate names the changes that a recovery's first block must hold, in place of any named before.
func (p *Pool) Reinstate(changes []*wire.MembersChange) { p.reinstated = changes }

// dueAgain encodes those of them that a state lacks.
func (p *Pool) dueAgain(s *State) (encoded [][]byte) {
	for _, change := range p.reinstated {
		if change.GetVersion() > s.cluster.Version() {
			encoded = append(encoded, wire.Encode(change))
		}
	}
	return encoded
}

// AsPlanned reports whether a next block reinstates just what it should. A block cannot show that by
// itself, so a broker asks this beside State.Check, and no leader can add a change or leave one out.
func (p *Pool) AsPlanned(s *State, b *Block) bool {
	if !s.opensRecovery(b.Term) {
		return len(b.reinstated) == 0
	}
	return slices.EqualFunc(b.reinstated, p.dueAgain(s), bytes.Equal)
}

func (b *Block) reinstatedChanges() (changes []*wire.MembersChange, _ error) {
	for _, encoded := range b.reinstated {
		change := new(wire.MembersChange)
		if err := wire.Decode(encoded, change); err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

func (s *State) checkReinstated(b *Block) error {
	if len(b.reinstated) > 0 && !s.opensRecovery(b.Term) {
		return errors.New("only the first block of a recovery may reinstate changes")
	}
	changes, err := b.reinstatedChanges()
	if err == nil {
		_, err = s.recoveries.Reinstating(s.cluster, changes)
	}
	return err
}

// reinstate follows noteRecovery, whose record then says that the changes were kept.
func (s *State) reinstate(b *Block) {
	changes, _ := b.reinstatedChanges() // Check has passed them
	for _, change := range changes {
		next, err := Follow(s.cluster, change)
		if err != nil {
			panic("control: a decided block reinstates a change that does not fit: " + err.Error())
		} else if next == s.cluster {
			continue
		}
		p, _ := openProposal(s.cluster, change) // as Follow has
		s.enact(p, next)
		s.changes, s.locked = append(s.changes, change), nil
		recovery := s.recoveries[len(s.recoveries)-1]
		recovery.Version, recovery.Locked = next.Version(), false
	}
}
