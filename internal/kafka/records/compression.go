package records

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	codecGzip = 1 + iota
	codecSnappy
	codecLZ4
	codecZstd
)

// Java frames snappy's blocks, after this and two version numbers.
var xerialMagic = []byte("\x82SNAPPY\x00")

// The room given for the result bounds its memory. A limit on that would cap the window too,
// and at its highest levels Java declares 128 MiB for any batch.
var zstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderConcurrency(0))
})

// decompress gives up once the result is known to pass limit.
func decompress(codec int16, packed []byte, limit int) (plain []byte, err error) {
	if limit == 0 {
		return nil, errTooLarge
	}
	switch codec {
	case codecGzip:
		plain, err = gunzip(packed, limit)
	case codecSnappy:
		plain, err = unsnappy(packed, limit)
	case codecLZ4:
		plain, err = readPast(lz4.NewReader(bytes.NewReader(packed)), limit)
	case codecZstd:
		plain, err = unzstd(packed, limit)
	default:
		return nil, fmt.Errorf("there is no compression %d: %w", codec, kerr.UnsupportedCompressionType)
	}
	switch {
	case len(plain) > limit || errors.Is(err, errTooLarge) || errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return nil, errTooLarge
	case err != nil:
		return nil, fmt.Errorf("decompressing: %w: %w", err, kerr.InvalidRecord)
	}
	return plain, nil
}

// readPast reads at most one byte more than limit.
func readPast(r io.Reader, limit int) ([]byte, error) {
	return io.ReadAll(io.LimitReader(r, int64(limit)+1))
}

func gunzip(packed []byte, limit int) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return readPast(r, limit)
}

func unzstd(packed []byte, limit int) ([]byte, error) {
	decoder, err := zstdDecoder()
	if err != nil {
		return nil, err
	}
	const ratio = 8
	for room := ratio * (len(packed) + 1); ; room *= ratio {
		plain, err := decoder.DecodeAll(packed, make([]byte, 0, min(room, limit)))
		if room >= limit || !errors.Is(err, zstd.ErrDecoderSizeExceeded) {
			return plain, err
		}
	}
}

func unsnappy(packed []byte, limit int) (plain []byte, err error) {
	framed, isFramed := bytes.CutPrefix(packed, xerialMagic)
	if !isFramed {
		return unsnappyBlock(packed, limit)
	}
	r := kbin.Reader{Src: framed}
	for r.Int64(); len(r.Src) > 0; {
		block, err := unsnappyBlock(r.Bytes(), limit-len(plain))
		if err != nil {
			return nil, err
		}
		plain = append(plain, block...)
	}
	return plain, r.Complete()
}

func unsnappyBlock(block []byte, limit int) ([]byte, error) {
	if size, _ := snappy.DecodedLen(block); size > limit {
		return nil, errTooLarge
	}
	return snappy.Decode(nil, block)
}
