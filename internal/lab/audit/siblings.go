package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

// partSiblings is for members that all have two stores and no standalone relay. It kills both liars, so that one's producer must
// be another member's guest and every honest member is needed. It then cuts each member's stores off from each other,
// in turn, and last every member's at once.
func (r *run) partSiblings(ctx context.Context) error {
	dead := slices.Concat(r.liars, r.storesOf(r.liars...))
	if err := errors.Join(each(dead, (*node).kill), r.awaitWork(ctx, r.nodes[producer][:producers], "the death of f members, with no standalone relay")); err != nil {
		return err
	}
	for _, n := range r.honest[:faulty+1] {
		if err := inTurn(ctx, r.awaitWhole, r.awaitRest, r.cutApart(r.storesOf(n), longestFault)); err != nil {
			return err
		}
	}
	// The rest at the end keeps the start of the dead from delaying the cut's last events.
	if err := inTurn(ctx, r.awaitWhole, r.awaitRest, r.cutApart(r.storesOf(r.honest...), 2*longestFault), r.awaitRest); err != nil {
		return err
	}
	return each(dead, (*node).start)
}

func (r *run) cutApart(stores []*node, span time.Duration) step {
	return func(ctx context.Context) error {
		flowed := Entry{Kind: Flowed, Began: now(), Note: fmt.Sprintf("%d stores from %s on were cut off from their siblings", len(stores), stores[0].name())}
		for lane := range lanes {
			flowed.Lanes = append(flowed.Lanes, lane)
		}
		for _, n := range stores {
			sibling := slices.IndexFunc(stores, func(other *node) bool { return other != n && other.Member == n.Member })
			if err := os.WriteFile(n.flag(apart), []byte(stores[sibling].address), 0o600); err != nil {
				return err
			}
		}
		pause(ctx, span)
		r.note(flowed)
		return each(stores, func(n *node) error { return os.Remove(n.flag(apart)) })
	}
}
