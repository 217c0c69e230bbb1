package datadir

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

// chaptersAhead is more than a voter executes past its latest checkpoint.
const chaptersAhead = 3

// ahead finds bundles in the chapters that a store has filed and its voter no longer knows, since that
// came back on a backup. The voter's blocks order them again, and it can name them only by their refs.
type ahead struct {
	voterAt atomic.Pointer[uint64] // the height of its latest checkpoint, once it has said

	mu    sync.Mutex // held while a chapter is read through
	names map[key]map[batch.Ref]payloads.Name
}

// VoterAt gives the height of the voter's latest checkpoint, when it connects. It does not block.
func (s *Store) VoterAt(height uint64) { s.ahead.voterAt.Store(&height) }

// passed notes that the voter has a checkpoint at a height.
func (a *ahead) passed(height uint64) {
	if at := a.voterAt.Load(); at != nil && *at < height {
		a.voterAt.CompareAndSwap(at, &height)
	}
}

// nameAhead returns a bundle's name in one of those chapters. Usually there are none.
func (s *Store) nameAhead(ref batch.Ref) (_ payloads.Name, found bool) {
	a, present := &s.ahead, s.places.present()
	at := a.voterAt.Load()
	if at == nil {
		return payloads.Name{}, false
	}
	unknown := present[present.above(*at):]
	unknown = unknown[:min(len(unknown), chaptersAhead)]
	if len(unknown) > 0 && *at == 0 && unknown[0].after > 0 {
		unknown = nil // an empty voter will jump instead
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.names, func(k key, _ map[batch.Ref]payloads.Name) bool { return !unknown.has(k) })
	for _, k := range unknown {
		if a.names[k] == nil {
			if a.names == nil {
				a.names = map[key]map[batch.Ref]payloads.Name{}
			}
			a.names[k] = s.readNames(k)
		}
		if n, ok := a.names[k][ref]; ok {
			return n, true
		}
	}
	return payloads.Name{}, false
}

// readNames passes over what it cannot read, which the scrub reports.
func (s *Store) readNames(k key) map[batch.Ref]payloads.Name {
	names := map[batch.Ref]payloads.Name{}
	filed, _ := s.places.open(k)
	if filed == nil {
		return names
	}
	hash, _ := proof.ToHash(filed.chapter)
	for i, p := range filed.places {
		if b, err := s.log.ReadAny(p); err == nil {
			names[b.Ref] = payloads.Name{Ref: b.Ref, Chapter: payloads.Chapter{After: k.after, Height: k.height, Hash: hash}, Index: uint32(i), Size: p.Size}
		}
	}
	return names
}
