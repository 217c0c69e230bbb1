package storelink

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func FuzzParseOrders(f *testing.F) {
	const members = 4
	f.Add(Order{Verb: VerbPut, Member: members - 1, Ref: batch.Ref{Stream: 1, Number: 2}}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		orders, err := ParseOrders(b, members)
		var again []byte
		for _, o := range orders {
			if again = o.Append(again); o.Member >= members {
				t.Errorf("an order names member %d", o.Member)
			}
		}
		if err == nil && !bytes.Equal(again, b) {
			t.Errorf("%x is read as %v", b, orders)
		}
	})
}

func FuzzParseParts(f *testing.F) {
	sound := make([]payloads.Part, 2)
	sound[0].Length, sound[1].Length, sound[1].Ref = 1, 2, batch.Ref{Stream: 1}
	f.Add(wire.Encode(ListParts(sound, true)), []byte("abc"))
	f.Fuzz(func(t *testing.T, head, body []byte) {
		var list wire.PartList
		_ = wire.Decode(head, &list)
		if parts, err := ParseParts(&list); err == nil && !slices.Equal(ListParts(parts, true).Length, list.Length) {
			t.Errorf("%v is read as %v", &list, parts)
		}
		if cut, err := Cut(body, list.Length); err == nil && !bytes.HasPrefix(body, slices.Concat(cut...)) {
			t.Errorf("%x is cut into %x", body, cut)
		}
	})
}
