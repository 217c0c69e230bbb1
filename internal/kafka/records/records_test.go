package records

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/klauspost/compress/snappy/xerial"
	"github.com/klauspost/compress/zstd"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
)

// seal wraps records in a batch whose length and checksum are right.
func seal(attributes int16, count int32, body []byte) []byte {
	head := kmsg.RecordBatch{Magic: magic, Attributes: attributes, NumRecords: count, Records: body, Length: int32(headBytes - lengthEnd + len(body))}
	raw := head.AppendTo(nil)
	binary.BigEndian.PutUint32(raw[crcEnd-4:], crc32.Checksum(raw[crcEnd:], castagnoli))
	return raw
}

func body(events ...tallylog.Record) []byte {
	for i := range events {
		events[i].Timestamp = time.UnixMilli(0)
	}
	raw, _ := Append(nil, events, 1<<30)
	return raw[headBytes:]
}

type packing struct {
	codec int16
	bytes []byte
}

func packings(plain []byte) map[string]packing {
	all := map[string]packing{"Java's snappy": {codecSnappy, xerial.Encode(nil, plain)}}
	for name, codec := range map[string]kgo.CompressionCodec{
		"gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
	} {
		compressor, _ := kgo.DefaultCompressor(codec)
		packed, used := compressor.Compress(new(bytes.Buffer), plain)
		all[name] = packing{int16(used), packed}
	}
	return all
}

func TestDecompressionIsCapped(t *testing.T) {
	value := make([]byte, 100_000)
	for name, p := range packings(body(tallylog.Record{Value: value})) {
		d := Decoder{Budget: 150_000}
		if b, err := d.Decode(seal(p.codec, 1, p.bytes)); err != nil || !bytes.Equal(b[0].Value, value) {
			t.Errorf("%s within the budget: %v", name, err)
		}
		if _, err := d.Decode(seal(p.codec, 1, p.bytes)); !errors.Is(err, kerr.MessageTooLarge) {
			t.Errorf("%s past the budget: %v", name, err)
		}
	}
	for name, p := range packings(make([]byte, MaxBytes+1)) {
		if _, err := (&Decoder{Budget: 1 << 30}).Decode(seal(p.codec, 1, p.bytes)); !errors.Is(err, kerr.MessageTooLarge) {
			t.Errorf("%s past one batch's limit: %v", name, err)
		}
	}
}

// A request's events are all kept until it is answered, and tiny records take many times their bytes.
func TestRecordsCountAgainstTheBudgetHoweverSmall(t *testing.T) {
	d, raw := Decoder{Budget: 5 * ItemBytes}, seal(0, 2, body(tallylog.Record{}, tallylog.Record{}))
	if _, err := d.Decode(raw); err != nil || d.Budget != ItemBytes {
		t.Errorf("two records with a header each left %d bytes: %v", d.Budget, err)
	}
	if _, err := d.Decode(raw); !errors.Is(err, kerr.MessageTooLarge) {
		t.Errorf("past the budget: %v", err)
	}
}

// Java streams, so its frames give no size, and its window goes by the level alone.
func TestZstdWithTheWindowOfItsHighestLevelIsRead(t *testing.T) {
	const window128MiB, lastRawBlock = 17 << 3, 1
	plain := body(tallylog.Record{Value: []byte("x")})
	frame := append([]byte{0x28, 0xb5, 0x2f, 0xfd, 0, window128MiB, byte(len(plain)<<3 | lastRawBlock), 0, 0}, plain...)
	if b, err := (&Decoder{Budget: 1 << 20}).Decode(seal(codecZstd, 1, frame)); err != nil || string(b[0].Value) != "x" {
		t.Errorf("got %+v, %v", b, err)
	}
}

