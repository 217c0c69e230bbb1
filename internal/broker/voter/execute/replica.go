package execute

import (
	"fmt"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/host/loop"
)

// A new snapshot is taken after so many blocks, or bytes of their bundles. They bound the time and memory that going back takes.
// One of many sessions or lanes is dear, and serves for more blocks.
const maxRedoBlocks, maxRedoBytes, rowsPerBlock = 32, 64 << 20, 128

// These are about the memory that each takes beside payloads.
const eventBytes, batchBytes = 128, 256

// replica is a machine that may run a locked block while its ACCEPTs are synced and sent. Nothing of that outcome is seen
// until the block is decided. If another is, it goes back to a snapshot. See journal/decisions/early-execution.md.
type replica struct {
	genesis *identity.Cluster
	spread  state.Spread
	machine *state.Machine
	// These are as the last decided block left them.
	height  uint64
	cluster *identity.Cluster

	guess proof.Hash
	early *state.Outcome // of the block with that hash, or nil

	base      *state.Snapshot // nil until a block is run early
	redo      []readyBlock    // decided since
	redoBytes int
}

func newReplica(cfg *Config, m *state.Machine) replica {
	return replica{genesis: cfg.Genesis, spread: loop.Spread(cfg.Loop), machine: m, height: m.Height(), cluster: m.Cluster()}
}

// runEarly does nothing unless the block may follow the last decided one.
func (r *replica) runEarly(b readyBlock) {
	if r.early != nil || !r.machine.IsParentOf(b.block) {
		return
	}
	if r.base == nil {
		r.snapshot()
	}
	r.guess, r.early = b.block.Hash, r.machine.ExecuteWith(r.spread, b.block, b.bundles)
}

// run returns the outcome of the next decided block, and leaves the machine as of that block.
func (r *replica) run(b readyBlock) (*state.Outcome, error) {
	defer r.remember(b)
	early := r.early
	if r.early = nil; early != nil {
		if b.block.Hash == r.guess && b.block.CarriedBy == nil { // a recovery gives the blocks that it carries other roots
			return early, nil
		} else if err := r.goBack(); err != nil {
			return nil, err
		}
	}
	return r.machine.ExecuteWith(r.spread, b.block, b.bundles), nil
}

// snapshot must not be called between runEarly and run.
func (r *replica) snapshot() *state.Snapshot {
	r.base, r.redo, r.redoBytes = r.machine.Snapshot(), nil, 0
	return r.base
}

func (r *replica) goBack() error {
	machine, err := state.Restore(r.genesis, r.base.Encode())
	if err != nil {
		return fmt.Errorf("undoing a block that was not decided: %w", err)
	}
	for _, b := range r.redo {
		machine.ExecuteWith(r.spread, b.block, b.bundles)
	}
	r.machine = machine
	return nil
}

func (r *replica) remember(b readyBlock) {
	r.height, r.cluster, r.redo = r.machine.Height(), r.machine.Cluster(), append(r.redo, b)
	for _, bundle := range b.bundles {
		r.redoBytes += len(bundle.Bytes) + eventBytes*bundle.EventCount() + batchBytes*len(bundle.Batches)
	}
	if r.redoBytes += len(b.block.Bytes); r.base == nil || len(r.redo) >= maxRedoBlocks+r.base.Rows()/rowsPerBlock || r.redoBytes >= maxRedoBytes {
		r.base, r.redo, r.redoBytes = nil, nil, 0
	}
}
