// Package packed compresses events' values one by one, with a dictionary that the members have voted for.
// Decoders differ on damaged input, so every reader uses this one, and a test pins what it accepts.
package packed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// After its head, a value has the start of its dictionary's hash, and then the blocks of one Zstandard frame.
const markSize = 4

// frameStart says that the frame is one segment with no checksum, and that its dictionary's id and its length follow.
var frameStart = []byte{0x28, 0xb5, 0x2f, 0xfd, 0xa3}

// ErrDamaged is returned for a value that no reader can unpack.
var ErrDamaged = fmt.Errorf("%w: its compressed value is damaged or too large", private.ErrUnreadable)

// Dictionary is safe for concurrent use. A nil one packs nothing, and finds every packed value damaged.
type Dictionary struct {
	Number   lane.DictionaryNumber
	Hash     [sha256.Size]byte
	id       uint32
	usable   bool
	encoders stack[*encoder]
	decoders stack[*decoder]
}

// stack lends what was last used, whose large tables are likeliest to be in the processor's cache. A sync.Pool would keep one for each processor.
type stack[T any] struct {
	make func() T
	mu   sync.Mutex
	idle []T
}

func (s *stack[T]) get() T {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := len(s.idle) - 1; last >= 0 {
		defer func() { s.idle = s.idle[:last] }()
		return s.idle[last]
	}
	return s.make()
}

func (s *stack[T]) put(one T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.idle) < runtime.NumCPU() {
		s.idle = append(s.idle, one)
	}
}

type decoder struct {
	*zstd.Decoder
	frame []byte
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
		d.decoders.make = func() *decoder {
			r, _ := zstd.NewReader(nil, zstd.WithDecoderDicts(dictionary), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(1))
			return &decoder{Decoder: r}
		}
		d.decoders.put(d.decoders.make())
		d.usable = d.decoders.idle[0].Decoder != nil
		d.encoders.make = func() *encoder {
			e, _ := zstd.NewWriter(nil, zstd.WithEncoderDict(dictionary), zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1),
				zstd.WithSingleSegment(true), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17), zstd.WithLowerEncoderMem(true))
			return &encoder{Encoder: e}
		}
	}
	return d
}

// Usable reports whether its bytes are a dictionary.
func (d *Dictionary) Usable() bool { return d != nil && d.usable }

// Pack gives an event a packed value, unless that would be no shorter, or would break a limit.
func (d *Dictionary) Pack(f *lane.Fields) {
	const overhead = lane.PackedHeadSize + markSize
	if !d.Usable() || len(f.Value) <= overhead || f.Size() > lane.MaxEventSize {
		return
	}
	e := d.encoders.get()
	defer d.encoders.put(e)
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
	r := d.decoders.get()
	defer d.decoders.put(r)
	r.frame = append(binary.LittleEndian.AppendUint64(append(r.frame[:0], frameStart...), uint64(length)<<32|uint64(d.id)), blocks...)
	plain, room := e.WithRoomForValue(length)
	got, err := r.DecodeAll(r.frame, room[:0])
	if err != nil || len(got) != length {
		return nil, ErrDamaged
	}
	copy(room, got) // the decoder may have moved to a buffer of its own
	return plain, nil
}

// Known is the dictionaries that a client has loaded. Its zero value has none, and it is safe for concurrent use.
type Known struct {
	mu  sync.Mutex
	all []*Dictionary
}

// Load returns a dictionary ready for use, and keeps it.
func (k *Known) Load(d *wire.Dictionary) *Dictionary {
	loaded := Load(lane.DictionaryNumber(d.GetNumber()), d.GetBytes())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.all = append(k.all, loaded)
	return loaded
}

// Unpack is that of the dictionary which an event names.
func (k *Known) Unpack(e lane.Event) (lane.Event, error) {
	k.mu.Lock()
	all := slices.Clip(k.all)
	k.mu.Unlock()
	for _, d := range all {
		if plain, err := d.Unpack(e); !errors.Is(err, ErrDamaged) {
			return plain, err
		}
	}
	return (*Dictionary)(nil).Unpack(e)
}

const (
	// The slower levels save under a tenth, for up to three times the processor time.
	level = zstd.SpeedFastest
	// contentSize leaves room for a dictionary's entropy tables, and one sample gives at most a quarter of it.
	contentSize = identity.MaxDictionarySize - 512
	maxSample   = contentSize / 4
	// The tables gain nothing from more samples than this.
	maxSamples = 1000
)

var errFewSamples = errors.New("the samples are too few or too short: give a few hundred typical values")

// Train makes a dictionary from typical values. It holds some of them whole, and the rest shape its tables.
func Train(samples [][]byte) ([]byte, error) {
	options := zstd.BuildDictOptions{ID: 1, Offsets: [3]int{1, 4, 8}, Level: level}
	// A sorted file must not give all its samples of one kind.
	order := rand.New(rand.NewPCG(1, 1)).Perm(len(samples))
	for i, chosen := range order[:min(len(order), maxSamples)] {
		sample := samples[chosen][:min(len(samples[chosen]), maxSample)]
		if room := contentSize - len(options.History); room > 0 && i%2 == 0 {
			options.History = append(options.History, sample[:min(len(sample), room)]...)
		} else {
			options.Contents = append(options.Contents, sample)
		}
	}
	dictionary, err := zstd.BuildDict(options)
	if err != nil {
		return nil, fmt.Errorf("%w (%w)", errFewSamples, err)
	} else if !Load(1, dictionary).Usable() {
		return nil, errFewSamples
	}
	return dictionary, nil
}