func TestZstdOfUnknownSizeIsCapped(t *testing.T) {
	var packed bytes.Buffer
	w, _ := zstd.NewWriter(&packed)
	plain := bytes.Repeat([]byte("pay 10 to alice;"), 1<<16)
	if _, err := w.Write(plain); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	if got, err := decompress(codecZstd, packed.Bytes(), len(plain)); err != nil || !bytes.Equal(got, plain) {
		t.Errorf("at the limit: %d bytes, %v", len(got), err)
	}
	if _, err := decompress(codecZstd, packed.Bytes(), len(plain)-1); !errors.Is(err, kerr.MessageTooLarge) {
		t.Errorf("past it: %v", err)
	}
}

func TestBadBatchesGetKafkasErrors(t *testing.T) {
	good := body(tallylog.Record{Value: []byte("pay")})
	// Append would leave most of these headers out.
	crowded := kmsg.Record{Headers: make([]kmsg.Header, maxItems+1)}
	crowded.Length = int32(len(crowded.AppendTo(nil)) - 1)
	edit := func(at int, to byte) []byte {
		raw := seal(0, 1, good)
		raw[at] = to
		return raw
	}
	for name, c := range map[string]struct {
		raw  []byte
		want error
	}{
		"empty":         {nil, kerr.InvalidRecord},
		"old format":    {edit(magicAt, 1), kerr.UnsupportedForMessageFormat},
		"damaged":       {edit(headBytes+6, 'x'), kerr.CorruptMessage},
		"two batches":   {slices.Repeat(seal(0, 1, good), 2), kerr.InvalidRecord},
		"too few":       {seal(0, 2, good), kerr.InvalidRecord},
		"too many":      {seal(0, 1, slices.Repeat(good, 2)), kerr.InvalidRecord},
		"huge count":    {seal(0, 1<<30, good), kerr.MessageTooLarge},
		"many headers":  {seal(0, 1, crowded.AppendTo(nil)), kerr.MessageTooLarge},
		"transactional": {seal(0x10, 1, good), kerr.InvalidTxnState},
		"unknown codec": {seal(5, 1, good), kerr.UnsupportedCompressionType},
	} {
		if _, err := (&Decoder{Budget: 1 << 30}).Decode(c.raw); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// FuzzDecode checks that whatever is accepted comes out the same when it is served.
func FuzzDecode(f *testing.F) {
	plain := body(tallylog.Record{Key: []byte("k"), Headers: []tallylog.Header{{Name: "h"}}}, tallylog.Record{Value: []byte("v")})
	f.Add(int16(0), int32(2), plain)
	for _, p := range packings(plain) {
		f.Add(p.codec, int32(2), p.bytes)
	}
	f.Fuzz(func(t *testing.T, attributes int16, count int32, body []byte) {
		sent, err := (&Decoder{Budget: 1 << 16}).Decode(seal(attributes, count, body))
		if _, isKafkas := errors.AsType[*kerr.Error](err); isKafkas {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		var stored []tallylog.Record
		for i := range sent {
			e := &sent[i]
			if len(e.Headers) > maxHeaders || slices.ContainsFunc(e.Headers, func(h tallylog.Header) bool { return !utf8.ValidString(h.Name) }) {
				return // such headers are altered
			}
			e.Timestamp -= e.Timestamp % int64(time.Millisecond) // for one that had none
			stored = append(stored, tallylog.Record{Key: e.Key, Value: e.Value, Headers: slices.Clone(e.Headers), Timestamp: time.Unix(0, e.Timestamp), Member: "m"})
			e.Headers = slices.DeleteFunc(e.Headers, func(h tallylog.Header) bool { return strings.HasPrefix(h.Name, reserved) })
			e.Headers = append(e.Headers, tallylog.Header{Name: MemberHeader, Value: []byte("m")})
		}
		raw, _ := Append(nil, stored, 1<<30)
		if served, err := (&Decoder{Budget: 1 << 20}).Decode(raw); err != nil || !reflect.DeepEqual(served, sent) {
			t.Errorf("sent %+v, and was served %+v (%v)", sent, served, err)
		}
	})
}
