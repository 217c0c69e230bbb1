package sim

import (
	"bytes"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// CleanBlocks says that no decided block has padding, a report from before its signer
// rejoined, or a request under a revoked certificate.
const CleanBlocks check.Promise = "clean-blocks"

// replayEvery is how often hostile brokers pass on a request under a revoked key.
const replayEvery = 200 * time.Millisecond

// blockChecks is what the witness remembers in order to judge blocks.
type blockChecks struct {
	rejoinedAt map[uint32]uint64 // by broker
	revoked    []byte            // a certificate
	revokedAt  uint64
	// hostileLinks are those of lying brokers to the others, closed ones too.
	hostileLinks []transport.Conn
}

func (w *witness) checkBlock(block *wire.Block, size int) {
	r := w.run
	if padding := size - len(wire.Encode(block)); padding > 0 {
		r.violate(CleanBlocks, "block %d has %d bytes of padding", block.Height, padding)
	}
	for _, signed := range block.Reports {
		var report wire.Report
		if wire.Decode(signed.Body, &report) != nil || len(signed.Body) > len(wire.Encode(&report)) {
			r.violate(CleanBlocks, "block %d has a padded report of broker %d", block.Height, signed.Broker)
		}
		if at := w.rejoinedAt[signed.Broker]; report.Height < at && at < block.Height {
			r.violate(CleanBlocks, "block %d has a report of broker %d from before it rejoined at %d", block.Height, signed.Broker, at)
		}
	}
	for _, signed := range block.Requests {
		if bytes.Equal(signed.Certificate, w.revoked) && block.Height > w.revokedAt {
			r.violate(CleanBlocks, "block %d has a request under a certificate that was revoked at %d", block.Height, w.revokedAt)
		}
		var request wire.Request
		seat, votes := r.keys.Cluster.SeatOf(wire.MemberID(signed.Member))
		if wire.Decode(signed.Body, &request) == nil && request.GetRejoin() != nil && votes && bytes.Equal(signed.Certificate, r.brokers[seat].credential.Certificate) {
			w.rejoinedAt[uint32(seat)] = max(w.rejoinedAt[uint32(seat)], block.Height)
		}
	}
}

// replayRevokedKey has a member revoke a reader's key, once a run. The lying brokers have
// that key, and pass on requests under it from then on.
func replayRevokedKey(r *run, _ time.Duration) string {
	if r.result.Fired["revoked-key"] > 0 || len(r.plan.gang()) == 0 {
		return ""
	}
	w, stolen := r.witness, r.keys.Credential(0, identity.Reader)
	admin := r.steadyClient("revoker", r.keys.Credential(0, identity.Admin))
	replay := func() {
		request, err := stolen.SignRequest(r.keys.Cluster, &wire.Request{
			Nonce: loop.Random(admin.Loop, identity.NonceSize), Expires: w.stopwatches.highest + int64(10*time.Second),
			Op: &wire.Request_Ping{Ping: &wire.Ping{}},
		})
		if err != nil {
			r.violate(StaysUp, "signing with the stolen key: %v", err)
			return
		}
		for _, link := range w.hostileLinks {
			transport.Send(link, &wire.OrderFrame{Content: &wire.OrderFrame_Request{Request: request.Signed}})
		}
	}
	revoke := &wire.Revoke{Serials: [][]byte{stolen.Peer.Serial[:]}}
	admin.Submit(&wire.Request{Op: &wire.Request_Revoke{Revoke: revoke}}, requestDeadline, func(result *wire.Result, err error) {
		if err == nil {
			w.revoked, w.revokedAt = stolen.Certificate, result.Height
			loop.Every(admin.Loop, replayEvery, replay)
		}
	})
	return stolen.Peer.Name
}
