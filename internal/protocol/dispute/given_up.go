package dispute

import (
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Stands says if a recovery has given up any block that a proof speaks of. Brokers' signatures cannot show that.
func Stands(p *wire.EventProof, recoveries control.Recoveries) error {
	for _, page := range slices.Concat([]*wire.Attested{p.GetEvent()}, p.GetRecords()) {
		answer := page.GetAnswer()
		height := answer.GetEvent().GetHeight()
		for _, r := range answer.GetRecords() {
			height = max(height, r.GetHeight())
		}
		if recoveries.Named().GaveUp(answer.GetRecovery(), height) {
			return fmt.Errorf("it is of block %d, in a history that a recovery gave up", height)
		}
	}
	return nil
}
