package wire

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// These bytes are in roots and snapshots of the first rules, so they can never change.
func TestEachRuleOfTheEncodingHasFixedBytes(t *testing.T) {
	for _, c := range []struct {
		rule string
		m    proto.Message
		want string
	}{
		{"a oneof comes last", &Result{Height: 1, Value: &Result_Topic{Topic: &TopicInfo{}}}, "7001 3a00"},
		{"fields go by number, not as declared", &BrokerStatus{DiskRoom: 1, Problem: "a"}, "520161 f00101"},
		{"zeros are left out", &Root{Tree: []byte{}}, ""},
		{"an optional zero stays", &StoredPlaces{Count: new(uint32(0))}, "1800"},
		{"a zero in a oneof stays", &FrontCall{Call: &FrontCall_Status{}}, "1000"},
		{"an empty message stays", &Result{Refusal: &Refusal{}}, "1200"},
		{"numbers are packed", &TopicEnds{Ends: []uint64{0, 300}}, "0a03 00 ac02"},
		{"other lists are not", &Revoke{Serials: [][]byte{nil, {7}}}, "0a00 0a0107"},
		{"a negative number takes 64 bits", &Refusal{Code: -1}, "08 ffffffffffffffffff01"},
		{"a long message has a long length", &Result{Refusal: &Refusal{Reason: strings.Repeat("a", 126)}}, "128001 127e" + strings.Repeat("61", 126)},
	} {
		if got := hex.EncodeToString(Encode(c.m)); got != strings.ReplaceAll(c.want, " ", "") {
			t.Errorf("%s: got %s, want %s", c.rule, got, c.want)
		}
	}
}

// It also fails for a field of a kind that Encode does not know.
func TestEveryMessageDecodesToWhatWasEncoded(t *testing.T) {
	types := 0
	protoregistry.GlobalTypes.RangeMessages(func(kind protoreflect.MessageType) bool {
		if kind.Descriptor().ParentFile().Package() != "tallylog" {
			return true
		}
		types++
		random := rand.New(rand.NewPCG(1, 1)) // for each, since they come in any order
		for range 40 {
			m, decoded := kind.New().Interface(), kind.New().Interface()
			fill(random, m.ProtoReflect(), maxDepth)
			b := Encode(m)
			if err := Decode(b, decoded); err != nil || !proto.Equal(m, decoded) || Dropped(b, decoded) || len(b) != proto.Size(m) {
				t.Fatalf("%T %v came back as %v, %v", m, m, decoded, err)
			}
		}
		return true
	})
	if types == 0 {
		t.Error("found no messages")
	}
}

// fill nests no deeper than Decode allows, since some messages can contain themselves.
func fill(random *rand.Rand, m protoreflect.Message, depth int) {
	for i := range m.Descriptor().Fields().Len() {
		switch f := m.Descriptor().Fields().Get(i); {
		case random.IntN(3) == 0, depth == 1 && f.Message() != nil:
		case f.IsList():
			for list := m.Mutable(f).List(); random.IntN(2) == 0; {
				list.Append(draw(random, f, list.NewElement(), depth))
			}
		default:
			m.Set(f, draw(random, f, m.NewField(f), depth))
		}
	}
}

func draw(random *rand.Rand, f protoreflect.FieldDescriptor, zero protoreflect.Value, depth int) protoreflect.Value {
	n := random.Uint64() >> random.IntN(80)
	if f.Message() != nil {
		fill(random, zero.Message(), depth-1)
		return zero
	}
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: n%2 == 1, protoreflect.EnumKind: protoreflect.EnumNumber(n),
		protoreflect.Int32Kind: int32(n), protoreflect.Int64Kind: int64(n), protoreflect.Uint32Kind: uint32(n), protoreflect.Uint64Kind: n,
		protoreflect.StringKind: strings.Repeat("é", int(n%100)), protoreflect.BytesKind: bytes.Repeat([]byte{0}, int(n%200)),
	}[f.Kind()])
}

func TestDroppedFindsWhatDecodeLeavesOut(t *testing.T) {
	for text, want := range map[string]bool{
		"":           false,
		"5200":       false, // a ping
		"f87f01":     true,  // an unknown field
		"5203f87f01": true,  // one inside the ping
		"5001":       true,  // a number in place of the ping
		"1200":       true,  // bytes in place of the expiry
		"1500000000": true,  // 32 fixed bits in place of it
	} {
		b, _ := hex.DecodeString(text)
		var m Request
		if err := Decode(b, &m); err != nil || Dropped(b, &m) != want {
			t.Errorf("%s: dropped is not %v (%v)", text, want, err)
		}
	}
}
