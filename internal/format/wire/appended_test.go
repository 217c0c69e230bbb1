package wire_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestEncodeAppendedIsEncode(t *testing.T) {
	hash := bytes.Repeat([]byte{7}, 32)
	for _, offsets := range [][]uint64{nil, {0}, {0, 127, 128, math.MaxUint64}, slices.Repeat([]uint64{1 << 40}, 5000)} {
		for _, previous := range [][]byte{nil, make([]byte, 32)} {
			want := wire.Encode(&wire.BatchResult{Batch: hash, Status: wire.BatchResult_APPENDED, Offsets: offsets, Previous: previous})
			if got := wire.EncodeAppended(hash, offsets, previous); !bytes.Equal(got, want) {
				t.Errorf("%d offsets after %x: the encodings differ", len(offsets), previous)
			}
		}
	}
}
