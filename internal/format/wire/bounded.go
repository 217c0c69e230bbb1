package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// DecodeAtMost is Decode for input that may be large, of a type that does not contain
// itself. It first counts the fields at every depth, because a megabyte of empty
// entries would decode into fifty.
func DecodeAtMost(fields int, b []byte, m proto.Message) error {
	// Each field takes at least two bytes, so short input needs no counting.
	if len(b)/2 > fields && fieldsLeft(fields, b, m.ProtoReflect().Descriptor()) < 0 {
		return fmt.Errorf("message has more than %d fields", fields)
	}
	return Decode(b, m)
}

// fieldsLeft stops counting at malformed bytes, and leaves those for Decode to refuse.
func fieldsLeft(left int, b []byte, message protoreflect.MessageDescriptor) int {
	for len(b) > 0 && left >= 0 {
		number, kind, size := protowire.ConsumeField(b)
		if size < 0 {
			break
		}
		left--
		if field := message.Fields().ByNumber(number); field != nil && field.Message() != nil && kind == protowire.BytesType {
			left = fieldsLeft(left, contents(b), field.Message())
		}
		b = b[size:]
	}
	return left
}
