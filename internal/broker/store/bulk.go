package store

import (
	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

const (
	// maxKeepers bounds the streams whose stores are remembered.
	maxKeepers = 4096
	// A read of fewParts or less goes to all stores at once, since a pull or a handoff may be waiting for it.
	// A whole filed bundle does not, since a refill asks for every one of those.
	fewParts = 64
)

// readBulk asks first the store that last had each part's stream, and then all stores for the rest.
// Naming an event to every store would add half its size again.
func (s *Store) readBulk(l loop.Loop, parts []payloads.Part, done func([][]byte)) {
	s.readCounting(l, parts, nil, done)
}

// readCounting is readBulk, and tells surplus, on the store's loop, of each copy beyond the first.
func (s *Store) readCounting(l loop.Loop, parts []payloads.Part, surplus func(bytes int), done func([][]byte)) {
	own := s.cfg.Loop
	own.Post(func() {
		found := s.readMemory(parts)
		s.askKeepers(parts, found, func() {
			r := storelink.NewReading(parts, found, func(found [][]byte) { loop.Deliver(own, l, func() { done(found) }) })
			r.Gave, r.Surplus = s.noteKeeper, surplus
			r.AskDisk(own, s.cfg.Disk, s.cfg.Fatal)
			r.Ask(s.siblings.bulk, true)
		})
	})
}

func (s *Store) askKeepers(parts []payloads.Part, found [][]byte, done func()) {
	if filed := len(parts) == 1 && parts[0] == parts[0].Whole() && parts[0].Chapter.Height > 0; len(parts) <= fewParts && !filed {
		done()
		return
	}
	left := 1
	answered := func([][]byte) {
		if left--; left == 0 {
			done()
		}
	}
	for _, keeper := range append([]*storelink.Caller{nil}, s.siblings.bulk...) {
		r := storelink.NewReading(nil, found, answered)
		for i := range parts {
			if last, known := s.keepers[parts[i].Stream]; known && last == keeper {
				r.Want(parts, i)
			}
		}
		if left++; keeper == nil {
			r.AskDisk(s.cfg.Loop, s.cfg.Disk, s.cfg.Fatal)
			r.Take(nil, 0, nil)
		} else {
			r.Ask([]*storelink.Caller{keeper}, true)
		}
	}
	answered(nil)
}

func (s *Store) noteKeeper(p *payloads.Part, keeper *storelink.Caller) {
	if len(s.keepers) >= maxKeepers {
		clear(s.keepers)
	}
	s.keepers[p.Stream] = keeper
}

type reader func(l loop.Loop, parts []payloads.Part, done func([][]byte))

func (r reader) Read(l loop.Loop, parts []payloads.Part, done func([][]byte)) { r(l, parts, done) }
