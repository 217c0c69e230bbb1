package order

import (
	"sync"

	"github.com/tallyway/tallylog/internal/core/control"
)

// proven is what the decided blocks say of checkpoints. Execution may be far behind them.
type proven struct {
	mu         sync.Mutex
	checkpoint control.Checkpoint // the highest that f+1 reports in one block name
	recovered  uint64             // the height of the last recovery's first block
}

func (o *Order) noteProven(block *control.Block) {
	height, hash := block.ProvenCheckpoint(o.state.Cluster().Witnesses())
	p := &o.proven
	p.mu.Lock()
	defer p.mu.Unlock()
	if height > p.checkpoint.Height {
		p.checkpoint = control.Checkpoint{Height: height, Hash: hash}
	}
	if era := o.era().LastRecovery(); era.Parent != nil {
		p.recovered = era.Last + 1
	} else if len(o.seams) > 0 {
		p.recovered = o.seams[len(o.seams)-1].Height
	}
}

func (p *proven) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.checkpoint = control.Checkpoint{}
}

// ProvenSinceLoss returns a checkpoint at or past a height that the decided blocks prove, if a recovery
// came after that height. Fewer than f+1 brokers may hold any by then. A plan names some, but a
// restart forgets it, and its holders go on to others. The zero Checkpoint means none.
func (o *Order) ProvenSinceLoss(height uint64) control.Checkpoint {
	p := &o.proven
	p.mu.Lock()
	defer p.mu.Unlock()
	if height > p.recovered || height > p.checkpoint.Height {
		return control.Checkpoint{}
	}
	return p.checkpoint
}
