package wire

import "google.golang.org/protobuf/encoding/protowire"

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
