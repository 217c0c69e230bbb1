package feed

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

// sealer is one connection's secret. Each part carries a seal over the receipt that
// the source expects for it, so that the source can check a receipt later without
// having kept anything. A seal shows nothing of the receipt.
type sealer [24]byte

// seal appends to out. It hashes input of one fixed length, so it needs no HMAC against extension.
func (secret *sealer) seal(out []byte, lane uint32, epoch, from, to uint64, receipt *proof.Hash) []byte {
	var buf [len(secret) + 28 + proof.Size]byte
	b := binary.LittleEndian.AppendUint32(append(buf[:0], secret[:]...), lane)
	for _, number := range [...]uint64{epoch, from, to} {
		b = binary.LittleEndian.AppendUint64(b, number)
	}
	sum := sha256.Sum256(append(b, receipt[:]...))
	return append(out, sum[:delivery.SealSize]...)
}

// vouch answers receipts for ranges that this connection was sent. It runs off the loop.
func (c *consumer) vouch(hello *wire.FeedHello, receipts *wire.FeedReceipts) (*wire.FeedVoucher, error) {
	if receipts == nil {
		return nil, nil
	}
	if len(receipts.Lanes) == 0 {
		return nil, errors.New("no receipt to vouch for")
	}
	for _, r := range receipts.Lanes {
		hash, ok := proof.ToHash(r.Hash)
		if !ok || subtle.ConstantTimeCompare(r.Seal, c.sealer.seal(nil, r.Lane, r.Epoch, r.From, r.To, &hash)) != 1 {
			return nil, errors.New("a receipt does not match what was sent")
		}
	}
	voucher := delivery.Voucher(hello, c.conn.Peer().Key, receipts)
	return &wire.FeedVoucher{Id: receipts.Id, Voucher: c.notary.Sign(group.DomainVoucher, voucher)}, nil
}
