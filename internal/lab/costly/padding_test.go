package costly_test

import (
	"bytes"
	"iter"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const paddingBytes = 64 << 10

// paddings yields a message with each of its fields that can grow made long, at every depth. Each is a copy.
func paddings(m proto.Message) iter.Seq2[protoreflect.FullName, proto.Message] {
	return func(yield func(protoreflect.FullName, proto.Message) bool) {
		for field := range fieldsOf(m.ProtoReflect().Descriptor()) {
			if oneof := field.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() && !m.ProtoReflect().Has(field) {
				continue
			}
			with := func(name protoreflect.FullName, values ...protoreflect.Value) {
				padded := proto.Clone(m).ProtoReflect()
				if padded.Clear(field); !field.IsList() {
					padded.Set(field, values[0])
				}
				for i := 0; field.IsList() && i < len(values); i++ {
					padded.Mutable(field).List().Append(values[i])
				}
				yield(name, padded.Interface())
			}
			one := sampleOf(m.ProtoReflect(), field)
			switch field.Kind() {
			case protoreflect.MessageKind:
				for name, inner := range paddings(one.Message().Interface()) {
					with(name, protoreflect.ValueOf(inner.ProtoReflect()))
				}
			case protoreflect.StringKind:
				with(field.FullName(), protoreflect.ValueOf(strings.Repeat("é", paddingBytes/2)))
			case protoreflect.BytesKind:
				with(field.FullName(), protoreflect.ValueOf(bytes.Repeat([]byte{1}, paddingBytes)))
				if held := encoded[field.FullName()]; held != nil {
					held = proto.Clone(held)
					_ = wire.Decode(one.Bytes(), held) // it stays empty if the sample has none
					for name, inner := range paddings(held) {
						with(name, protoreflect.ValueOf(wire.Encode(inner)))
					}
				}
			default:
				if field.IsList() {
					with(field.FullName(), slices.Repeat([]protoreflect.Value{one}, paddingBytes)...)
				}
			}
		}
	}
}

// sampleOf returns a field's value, or one that its list could hold.
func sampleOf(m protoreflect.Message, field protoreflect.FieldDescriptor) protoreflect.Value {
	switch {
	case field.IsList() && m.Get(field).List().Len() > 0:
		return m.Get(field).List().Get(0)
	case field.IsList():
		return m.NewField(field).List().NewElement()
	case m.Has(field):
		return m.Get(field)
	}
	return m.NewField(field)
}

// cost is in bytes.
type cost struct{ allocated, answer, kept int }

func (h *hostile) costOf(op string, request *wire.Request) cost {
	h.Advance(time.Second) // for the rate of changes
	size := func() int { return len(wire.Encode(h.State.Snapshot())) }
	was := size()
	block := h.Decide(nil, h.Sign(h.authorOf(op), request)).Block
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	answer := h.Machine.Execute(block, nil).Answers[0]
	runtime.ReadMemStats(&after)
	return cost{int(after.TotalAlloc - before.TotalAlloc), len(answer.Leaf) + len(answer.Reason), size() - was}
}

// A request's weight is its size, so execution must do little for each byte. Memory stands for that work, since it needs no clock.
func TestAPaddedRequestCostsExecutionLittleAndLeavesNothingBehind(t *testing.T) {
	for _, rules := range []identity.Rules{identity.SeventhRules, identity.NewestRules} {
		h, tried := newHostileUnder(rules, 16), 0
		for _, op := range slices.Sorted(maps.Keys(h.Requests())) {
			// Only a broker's silence is read. The seventh rules weigh a writer's request by what it decodes to.
			if op == "silence" || op == "writer" && rules == identity.SeventhRules {
				continue
			}
			sample := h.Requests()[op]()
			plain := h.costOf(op, proto.CloneOf(sample))
			for name, padded := range paddings(sample) {
				c := h.costOf(op, padded.(*wire.Request))
				if tried++; c.allocated-plain.allocated > 12*paddingBytes || max(c.answer-plain.answer, c.kept-max(plain.kept, 0)) > paddingBytes/2 {
					t.Errorf("under rules %d, %s costs %+v, and with a long %s %+v", rules, op, plain, name, c)
				}
			}
		}
		if tried < 50 {
			t.Errorf("only %d fields were tried", tried)
		}
	}
}

func TestAListThatIsLongerThanAnyHonestOneIsRefusedUnread(t *testing.T) {
	h, long := newHostileUnder(identity.NewestRules, 16), make([]uint32, paddingBytes)
	for _, request := range []*wire.Request{
		{Op: &wire.Request_RenewProducer{RenewProducer: &wire.RenewProducer{Session: h.Session, AwaitedTopics: make([]byte, paddingBytes)}}},
		{Op: &wire.Request_Writer{Writer: wire.Encode(&wire.WriterRequest{Lanes: long})}},
		{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Pause{Pause: wire.Encode(&wire.Pause{Group: h.Group, Lanes: long})}}}},
	} {
		if refusal := h.Do(h.client, request).Refusal; !strings.Contains(refusal.GetReason(), "name each once") {
			t.Errorf("%T got %v", request.Op, refusal)
		}
	}
}
