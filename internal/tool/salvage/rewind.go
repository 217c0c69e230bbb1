package salvage

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/broker/datadir"
	"github.com/tallyway/tallylog/internal/format/identity"
)

// CheckStuck returns an error if a broker's folder is enough to execute a block above a height.
// A plan that was made while brokers were still catching up names too low a one.
func CheckStuck(genesis, known *identity.Cluster, folder *datadir.View, height uint64) error {
	h, err := Open(genesis, known, nil, []*datadir.View{folder}, "")
	if err == nil && h.Height > height {
		return fmt.Errorf("this broker can execute block %d, and the plan would go back to block %d: start it, and plan again once it has", h.Height, height)
	}
	return err
}
