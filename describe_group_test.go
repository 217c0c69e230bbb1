package tallylog

import (
	"testing"

	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestEveryOffenceHasAReasonToShow(t *testing.T) {
	for number, name := range wire.Offence_name {
		if offence := wire.Offence(number); (offences[offence] == "") != (offence == wire.Offence_OFFENCE_NONE) {
			t.Errorf("%s is shown as %q", name, offences[offence])
		}
	}
}
