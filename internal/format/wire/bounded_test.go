package wire

import "testing"

func TestDecodeAtMostCountsNestedFields(t *testing.T) {
	votes := &Agreement{Certificate: []*Signed{{}, {Broker: 1}}}
	encoded := Encode(&OrderDecisions{Decisions: []*Agreement{votes, votes}})
	if err := DecodeAtMost(8, encoded, new(OrderDecisions)); err != nil {
		t.Error(err)
	}
	if DecodeAtMost(7, encoded, new(OrderDecisions)) == nil {
		t.Error("eight fields passed for seven")
	}
	if DecodeAtMost(8, encoded[:len(encoded)-1], new(OrderDecisions)) == nil {
		t.Error("a message that was cut short passed")
	}
}
