package blocking

import "github.com/tallyway/tallylog/internal/client/worker"

// AdvanceOf returns the part that a *tallylog.HeldLane would have in a pledge. Call it on its client's loop. It is set as Of is.
var AdvanceOf func(held any, from, to uint64) (worker.Advance, error)
