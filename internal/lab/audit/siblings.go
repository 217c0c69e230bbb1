package audit

import (
	"context"
	"errors"
	"os"
	"slices"
)

// partSiblings is for members that all have two stores and no standalone relay. It kills both liars, so that one's
// producer must be another member's guest and every honest member is needed. It then cuts each store off from its sibling.
func (r *run) partSiblings(ctx context.Context) error {
	dead, stores := slices.Concat(r.liars, r.storesOf(r.liars...)), r.storesOf(r.honest...)
	if err := errors.Join(each(dead, (*node).kill), r.awaitWork(ctx, r.nodes[producer][:producers], "the death of f members, with no standalone relay"), r.awaitRest(ctx)); err != nil {
		return err
	}
	flowed := Entry{Kind: Flowed, Began: now(), Note: "stores were cut off from their siblings"}
	for lane := range lanes {
		flowed.Lanes = append(flowed.Lanes, lane)
	}
	if err := each(stores, func(n *node) error {
		sibling := slices.IndexFunc(stores, func(other *node) bool { return other != n && other.Member == n.Member })
		return os.WriteFile(n.flag(apart), []byte(stores[sibling].address), 0o600)
	}); err != nil {
		return err
	}
	pause(ctx, 2*longestFault)
	r.note(flowed)
	return errors.Join(each(stores, func(n *node) error { return os.Remove(n.flag(apart)) }), each(dead, (*node).start))
}
