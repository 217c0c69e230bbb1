package resume

import (
	"slices"
	"sync"

	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// holdings finds a broker's checkpoints, and for each a decided block in which others have signed
// for it. It remembers what it has read, so that a call costs little however often it is made.
type holdings struct {
	store *datadir.Dir
	self  wire.Seat

	mu    sync.Mutex
	known map[uint64]*holding
}

type holding struct {
	offer    control.Offer
	decision *wire.Agreement // nil until one is found
	searched uint64          // the last height
}

// addTo blocks.
func (hs *holdings) addTo(account *wire.RecoveryAccount, keys *identity.Cluster) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	kept, room := map[uint64]*holding{}, control.MaxBlockBytes
	heights := hs.store.Checkpoints()
	slices.Reverse(heights)
	for _, height := range heights[:min(len(heights), recovery.MaxOffered)] {
		h := hs.known[height]
		if h == nil {
			snapshot, err := hs.store.ReadCheckpoint(height)
			if err != nil {
				continue
			}
			h = &holding{offer: control.Offer{Checkpoint: snapshot.Checkpoint, Size: uint64(len(snapshot.Bytes()))}, searched: height}
		}
		kept[height] = h
		if h.decision == nil {
			hs.search(h, keys)
		}
		account.Checkpoints = append(account.Checkpoints, h.offer.Wire())
		if size := len(h.decision.GetBlock()); 0 < size && size <= room {
			account.Backing, room = append(account.Backing, h.decision.GetBlock()), room-size
		}
	}
	hs.known = kept
}

func (hs *holdings) search(h *holding, keys *identity.Cluster) {
	for record, err := range order.Certified(hs.store.Votes, h.searched+1) {
		claim, peekErr := agree.Peek(record)
		if err != nil || peekErr != nil || claim.Kind != agree.Accept {
			continue
		}
		h.searched = claim.Height
		backers := recovery.Backers{}
		backers.Add(h.offer.Checkpoint, hs.self)
		if backers.AddReports(keys, record.GetBlock()); len(backers[h.offer.Checkpoint]) >= keys.Witnesses() {
			h.decision = record
			return
		}
	}
}
