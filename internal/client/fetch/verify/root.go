package verify

import (
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// root is the statement above a frame's heads. Its signature is checked only when something is about to rest
// on it. Several then share some of the work, and those of a spare source or an overtaken head cost nothing.
type root struct {
	signed           *wire.Signed
	onDemand, latest bool
	cluster          *identity.Cluster // as of its arrival; nil once it has been checked
	sound            bool
}

func (r *root) holds() bool {
	if r.cluster != nil {
		r.sound, r.cluster = r.cluster.SignedAll(delivery.RootDomain(r.onDemand), r.signed), nil
	}
	return r.sound
}

// checkTogether saves holds its work, if all the roots are sound and of one kind.
func checkTogether(roots []*root) {
	roots = slices.DeleteFunc(roots, func(r *root) bool { return r.cluster == nil })
	statements := make([]*wire.Signed, 0, usualWitnesses)
	for _, r := range roots {
		if r.cluster != roots[0].cluster || r.onDemand != roots[0].onDemand {
			return
		}
		statements = append(statements, r.signed)
	}
	if len(roots) > 1 && roots[0].cluster.SignedAll(delivery.RootDomain(roots[0].onDemand), statements...) {
		for _, r := range roots {
			r.sound, r.cluster = true, nil
		}
	}
}

// usualWitnesses only sizes lists, so that they need not be allocated.
const usualWitnesses = 8

// unsigned returns nil if f+1 of the copies that agree with truth are signed, and otherwise one that is not.
func (l *Lane) unsigned(truth *Copy) *Copy {
	witnesses, roots := make([]*Copy, 0, usualWitnesses), make([]*root, 0, usualWitnesses)
	for _, checked := range [...]bool{true, false} {
		for _, c := range l.copies {
			if len(witnesses) < l.witnesses && c.supports(truth) && c.backing.sound == checked {
				witnesses, roots = append(witnesses, c), append(roots, c.backing)
			}
		}
	}
	checkTogether(roots)
	if i := slices.IndexFunc(witnesses, func(c *Copy) bool { return !c.backing.holds() }); i >= 0 {
		return witnesses[i]
	}
	return nil
}
