// Package delivery holds what the two ends of the feed channel must agree on: its
// limits, the cost of an event in credit, signed heads and receipts. Package feed
// is the broker's end, and package fetch the consumer's.
package delivery

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
)

const (
	// FrameParts bounds the parts and notices of one frame.
	FrameParts = 256
	// FrameCost is what the events of a full frame cost. The last may pass it.
	FrameCost = 512 << 10

	// MinPortion is the least that a source reads of a lane when that lane's turn comes.
	MinPortion = 16 << 10

	// UpFields bounds what the head of a consumer's frame may decode into.
	UpFields = 8 * identity.MaxLanes
	// downFields does the same for a source's.
	downFields = 16 * FrameParts

	// bookkeeping is what a consumer spends on holding an event, beyond its bytes.
	bookkeeping = 128
	// MaxCost is that of the largest event.
	MaxCost = bookkeeping + lane.EventOverhead + lane.MaxEventSize

	// MaxTick is the longest that a source lets events wait, to send them together.
	MaxTick = 200 * time.Millisecond

	// PastAnyEnd is where a subscription begins that is to be sent nothing. A home gathers the lane for its owner all the same.
	PastAnyEnd = 1 << 62

	// OriginSize is the length of an encoded lane.Origin, but for its height.
	OriginSize = 20
	heightSize = 8
)

// Channel carries wire.FeedUp and wire.FeedDown.
var Channel = transport.Channel{
	Name:     "tallylog/feed/2",
	Callers:  identity.Worker | identity.Reader,
	Server:   identity.Broker,
	AtStores: true,
	Up:       transport.Limits{Head: 512 << 10, Queue: 8 << 20},
	Down:     transport.Limits{Head: 384 << 10, Body: FrameCost + MaxCost, Queue: 8 << 20, Lent: true},
	// A source speaks at least twice a second, and a frozen store may hold up lanes for only about one.
	Haste: 600 * time.Millisecond,
}

var le = binary.LittleEndian

// Cost is the credit that an event uses up.
func Cost(e lane.Event) uint64 { return CostOfSize(len(e)) }

// CostOfSize is the Cost of an event with so many bytes.
func CostOfSize(size int) uint64 { return uint64(size) + bookkeeping }

// AddOrigin adds the origin of its next event to a part.
func AddOrigin(part *wire.FeedPart, o lane.Origin) {
	part.Origins, part.Heights = AppendOrigin(part.Origins, o), AppendHeight(part.Heights, o)
}

// OriginIn returns the origin of one of a part's events.
func OriginIn(part *wire.FeedPart, i int) lane.Origin {
	return Origin(part.Origins[i*OriginSize:], part.Heights, len(part.Origins)/OriginSize-i)
}

// AppendHeight adds an origin's height to a list, which starts with the first that has one.
func AppendHeight(heights []byte, o lane.Origin) []byte {
	if o.Height == 0 && len(heights) == 0 {
		return nil
	}
	return le.AppendUint64(heights, o.Height)
}

// AppendOrigin encodes the rest of an origin at the end of b.
func AppendOrigin(b []byte, o lane.Origin) []byte {
	b = le.AppendUint32(b, uint32(o.Member))
	b = le.AppendUint64(b, uint64(o.Producer))
	return le.AppendUint64(b, uint64(o.Time))
}

// Origin decodes the first OriginSize bytes of b, given the list of heights and how many events are left, with this one.
func Origin(b, heights []byte, left int) lane.Origin {
	o := lane.Origin{
		Member:   wire.MemberID(le.Uint32(b)),
		Producer: wire.SessionID(le.Uint64(b[4:])),
		Time:     int64(le.Uint64(b[12:])),
	}
	if at := len(heights) - left*heightSize; at >= 0 {
		o.Height = le.Uint64(heights[at:])
	}
	return o
}

// SealSize is the length of the seal with which a source recognises a receipt.
const SealSize = 16

// Receipt is a running hash over the digests of all that one subscription has
// delivered. Digests are never sent, so only a holder of the events can compute it.
type Receipt struct {
	running hash.Hash
	scratch proof.Hash // whatever is passed to running moves to the heap, and this is there already
}

// NewReceipt starts the receipt of a worker's subscription.
func NewReceipt(hello *wire.FeedHello, strand wire.Strand, epoch, from uint64) *Receipt {
	b := le.AppendUint64([]byte{byte(proof.KindReceipt)}, hello.GetWorker())
	b = le.AppendUint64(le.AppendUint64(le.AppendUint32(b, uint32(strand)), epoch), from)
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

// FrameWeight is what any frame of events weighs beyond their cost.
const FrameWeight = 64 << 10

// Weight stands for the work that a frame makes for its consumer.
func Weight(down *wire.FeedDown) (weight uint64) {
	for _, p := range down.Parts {
		weight += p.Cost
	}
	return weight + FrameWeight*uint64(min(len(down.Parts), 1))
}
