package audit

import (
	"context"
	"errors"
	"os"
	"slices"
)

// partSiblings is for members that all have two stores and no standalone relay. It kills both liars, so that one's producer must
// be another member's guest and every honest member is needed. It then cuts each member's stores off from each other, in turn.
func (r *run) partSiblings(ctx context.Context) error {
	dead := slices.Concat(r.liars, r.storesOf(r.liars...))
	if err := errors.Join(each(dead, (*node).kill), r.awaitWork(ctx, r.nodes[producer][:producers], "the death of f members, with no standalone relay")); err != nil {
		return err
	}
	for _, n := range r.honest[:faulty+1] {
		if err := inTurn(ctx, r.awaitWhole, r.awaitRest, r.cutApart(r.storesOf(n))); err != nil {
			return err
		}
	}
	return each(dead, (*node).start)
}

func (r *run) cutApart(pair []*node) step {
	return func(ctx context.Context) error {
		flowed := Entry{Kind: Flowed, Began: now(), Note: pair[0].name() + " was cut off from its sibling"}
		for lane := range lanes {
			flowed.Lanes = append(flowed.Lanes, lane)
		}
		for i, n := range pair {
			if err := os.WriteFile(n.flag(apart), []byte(pair[1-i].address), 0o600); err != nil {
				return err
			}
		}
		pause(ctx, longestFault)
		r.note(flowed)
		return each(pair, func(n *node) error { return os.Remove(n.flag(apart)) })
	}
}
