package delivery

import (
	"cmp"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/wire"
)

// fill sets every field, so that one which Decode does not know shows.
func fill(m protoreflect.Message) {
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); field.Kind() {
		case protoreflect.MessageKind:
			fill(m.Mutable(field).Message())
		case protoreflect.BytesKind:
			m.Set(field, protoreflect.ValueOf([]byte(field.Name())))
		case protoreflect.Uint32Kind:
			m.Set(field, protoreflect.ValueOf(uint32(i+1)))
		default:
			m.Set(field, protoreflect.ValueOf(uint64(i+1)<<40))
		}
	}
}

func FuzzFramesAreReadAsByTheLibrary(f *testing.F) {
	part, root := &wire.FeedPart{}, &wire.Signed{}
	fill(root.ProtoReflect())
	fill(part.ProtoReflect())
	full := wire.Encode(&wire.FeedDown{Height: 7, OnDemand: true, Latest: true, Sent: -1, Root: root, Parts: []*wire.FeedPart{part, part}, Notices: []*wire.FeedNotice{{Lane: 3}}})
	for n := range len(full) + 1 {
		f.Add(full[:n])
	}
	for _, n := range []int{1, FrameParts, FrameParts + 1, FrameParts + 2} {
		f.Add(wire.Encode(&wire.FeedDown{Parts: slices.Repeat([]*wire.FeedPart{{}}, n)}))
	}
	f.Fuzz(func(t *testing.T, head []byte) {
		got, want := &wire.FeedDown{}, &wire.FeedDown{}
		sound := wire.Decode(head, want) == nil && len(want.Parts)+len(want.Notices) <= FrameParts
		size := proto.Size(want) // the rest is padding, which a root may not have
		for _, p := range want.Parts {
			p.Path = cmp.Or(p.Path, &wire.Path{})
		}
		switch err := cmp.Or(Decode(full, got), Decode(head, got)); {
		case err == nil && (!sound || !proto.Equal(got, want)), err != nil && sound && len(head) < downFields && proto.Size(want.Root)+len(head)-size <= 2*maxRootSize:
			t.Fatalf("got %v, %v, and the library %v, %v", got, err, want, sound)
		}
	})
}
