package packed_test

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/packed"
	"github.com/tallyway/tallylog/internal/lab/payment"
)

// These stand for stored history, so they are never made again.
var (
	//go:embed testdata/dictionary
	storedDictionary []byte
	//go:embed testdata/events
	storedEvents []byte
)

func payments(seed uint64, count int) [][]byte {
	return payment.Samples(rand.New(rand.NewPCG(seed, 0)), count)
}

func TestPaymentsTakeUnderAFifthOfTheirBytesAndComeBackWhole(t *testing.T) {
	trained, err := packed.Train(payments(1, 300))
	if err != nil || len(trained) > identity.MaxDictionarySize {
		t.Fatal(len(trained), err)
	}
	d, before, after := packed.Load(3, trained), 0, 0
	for _, value := range append(payments(2, 500), bytes.Join(payments(3, 500), nil)) {
		f := lane.Fields{Key: []byte("k"), Value: value, Headers: []lane.Header{{Name: "h", Value: []byte("v")}}, Count: 8}
		plain := f.Append(nil)
		d.Pack(&f)
		before, after = before+len(value), after+len(f.Value)
		if got, err := d.Unpack(f.Append(nil)); !f.Packed || !bytes.Equal(got, plain) {
			t.Fatalf("a value of %d bytes is packed: %v, and does not come back: %v", len(value), f.Packed, err)
		}
	}
	if after > before/5 {
		t.Errorf("%d bytes became %d", before, after)
	}
}

func TestWhatWouldNotShrinkOrWouldGrowTooMuchStaysPlain(t *testing.T) {
	noise := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, value := range [][]byte{nil, {}, []byte("short"), noise, make([]byte, 10_000), bytes.Join(payments(1, 1000), nil)} {
		f := lane.Fields{Value: value}
		if packed.Load(1, storedDictionary).Pack(&f); f.Packed {
			t.Errorf("%d bytes were packed into %d", len(value), len(f.Value))
		}
	}
}

func TestOddSamplesGiveADictionaryOrAReason(t *testing.T) {
	same := bytes.Repeat([]byte("a"), 100)
	for _, samples := range [][][]byte{nil, {nil, nil}, {[]byte("a")}, {same, same, same}, payments(1, 1), payments(1, 2), {make([]byte, 1<<20), same}} {
		if trained, err := packed.Train(samples); (err == nil) != packed.Load(1, trained).Usable() {
			t.Errorf("%d samples: %v", len(samples), err)
		}
	}
}

// Readers of different builds must reject the same events, so no new version of the library may change this sum.
func TestWhatTheDecoderAcceptsNeverChanges(t *testing.T) {
	d, sum, accepted := packed.Load(1, storedDictionary), sha256.New(), 0
	for rest := bytes.Clone(storedEvents); len(rest) > 0; {
		var e lane.Event
		e, rest, _ = lane.CutEvent(rest)
		if _, err := d.Unpack(e); err != nil {
			t.Fatal(err)
		}
		_, value := e.KeyValue()
		for bit := range 8 * len(value) {
			value[bit/8] ^= 1 << (bit % 8)
			plain, err := d.Unpack(e)
			if value[bit/8] ^= 1 << (bit % 8); err == nil {
				accepted++
			}
			_, _ = fmt.Fprintln(sum, bit, string(plain))
		}
	}
	if got := fmt.Sprintf("%d %.8x", accepted, sum.Sum(nil)); got != "21906 caa33a7047071028" {
		t.Errorf("the values with one bit changed give %s", got)
	}
}

func FuzzUnpack(f *testing.F) {
	first, _, _ := lane.CutEvent(storedEvents)
	f.Add(storedDictionary, first.Fields().Value)
	f.Fuzz(func(t *testing.T, dictionary, value []byte) {
		e := lane.Event((&lane.Fields{Value: value, Packed: true}).Append(nil))
		d := packed.Load(1, dictionary)
		if len(value) > 8 {
			copy(e[lane.EventOverhead+lane.PackedHeadSize:], d.Hash[:4])
		}
		plain, err := d.Unpack(e)
		if len(plain) > min(e.PlainSize(), lane.MaxGrowth*len(e)) || err != nil && !errors.Is(err, packed.ErrDamaged) {
			t.Errorf("%d bytes became %d: %v", len(e), len(plain), err)
		}
	})
}

// Many clients take turns, since each one's tables leave the processor's cache between its events.
func BenchmarkPayment(b *testing.B) {
	var clients [50]*packed.Dictionary
	for i := range clients {
		clients[i] = packed.Load(1, storedDictionary)
	}
	values := payments(9, 1000)
	for i := 0; b.Loop(); i++ {
		d, f := clients[i/2%len(clients)], lane.Fields{Value: values[i%len(values)]}
		d.Pack(&f)
		if _, err := d.Unpack(f.Append(nil)); err != nil {
			b.Fatal(err)
		}
	}
}
