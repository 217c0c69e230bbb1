package wire

import (
	"cmp"
	"slices"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Encode returns the one encoding of m that every broker computes. Protocol Buffers allow
// many, and no library promises to keep its choice, so this one is our own:
//
//   - Fields come by rising number, but those in a oneof come after all others.
//   - A field that is zero or empty is left out, unless it is optional, a message or in a oneof.
//   - A list of numbers is packed into one field.
//   - Every varint is as short as it can be. A negative number takes 64 bits.
//
// Fields are bools, enums, int32, int64, uint32, uint64, strings, bytes or messages.
func Encode(m proto.Message) []byte {
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	*scratch = appendMessage((*scratch)[:0], m.ProtoReflect())
	return slices.Clone(*scratch)
}

var scratches = sync.Pool{New: func() any { return new([]byte{}) }}

// Marshal is quicker than Encode, for bytes that are only parsed, and never hashed or compared.
func Marshal(m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		// Only invalid UTF-8 in a string field fails, and Decode lets none in.
		panic("wire: " + err.Error())
	}
	return b
}

// field is a descriptor with the answers that Encode needs of it.
type field struct {
	protoreflect.FieldDescriptor
	kind           protoreflect.Kind
	list, presence bool
	tag            []byte
}

var layouts sync.Map // of message descriptors to their fields, in the order of Encode

func layoutOf(message protoreflect.MessageDescriptor) []field {
	if known, ok := layouts.Load(message); ok {
		return known.([]field)
	}
	fields := make([]field, message.Fields().Len())
	for i := range fields {
		d := message.Fields().Get(i)
		form := protowire.BytesType
		if isNumber(d.Kind()) && !d.IsList() {
			form = protowire.VarintType
		}
		fields[i] = field{d, d.Kind(), d.IsList(), d.HasPresence(), protowire.AppendTag(nil, d.Number(), form)}
	}
	slices.SortFunc(fields, func(a, b field) int {
		return cmp.Or(cmp.Compare(oneofIndex(a), oneofIndex(b)), cmp.Compare(a.Number(), b.Number()))
	})
	layouts.Store(message, fields)
	return fields
}

func oneofIndex(f field) int {
	if oneof := f.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() {
		return oneof.Index()
	}
	return -1
}

func isNumber(kind protoreflect.Kind) bool {
	return kind != protoreflect.StringKind && kind != protoreflect.BytesKind && kind != protoreflect.MessageKind
}

func appendMessage(b []byte, m protoreflect.Message) []byte {
	fields := layoutOf(m.Descriptor())
	for i := range fields {
		switch f := &fields[i]; {
		case f.list && m.Has(f.FieldDescriptor):
			b = f.appendList(b, m.Get(f.FieldDescriptor).List())
		case f.list:
		case !f.presence:
			// A zero number and an empty string are both one zero byte.
			if with := f.appendValue(append(b, f.tag...), m.Get(f.FieldDescriptor)); with[len(b)+len(f.tag)] != 0 {
				b = with
			}
		case m.Has(f.FieldDescriptor):
			b = f.appendValue(append(b, f.tag...), m.Get(f.FieldDescriptor))
		}
	}
	return append(b, m.GetUnknown()...)
}

func (f *field) appendList(b []byte, list protoreflect.List) []byte {
	if !isNumber(f.kind) {
		for i := range list.Len() {
			b = f.appendValue(append(b, f.tag...), list.Get(i))
		}
		return b
	}
	b = append(b, f.tag...)
	start := len(b)
	for i := range list.Len() {
		b = f.appendValue(b, list.Get(i))
	}
	return insertLength(b, start)
}

func (f *field) appendValue(b []byte, v protoreflect.Value) []byte {
	switch f.kind {
	case protoreflect.BoolKind:
		return protowire.AppendVarint(b, protowire.EncodeBool(v.Bool()))
	case protoreflect.EnumKind:
		return protowire.AppendVarint(b, uint64(v.Enum()))
	case protoreflect.Int32Kind, protoreflect.Int64Kind:
		return protowire.AppendVarint(b, uint64(v.Int()))
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind:
		return protowire.AppendVarint(b, v.Uint())
	case protoreflect.BytesKind:
		return protowire.AppendBytes(b, v.Bytes())
	case protoreflect.MessageKind:
		return insertLength(appendMessage(b, v.Message()), len(b))
	case protoreflect.StringKind:
		// Decode lets no invalid UTF-8 in, and could not read it back.
		if utf8.ValidString(v.String()) {
			return protowire.AppendString(b, v.String())
		}
	}
	panic("wire: cannot encode this value of " + string(f.FullName()))
}

// insertLength puts the length of b[start:] before it.
func insertLength(b []byte, start int) []byte {
	var length [10]byte
	return slices.Insert(b, start, protowire.AppendVarint(length[:0], uint64(len(b)-start))...)
}
