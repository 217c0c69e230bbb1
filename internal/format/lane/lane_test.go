package lane_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
)

func TestKeysLandWhereKafkaPutsThem(t *testing.T) {
	// Kafka's murmur2 of each key, as a signed number.
	for key, hash := range map[string]int32{
		"21": -973932308, "foobar": -790332482, "a-little-bit-long-string": -985981536, "abc": 479470107,
	} {
		if got, want := lane.OfKey([]byte(key), 509), uint32(hash)&0x7fffffff%509; got != want {
			t.Errorf("key %q is in lane %d, want %d", key, got, want)
		}
	}
}

func fieldsOf(e lane.Event) lane.Fields {
	key, value := e.KeyValue()
	return lane.Fields{Lane: e.Lane(), Timestamp: e.Timestamp(), Key: key, Value: value, Headers: slices.Collect(e.Headers())}
}

var samples = []lane.Fields{
	{},
	{Key: []byte{}, Value: []byte{}},
	{
		Lane: lane.ID{Topic: 3, Number: 511}, Timestamp: -1, Key: []byte("k"), Value: []byte("value"),
		Headers: []lane.Header{{Name: "a", Value: []byte("b")}, {Name: "none"}},
	},
}

func TestEventsKeepMissingAndEmptyApart(t *testing.T) {
	for _, want := range samples {
		e, rest, err := lane.CutEvent(append(want.Append(nil), "next"...))
		if err != nil || string(rest) != "next" {
			t.Fatalf("rest %q, error %v", rest, err)
		}
		if got := fieldsOf(e); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestAnEventOverTheLimitIsMalformed(t *testing.T) {
	for size, ok := range map[int]bool{lane.MaxEventSize: true, lane.MaxEventSize + 1: false} {
		f := lane.Fields{Value: make([]byte, size)}
		if _, _, err := lane.CutEvent(f.Append(nil)); (err == nil) != ok {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestTheChainCoversOffsetOriginAndEvent(t *testing.T) {
	leaf, other := proof.Hash{1}, proof.Hash{2}
	chains := map[proof.Hash]bool{
		lane.Head{}.Next(lane.Origin{}, &leaf).Chain:             true,
		lane.Head{}.Next(lane.Origin{}, &other).Chain:            true,
		lane.Head{End: 1}.Next(lane.Origin{}, &leaf).Chain:       true,
		lane.Head{Chain: other}.Next(lane.Origin{}, &leaf).Chain: true,
		lane.Head{}.Next(lane.Origin{Member: 1}, &leaf).Chain:    true,
		lane.Head{}.Next(lane.Origin{Producer: 1}, &leaf).Chain:  true,
		lane.Head{}.Next(lane.Origin{Time: 1}, &leaf).Chain:      true,
		lane.Head{}.Next(lane.Origin{Height: 1}, &leaf).Chain:    true,
		lane.Head{}.Next(lane.Origin{Height: 2}, &leaf).Chain:    true,
	}
	if len(chains) != 9 {
		t.Errorf("9 different inputs gave %d chains", len(chains))
	}
}

func FuzzCutEvent(f *testing.F) {
	for _, s := range samples {
		f.Add(s.Append(nil))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		e, rest, err := lane.CutEvent(b)
		if err != nil {
			return
		}
		if fields := fieldsOf(e); len(e)+len(rest) != len(b) || lane.EventOverhead+fields.Size() != len(e) {
			t.Errorf("%x was cut into %+v and %x", b, fields, rest)
		}
	})
}
