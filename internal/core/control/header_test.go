package control_test

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A field that the hash left out could be changed beside a quorum's votes.
func TestTheHashOfAHeaderCoversEveryFieldOfItsBlock(t *testing.T) {
	c := controltest.New(identitytest.New(4, 1))
	block := c.Block(c.Reports())
	if control.HashOf(block.Bytes) != block.Hash {
		t.Fatal("a block has two hashes")
	}
	fields := new(wire.Block).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		var body wire.Block
		_ = wire.Decode(block.Bytes, &body)
		switch m, field := body.ProtoReflect(), fields.Get(i); {
		case field.IsList():
			list := m.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Kind() == protoreflect.BoolKind:
			m.Set(field, protoreflect.ValueOfBool(true))
		case field.Kind() == protoreflect.BytesKind:
			m.Set(field, protoreflect.ValueOfBytes([]byte{1}))
		default:
			m.Set(field, protoreflect.ValueOfUint64(77))
		}
		if control.HashOf(wire.Encode(&body)) == block.Hash {
			t.Errorf("the hash leaves out %s", fields.Get(i).Name())
		}
	}
}

func TestABlockWithAHeaderOpensOnlyInItsOneEncoding(t *testing.T) {
	c := controltest.New(identitytest.New(4, 1))
	block := c.Block(c.Reports())
	repeated := append(wire.Encode(&wire.Block{Height: block.Height}), block.Bytes...)
	if _, err := control.OpenBlock(c.State.Cluster(), repeated, nil); err == nil || control.HashOf(repeated) != block.Hash {
		t.Error("other bytes with the same hash were taken for the block")
	}
}
