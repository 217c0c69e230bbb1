// Package packed compresses events' values one by one, with a dictionary that the members have voted for.
// Decoders differ on damaged input, so every reader uses this one, and a test pins what it accepts.
package packed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
)

// After its head, a value has the start of its dictionary's hash, and then the blocks of one Zstandard frame.
const markSize = 4

// frameStart says that the frame is one segment with no checksum, and that its dictionary's id and its length follow.
var frameStart = []byte{0x28, 0xb5, 0x2f, 0xfd, 0xa3}

// ErrDamaged is returned for a value that no reader can unpack.
var ErrDamaged = fmt.Errorf("%w: its compressed value is damaged or too large", private.ErrUnreadable)

// Dictionary is safe for concurrent use. A nil one packs nothing, and finds every packed value damaged.
type Dictionary struct {
	Number lane.DictionaryNumber
	Hash   [sha256.Size]byte
	id     uint32
	// A pool makes only as many encoders as run at once, and each has large tables.
	encoders sync.Pool
	decoder  *zstd.Decoder // nil if the bytes are no dictionary
}

type encoder struct {
	*zstd.Encoder
	frame []byte
}

// Load takes any bytes, since nothing in a vote judges them.
func Load(number lane.DictionaryNumber, dictionary []byte) *Dictionary {
	d := &Dictionary{Number: number, Hash: sha256.Sum256(dictionary)}
	if info, err := zstd.InspectDictionary(dictionary); err == nil {
		d.id = info.ID()
		d.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderDicts(dictionary), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
		d.encoders.New = func() any {
			e, _ := zstd.NewWriter(nil, zstd.WithEncoderDict(dictionary), zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1),
				zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17), zstd.WithLowerEncoderMem(true))
			return &encoder{Encoder: e}
		}
	}
	return d
}

// Usable reports whether its bytes are a dictionary.
func (d *Dictionary) Usable() bool { return d != nil && d.decoder != nil }

// Pack gives an event a packed value, unless that would be no shorter, or would break a limit.
func (d *Dictionary) Pack(f *lane.Fields) {
	const overhead = lane.PackedHeadSize + markSize
	if !d.Usable() || len(f.Value) <= overhead || f.Size() > lane.MaxEventSize {
		return
	}
	e := d.encoders.Get().(*encoder)
	defer d.encoders.Put(e)
	e.frame = e.EncodeAll(f.Value, e.frame[:0])
	blocks, err := new(zstd.Header).DecodeAndStrip(e.frame)
	if size := overhead + len(blocks); err == nil && size < len(f.Value) && len(f.Value) <= lane.MaxGrowth*size {
		value := lane.AppendPackedHead(make([]byte, 0, size), d.Number, len(f.Value))
		f.Value, f.Packed = append(append(value, d.Hash[:markSize]...), blocks...), true
	}
}

// Unpack returns an event with its plain value. One that is not packed comes back as it is.
func (d *Dictionary) Unpack(e lane.Event) (lane.Event, error) {
	if !e.Packed() {
		return e, nil
	}
	number, length := e.Packing()
	_, value := e.KeyValue()
	if !d.Usable() || number != d.Number {
		return nil, ErrDamaged
	}
	blocks, marked := bytes.CutPrefix(value[lane.PackedHeadSize:], d.Hash[:markSize])
	if !marked {
		return nil, ErrDamaged
	}
	frame := slices.Concat(frameStart, binary.LittleEndian.AppendUint64(nil, uint64(length)<<32|uint64(d.id)), blocks)
	plain, room := e.WithRoomForValue(length)
	got, err := d.decoder.DecodeAll(frame, room[:0])
	if err != nil || len(got) != length {
		return nil, ErrDamaged
	}
	copy(room, got) // the decoder may have moved to a buffer of its own
	return plain, nil
}
