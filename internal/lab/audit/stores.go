package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// MaxStores is the most that a member starts with. It has a place for one more.
const MaxStores = 3

// castStores draws each member's stores.
func (r *run) castStores(random *rand.Rand, port int, spec *devnet.Spec) {
	spec.Stores = make([][]devnet.Server, members)
	for m, voter := range r.nodes[broker] {
		drawn := random.IntN(r.Stores + 1)
		if r.with(Siblings) {
			drawn = 2
		}
		for k, server := range devnet.Loopback(port+m*(MaxStores+1), MaxStores+1) {
			n := &node{part: voter.part, command: r.Command, address: server.Address, vacant: k >= drawn}
			n.Role, n.Index = store, k
			r.nodes[store] = append(r.nodes[store], n)
			if !n.vacant {
				spec.Stores[m] = append(spec.Stores[m], server)
			}
		}
	}
}

// storesOf returns the stores that some brokers have.
func (r *run) storesOf(brokers ...*node) []*node {
	return slices.DeleteFunc(r.all(store), func(n *node) bool { return !slices.Contains(brokers, r.nodes[broker][n.Member]) })
}

// addStore gives some member, honest or not, one more store.
func (s saboteur) addStore(ctx context.Context) error {
	places := s.pick(slices.DeleteFunc(slices.Clone(s.nodes[store]), func(n *node) bool { return !n.vacant }), 1)
	if len(places) == 0 || s.Stores == 0 || s.with(Siblings) {
		return nil
	}
	return s.add(ctx, places[0])
}

// add follows docs/stores.md, as drainStore does. The caller has the admins' turn.
func (r *run) add(ctx context.Context, n *node) error {
	if err := r.tallylog("setup", "store", "--config", clusterDir(r.Dir).Broker(n.Member), "--address", n.address, "--out", filepath.Dir(n.settings())); err != nil {
		return err
	}
	release := r.takeTurns(store)
	n.vacant = false
	err := n.start()
	if release(); err != nil {
		return err
	}
	began := now()
	if err := r.list(ctx, n.Member, r.storesOf(r.nodes[broker][n.Member])); err != nil {
		return err
	}
	r.note(Entry{Kind: Added, Began: began, Note: n.name()})
	return nil
}

// drainStore takes a store from an honest member, and deletes it once it is said to be safe to stop.
func (s saboteur) drainStore(ctx context.Context) error {
	stores := s.pick(s.storesOf(s.honest...), len(s.nodes[store]))
	if len(stores) == 0 || s.with(Siblings) {
		return nil
	}
	n, began := stores[0], now()
	if err := s.list(ctx, n.Member, slices.DeleteFunc(stores, func(other *node) bool { return other == n || other.Member != n.Member })); err != nil {
		return err
	}
	if err := await(ctx, n.name()+" to be drained", func(ctx context.Context) bool {
		return s.stateOf(ctx, n) == tallylog.StoreUnlisted && s.govern("store", "safe-to-stop", devnet.MemberName(n.Member), n.address, "--wait") == nil
	}); err != nil {
		return err
	}
	s.note(Entry{Kind: Drained, Began: began, Note: n.name()})
	defer s.takeTurns(store)()
	n.vacant = true
	return errors.Join(n.kill(), os.RemoveAll(filepath.Dir(n.settings())))
}

// list makes stores a member's whole list.
func (r *run) list(ctx context.Context, member int, stores []*node) error {
	var addresses []string
	for _, n := range stores {
		addresses = append(addresses, n.address)
	}
	return r.configure(ctx, func(c *tallylog.ClusterInfo) bool { return slices.Equal(c.Members[member].Stores, addresses) },
		append([]string{"member", "stores", devnet.MemberName(member)}, addresses...)...)
}

// stateOf is what an honest broker says of its store, or empty if it says nothing.
func (r *run) stateOf(ctx context.Context, n *node) tallylog.StoreState {
	for _, b := range r.honestStatus(ctx) {
		if i := slices.IndexFunc(b.Stores, func(s tallylog.StoreStatus) bool { return s.Address == n.address }); i >= 0 {
			return b.Stores[i].State
		}
	}
	return ""
}

// strand kills every store of up to f+1 members, and leaves their voters running.
func (s saboteur) strand(ctx context.Context) error {
	stranded := s.pick(s.nodes[broker], 1+s.random.IntN(faulty+1))
	return s.during(ctx, "kill, with its siblings,", s.storesOf(stranded...), (*node).kill, (*node).start)
}

// blackout kills every voter and every store.
func (s saboteur) blackout(ctx context.Context) error {
	defer s.takeTurns(store)()
	return s.killMany(ctx, s.all(broker, store))
}

// wipeMember loses an honest voter's disk together with all its stores'.
func (s saboteur) wipeMember(ctx context.Context) error {
	n := shuffled(s.random, s.honest)[0]
	defer s.takeTurns(store)()
	return s.replaceDisks(ctx, fmt.Sprint("wipe all of member ", n.Index, ","), append([]*node{n}, s.storesOf(n)...), removeData)
}

func (r *run) storeCounts() string {
	var counts []int
	for _, n := range r.nodes[broker] {
		counts = append(counts, len(r.storesOf(n)))
	}
	return fmt.Sprint(counts)
}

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
