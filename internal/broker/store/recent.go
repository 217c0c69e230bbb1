package store

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// recentFor covers the takeover of a killed worker's lanes, and a bundle's wait for its block in a backlog.
	// Longer would only grow the heap, whose new pages are dear just as load begins.
	recentFor      = 2 * time.Second
	maxRecentBytes = 512 << 20
	// maxLately bounds the search that one standing order costs.
	maxLately = 512
)

// recent remembers something of each of the latest bundles. It is safe from any goroutine.
type recent[T any] struct {
	loop  loop.Loop
	limit int

	mu    sync.Mutex
	lists map[batch.Ref]T
	order []arrival // oldest first
	bytes int
	// Lists stay past recentFor while all take no more than lasting.
	lasting int
}

type arrival struct {
	ref   batch.Ref
	at    time.Time
	bytes int
}

func newRecent[T any](l loop.Loop, limit int) *recent[T] {
	return &recent[T]{loop: l, limit: limit, lists: map[batch.Ref]T{}}
}

func (r *recent[T]) get(ref batch.Ref) T {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lists[ref]
}

// add leaves alone a list that is there already.
func (r *recent[T]) add(ref batch.Ref, list T, bytes int) {
	r.mu.Lock()
	if _, known := r.lists[ref]; !known {
		r.lists[ref], r.order, r.bytes = list, append(r.order, arrival{ref, r.loop.Now(), bytes}), r.bytes+bytes
	}
	r.mu.Unlock()
	r.expire()
}

// forget frees lists early. Their bytes count until they would have expired.
func (r *recent[T]) forget(refs []batch.Ref) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, ref := range refs {
		delete(r.lists, ref)
	}
}

func (r *recent[T]) expire() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for now := r.loop.Now(); len(r.order) > 0 && (r.bytes > r.limit || r.bytes > r.lasting && now.Sub(r.order[0].at) >= recentFor); r.order = r.order[1:] {
		r.bytes -= r.order[0].bytes
		delete(r.lists, r.order[0].ref)
	}
}

// SetBacklog says whether a group's workers are late. They may then turn to this member for lanes that no home here has
// gathered, which a disk gives only event by event. So bundles stay in memory for longer. It is safe from any loop.
func (s *Store) SetBacklog(late bool) {
	r := s.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lasting = 0; late {
		r.lasting = int(cmp.Or(s.cfg.BacklogBytes, maxRecentBytes))
	}
}

// lately is that of pull.Config.
func (s *Store) lately(wanted func(batch.Ref) bool) (found []*batch.Bundle) {
	r := s.recent
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, a := range r.order[max(len(r.order)-maxLately, 0):] {
		if wanted(a.ref) {
			found = append(found, &batch.Bundle{Ref: a.ref, Bytes: r.lists[a.ref]})
		}
	}
	return found
}

// readMemory returns the parts that are in this store's own bundles in memory, and nil for the others.
func (s *Store) readMemory(parts []payloads.Part) [][]byte {
	found := make([][]byte, len(parts))
	for i := range parts {
		found[i] = partOf(s.inMemory(parts[i].Ref), &parts[i])
	}
	return found
}

func partOf(bundle []byte, p *payloads.Part) []byte {
	if end := int(p.At) + int(p.Length); p.Length > 0 && end <= len(bundle) {
		return bundle[p.At:end:end]
	} else if p.Length > 0 {
		return nil
	}
	return bundle
}
