package wire

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Dropped reports whether Decode left out a field, at any depth, when it read b into m.
func Dropped(b []byte, m proto.Message) bool { return DroppedWithout(nil, b, m) }

// DroppedWithout is Dropped as a build that lacks some fields would find it. Only the bytes
// can tell, since a field that is empty, or that a later one replaces, leaves no trace in m.
func DroppedWithout(lacking map[protoreflect.FullName]bool, b []byte, m proto.Message) bool {
	return dropped(lacking, b, m.ProtoReflect().Descriptor())
}

func dropped(lacking map[protoreflect.FullName]bool, b []byte, message protoreflect.MessageDescriptor) bool {
	for len(b) > 0 {
		number, form, size := protowire.ConsumeField(b)
		field := message.Fields().ByNumber(number)
		if size < 0 || field == nil || lacking[field.FullName()] || !fits(field, form) {
			return true
		}
		if field.Message() != nil && dropped(lacking, contents(b), field.Message()) {
			return true
		}
		b = b[size:]
	}
	return false
}

// fits reports whether a field can have that form. In another, it counts as unknown.
func fits(field protoreflect.FieldDescriptor, form protowire.Type) bool {
	if form == protowire.VarintType {
		return isNumber(field.Kind())
	}
	return form == protowire.BytesType && (field.IsList() || !isNumber(field.Kind()))
}

// contents returns what the first field of b holds, which has a length.
func contents(b []byte) []byte {
	_, _, tag := protowire.ConsumeTag(b)
	inner, _ := protowire.ConsumeBytes(b[tag:])
	return inner
}
