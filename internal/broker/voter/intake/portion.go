package intake

import (
	"cmp"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// What one block orders leaves the disks only as a whole, once a topic's whole size follows it. So
// a broker that has no room for both reports a backlog in portions, and checkpoints fall between them.

// portion cuts the streams' synced runs down to about checkpoint_bytes, if it must, and reports whether it did.
// Each stream has an equal share, and keeps its first bundle, so that all brokers' portions overlap.
func (ss *streams) portion(all []*wire.Holding) (cut bool) {
	settings := ss.cfg.Trust.Cluster().Config.GetSettings()
	var total uint64
	for _, h := range all {
		total += ss.open[wire.StreamID(h.Stream)].holdingBytes
	}
	if total <= settings.GetCheckpointBytes() {
		return false
	}
	// The figure may be from before these bundles were written.
	if room := ss.cfg.Room(); room-min(room, total) >= settings.GetRetentionBytes() {
		return false
	}
	share := settings.GetCheckpointBytes() / uint64(len(all))
	for i, h := range all {
		s := ss.open[wire.StreamID(h.Stream)]
		for n, bytes := 0, uint64(0); n < len(h.Hashes)/proof.Size; n++ {
			if bytes += s.slots[h.First+uint64(n)][0].mostBytes(); n > 0 && bytes > share {
				all[i], cut = &wire.Holding{Stream: h.Stream, First: h.First, Hashes: h.Hashes[:n*proof.Size]}, true
				break
			}
		}
	}
	return cut
}

// mostBytes takes a bundle that is only on disk for the largest.
func (h *held) mostBytes() uint64 { return uint64(cmp.Or(h.size(), batch.MaxBundleBytes)) }
