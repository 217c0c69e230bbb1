package health

import (
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestStatusNamesWhoseSendsWaitForRoomAndLiarsAddNobody(t *testing.T) {
	topic := seven.Topic(1).GetName()
	lies := []*wire.HeldSends{{Topic: 1, All: true, Writers: []uint32{2, 2, 2, 99}}, {Topic: 1, All: true, Writers: []uint32{2}}, {Topic: 99, All: true}}
	for want, honest := range map[string][]*wire.HeldSends{
		"":                                    nil,
		"so all sends to topic " + topic:      {{Topic: 1, All: true}},
		"of bank-0, bank-3 to topic " + topic: {{Topic: 1, Writers: []uint32{0, 3}}},
	} {
		all := healthyAnswers()
		all[0].HeldSends, all[1].HeldSends, all[2].HeldSends, all[5].HeldSends, all[6].HeldSends = honest, honest, honest, lies, lies
		got := all.judged().Problems
		if len(got) != len(honest) || len(got) > 0 && (got[0].Kind != ProblemHeld || !strings.Contains(got[0].Text, want)) {
			t.Errorf("got %v, want %q", got, want)
		}
	}
}
