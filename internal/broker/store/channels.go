package store

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/broker/datadir/chapter"
	"github.com/tallyway/tallylog/internal/broker/payloads"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
)

// Both ends count time in ticks, so that a process that was paused does not blame the other.
const (
	tickEvery = 100 * time.Millisecond
	warnEvery = 5 * time.Second
)

// maxList is the bytes of a store's loose refs, or of a chapter's table. It holds a million of either.
const maxList = 80 << 20

// controlChannel carries wire.ToVoter up from a store, and wire.ToStore down.
var controlChannel = transport.Channel{
	Name: "tallylog/store-control/1", Callers: identity.Broker, Server: identity.Broker, Conns: 4 * identity.MaxStores,
	Up:   transport.Limits{Head: 4 << 20, Body: maxList, Queue: 2 * maxList},
	Down: transport.Limits{Head: 16 << 20, Body: batch.MaxBundleBytes, Queue: 256 << 20},
}

// liveChannel and bulkChannel carry wire.StoreCall up to a store, and wire.StoreAnswer down.
var liveChannel, bulkChannel = callChannel("tallylog/store-live/1", 0), callChannel("tallylog/store-bulk/1", maxList)

func callChannel(name string, body int) transport.Channel {
	return transport.Channel{
		Name: name, Callers: identity.Broker, Server: identity.Broker, Conns: 8 * identity.MaxStores,
		Up:   transport.Limits{Head: 4 << 20, Body: body, Queue: 2*maxCalledBytes + body},
		Down: transport.Limits{Head: 4 << 20, Body: max(maxReadBytes, batch.MaxManifestBytes), Queue: maxCalledBytes / manifestCost * batch.MaxManifestBytes},
	}
}

var (
	le           = binary.LittleEndian
	errMalformed = errors.New("malformed message between a voter and a store")
)

// isBroken reports whether an error of the disk must stop the process.
func isBroken(err error) bool {
	return err != nil && !datadir.IsAbsent(err) && !errors.Is(err, datadir.ErrFull)
}

// deliver runs f on l, from the loop own.
func deliver(own, l loop.Loop, f func()) {
	if l == own {
		f()
	} else {
		l.Post(f)
	}
}

// gatherer sends what one turn of a loop has to say as one frame, since a frame costs far more than its bytes.
type gatherer struct {
	loop loop.Loop
	send func()
	due  bool
}

func (g *gatherer) soon() {
	if !g.due {
		g.due = true
		g.loop.Post(func() {
			g.due = false
			g.send()
		})
	}
}

// verb is what a voter tells a store to do with a bundle.
type verb byte

const (
	verbKeep verb = iota
	verbSkip
	verbDiscard
	verbPut // as verbKeep, for the bundle that is the frame's body
)

type order struct {
	verb   verb
	member wire.MemberID
	ref    batch.Ref
}

const orderSize = 5 + chapter.RefSize

func (o order) append(b []byte) []byte {
	return chapter.AppendRef(le.AppendUint32(append(b, byte(o.verb)), uint32(o.member)), o.ref)
}

func parseOrders(b []byte, members int) ([]order, error) {
	orders := make([]order, 0, len(b)/orderSize)
	for one := range slices.Chunk(b, orderSize) {
		if len(one) < orderSize || verb(one[0]) > verbPut || le.Uint32(one[1:]) >= uint32(members) {
			return nil, errMalformed
		}
		orders = append(orders, order{verb(one[0]), wire.MemberID(le.Uint32(one[1:])), chapter.RefAt(one[5:])})
	}
	return orders, nil
}

func encodeRefs(refs []batch.Ref) []byte {
	b := make([]byte, 0, len(refs)*chapter.RefSize)
	for _, ref := range refs {
		b = chapter.AppendRef(b, ref)
	}
	return b
}

func parseRefs(b []byte) ([]batch.Ref, error) {
	if len(b)%chapter.RefSize != 0 {
		return nil, errMalformed
	}
	refs := make([]batch.Ref, len(b)/chapter.RefSize)
	for i := range refs {
		refs[i] = chapter.RefAt(b[i*chapter.RefSize:])
	}
	return refs, nil
}

func chapterName(c payloads.Chapter) *wire.ChapterName {
	return &wire.ChapterName{After: c.After, Height: c.Height, Hash: c.Hash[:]}
}

func chapterOf(m *wire.ChapterName) payloads.Chapter {
	hash, _ := proof.ToHash(m.GetHash()) // no chapter has the zero hash
	return payloads.Chapter{After: m.GetAfter(), Height: m.GetHeight(), Hash: hash}
}

const filingSize = 24 + proof.Size

// listParts names each bundle once. Without filings, the parts can be found only in memory.
func listParts(parts []payloads.Part, filings bool) *wire.PartList {
	n := len(parts)
	numbers := make([]uint32, 3*n)
	list := &wire.PartList{Ref: numbers[:n], At: numbers[n : 2*n], Length: numbers[2*n:]}
	named := map[batch.Ref]uint32{}
	for i := range parts {
		p := &parts[i]
		ref, known := named[p.Ref]
		if !known {
			ref = uint32(len(named))
			named[p.Ref], list.Refs = ref, chapter.AppendRef(list.Refs, p.Ref)
			if filings {
				b := le.AppendUint32(le.AppendUint32(list.Filings, p.Size), p.Index)
				list.Filings = append(le.AppendUint64(le.AppendUint64(b, p.Chapter.After), p.Chapter.Height), p.Chapter.Hash[:]...)
			}
		}
		list.Ref[i], list.At[i], list.Length[i] = ref, p.At, p.Length
	}
	return list
}

func parseParts(list *wire.PartList) ([]payloads.Part, error) {
	refs, err := parseRefs(list.GetRefs())
	n, filings := len(list.GetRef()), list.GetFilings()
	if err != nil || len(list.GetAt()) != n || len(list.GetLength()) != n || len(filings) != 0 && len(filings) != len(refs)*filingSize {
		return nil, errMalformed
	}
	parts := make([]payloads.Part, n)
	for i, ref := range list.GetRef() {
		if int(ref) >= len(refs) {
			return nil, errMalformed
		}
		p := &parts[i]
		p.Ref, p.At, p.Length = refs[ref], list.At[i], list.Length[i]
		if len(filings) > 0 {
			b := filings[int(ref)*filingSize:]
			p.Size, p.Index = le.Uint32(b), le.Uint32(b[4:])
			p.Chapter = payloads.Chapter{After: le.Uint64(b[8:]), Height: le.Uint64(b[16:]), Hash: proof.Hash(b[24:])}
		}
	}
	return parts, nil
}

// cut splits a body into parts of these lengths. An empty one is nil.
func cut(body []byte, lengths []uint32) ([][]byte, error) {
	parts := make([][]byte, len(lengths))
	for i, n := range lengths {
		if int(n) > len(body) {
			return nil, errMalformed
		} else if n > 0 {
			parts[i], body = body[:n:n], body[n:]
		}
	}
	return parts, nil
}
