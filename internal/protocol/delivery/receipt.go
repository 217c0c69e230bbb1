package delivery

import (
	"crypto/sha256"
	"hash"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// SealSize is the length of the seal with which a source recognises a receipt.
const SealSize = 16

// Receipt is a running hash over the digests of all that one subscription has
// delivered. Digests are never sent, so only a holder of the events can compute it.
type Receipt struct {
	running hash.Hash
	scratch proof.Hash // whatever is passed to running moves to the heap, and this is there already
}

// NewReceipt starts the receipt of a worker's subscription.
func NewReceipt(hello *wire.FeedHello, lane uint32, epoch, from uint64) *Receipt {
	b := le.AppendUint64([]byte{byte(proof.KindReceipt)}, hello.GetWorker())
	b = le.AppendUint64(le.AppendUint64(le.AppendUint32(b, lane), epoch), from)
	b = append(le.AppendUint32(b, uint32(len(hello.GetGroup()))), hello.GetGroup()...)
	r := &Receipt{running: sha256.New()}
	r.running.Write(b)
	return r
}

// Add takes the digest of the next event.
func (r *Receipt) Add(digest *proof.Hash) {
	r.scratch = *digest
	r.running.Write(r.scratch[:])
}

// Sum returns the receipt for the events so far.
func (r *Receipt) Sum() proof.Hash { return proof.Hash(r.running.Sum(r.scratch[:0])) }

// Voucher is what a source signs for the worker with that key, if its receipts are right.
func Voucher(hello *wire.FeedHello, key identity.PublicKey, receipts *wire.FeedReceipts) *wire.Voucher {
	v := &wire.Voucher{Group: hello.GetGroup(), Worker: hello.GetWorker(), WorkerKey: key[:]}
	if receipts.GetNameTopic() {
		v.Topic = hello.GetTopic()
	}
	for _, r := range receipts.GetLanes() {
		v.Ranges = append(v.Ranges, &wire.VouchedRange{Lane: r.Lane, Epoch: r.Epoch, From: r.From, To: r.To})
	}
	return v
}
