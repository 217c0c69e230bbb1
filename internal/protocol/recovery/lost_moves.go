package recovery

import (
	"fmt"
	"strings"
)

// LostMoves warns of brokers that were heard at addresses which the plan gives up. It is empty if there are none.
func (p *Plan) LostMoves() string {
	kept := p.keptKeys()
	moved := p.moved(kept)
	if len(moved) == 0 {
		return ""
	}
	return fmt.Sprintf("These listen at addresses that the plan gives up, so clients will not reach them: %s. "+
		"Once the cluster runs, restart them one at a time at their former addresses, and for that %s.", strings.Join(p.Names(moved), ", "), p.cutBack(kept))
}
