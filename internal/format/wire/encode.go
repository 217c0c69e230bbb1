package wire

import (
	"cmp"
	"encoding/binary"
	reflect "reflect"
	"slices"
	"strings"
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
	*scratch = Append((*scratch)[:0], m)
	return slices.Clone(*scratch)
}

// Append is Encode in place. A large message can be appended in parts, each with later fields than the last.
func Append(b []byte, m proto.Message) []byte {
	return layoutOf(reflect.TypeOf(m)).appendMessage(b, reflect.ValueOf(m))
}

// AppendField adds a field that is a message, whose parts the function appends.
func AppendField(b []byte, number protowire.Number, parts func([]byte) []byte) []byte {
	b = protowire.AppendTag(b, number, protowire.BytesType)
	return insertLength(parts(b), len(b))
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
	list, packed, optional bool
	tag                    []byte
	// Encode reads the generated struct, since protoreflect takes several times as long.
	index   int
	wrapper reflect.Type   // that holds it in a oneof
	message func() *layout // nil for other kinds, and lazy since a type may contain itself
}

type layout struct {
	fields  []field // in the order of Encode
	unknown int     // the index of the bytes that no field took
}

var layouts sync.Map // by a message's type

func layoutOf(message reflect.Type) *layout {
	if known, ok := layouts.Load(message); ok {
		return known.(*layout)
	}
	all := reflect.Zero(message).Interface().(proto.Message).ProtoReflect().Descriptor().Fields()
	fields := make([]field, all.Len())
	for i := range fields {
		d := all.Get(i)
		form := protowire.BytesType
		if isNumber(d.Kind()) && !d.IsList() {
			form = protowire.VarintType
		}
		fields[i] = field{FieldDescriptor: d, list: d.IsList(), packed: isNumber(d.Kind()), optional: d.HasPresence(), tag: protowire.AppendTag(nil, d.Number(), form)}
		fields[i].locate(reflect.New(message.Elem()))
	}
	slices.SortFunc(fields, func(a, b field) int {
		return cmp.Or(cmp.Compare(oneofIndex(a), oneofIndex(b)), cmp.Compare(a.Number(), b.Number()))
	})
	unknown, _ := message.Elem().FieldByName("unknownFields")
	l := &layout{fields, unknown.Index[0]}
	layouts.Store(message, l)
	return l
}

// locate finds the field in an empty message.
func (f *field) locate(message reflect.Value) {
	for i := range message.Elem().NumField() {
		tag := message.Elem().Type().Field(i).Tag
		if oneofIndex(*f) >= 0 && tag.Get("protobuf_oneof") == string(f.ContainingOneof().Name()) {
			m := message.Interface().(proto.Message).ProtoReflect()
			m.Set(f.FieldDescriptor, m.NewField(f.FieldDescriptor))
			f.index, f.wrapper = i, message.Elem().Field(i).Elem().Type()
		} else if slices.Contains(strings.Split(tag.Get("protobuf"), ","), "name="+string(f.Name())) {
			f.index = i
		}
	}
	if f.Kind() == protoreflect.MessageKind {
		held := message.Elem().Field(f.index).Type()
		if f.list {
			held = held.Elem()
		} else if f.wrapper != nil {
			held = f.wrapper.Elem().Field(0).Type
		}
		f.message = sync.OnceValue(func() *layout { return layoutOf(held) })
	}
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

func (l *layout) appendMessage(b []byte, pointer reflect.Value) []byte {
	if pointer.IsNil() {
		return b
	}
	fields, m := l.fields, pointer.Elem()
	for i := range fields {
		switch f, v := &fields[i], m.Field(fields[i].index); {
		case v.IsZero():
		case f.list:
			b = f.appendList(b, v)
		case f.wrapper != nil:
			if v.Elem().Type() == f.wrapper && !v.Elem().IsNil() {
				b = f.appendValue(append(b, f.tag...), v.Elem().Elem().Field(0))
			}
		case !f.optional && v.Kind() == reflect.Slice && v.Len() == 0:
		default:
			b = f.appendValue(append(b, f.tag...), v)
		}
	}
	return append(b, m.Field(l.unknown).Bytes()...)
}

func (f *field) appendList(b []byte, list reflect.Value) []byte {
	if !f.packed || list.Len() == 0 {
		for i := range list.Len() {
			b = f.appendValue(append(b, f.tag...), list.Index(i))
		}
		return b
	}
	b = append(b, f.tag...)
	start := len(b)
	if offsets, ok := list.Addr().Interface().(*[]uint64); ok { // most of a snapshot with many lanes
		for _, n := range *offsets {
			b = binary.AppendUvarint(b, n)
		}
		return insertLength(b, start)
	}
	for i := range list.Len() {
		b = f.appendValue(b, list.Index(i))
	}
	return insertLength(b, start)
}

func (f *field) appendValue(b []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Bool:
		return protowire.AppendVarint(b, protowire.EncodeBool(v.Bool()))
	case reflect.Int32, reflect.Int64:
		return protowire.AppendVarint(b, uint64(v.Int()))
	case reflect.Uint32, reflect.Uint64:
		return protowire.AppendVarint(b, v.Uint())
	case reflect.Slice:
		return protowire.AppendBytes(b, v.Bytes())
	case reflect.Pointer:
		if f.message == nil {
			return f.appendValue(b, v.Elem())
		}
		return insertLength(f.message().appendMessage(b, v), len(b))
	case reflect.String:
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

// EncodeAppended is Encode for a BatchResult that says APPENDED. It spares the reflection,
// which would be a third of what execution must do for one batch after another.
func EncodeAppended(batch []byte, offsets []uint64, previous []byte) []byte {
	const batchField, statusField, offsetsField, previousField = 1, 2, 3, 5
	var scratch [256]byte
	packed := scratch[:0]
	for _, offset := range offsets {
		packed = protowire.AppendVarint(packed, offset)
	}
	const mostFraming = 12
	b := appendBytesField(make([]byte, 0, len(batch)+len(packed)+len(previous)+mostFraming), batchField, batch)
	b = protowire.AppendVarint(protowire.AppendTag(b, statusField, protowire.VarintType), uint64(BatchResult_APPENDED))
	return appendBytesField(appendBytesField(b, offsetsField, packed), previousField, previous)
}

func appendBytesField(b []byte, number protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return b
	}
	return protowire.AppendBytes(protowire.AppendTag(b, number, protowire.BytesType), value)
}
