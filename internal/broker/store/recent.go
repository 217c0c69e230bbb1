package store

import (
	"time"

	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	// recentFor is far longer than a bundle takes to be executed and read by the homes.
	recentFor      = 2 * time.Second
	maxRecentBytes = 512 << 20
)

// recent is the bundles that the voter has lately told a store to keep.
type recent struct {
	loop    loop.Loop
	bundles map[batch.Ref][]byte
	order   []arrival // oldest first
	bytes   int
}

type arrival struct {
	ref batch.Ref
	at  time.Time
}

func newRecent(l loop.Loop) *recent { return &recent{loop: l, bundles: map[batch.Ref][]byte{}} }

func (r *recent) get(ref batch.Ref) []byte { return r.bundles[ref] }

func (r *recent) add(ref batch.Ref, bundle []byte) {
	if r.bundles[ref] == nil {
		r.bundles[ref], r.order, r.bytes = bundle, append(r.order, arrival{ref, r.loop.Now()}), r.bytes+len(bundle)
	}
	r.expire()
}

func (r *recent) expire() {
	for now := r.loop.Now(); len(r.order) > 0 && (r.bytes > maxRecentBytes || now.Sub(r.order[0].at) >= recentFor); r.order = r.order[1:] {
		r.bytes -= len(r.bundles[r.order[0].ref])
		delete(r.bundles, r.order[0].ref)
	}
}

// readMemory returns the parts that are in memory, and nil for the others.
func (s *Store) readMemory(parts []payloads.Part) [][]byte {
	found := make([][]byte, len(parts))
	for i := range parts {
		p := &parts[i]
		b, end := s.inMemory(p.Ref), int(p.At)+int(p.Length)
		if p.Length == 0 {
			found[i] = b
		} else if end <= len(b) {
			found[i] = b[p.At:end:end]
		}
	}
	return found
}
