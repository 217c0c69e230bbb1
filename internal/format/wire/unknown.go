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
	return !EveryField(b, m, func(name protoreflect.FullName) bool { return !lacking[name] })
}

// EveryField reports whether Decode takes each field of b into m, at any depth, and so does take.
func EveryField(b []byte, m proto.Message, take func(protoreflect.FullName) bool) bool {
	return everyField(b, m.ProtoReflect().Descriptor(), take)
}

func everyField(b []byte, message protoreflect.MessageDescriptor, take func(protoreflect.FullName) bool) bool {
	for fields := message.Fields(); len(b) > 0; {
		number, form, size := protowire.ConsumeField(b)
		field := fields.ByNumber(number)
		if size < 0 || field == nil || !fits(field, form) || !take(field.FullName()) {
			return false
		}
		if inner := field.Message(); inner != nil && !everyField(contents(b), inner, take) {
			return false
		}
		b = b[size:]
	}
	return true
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
